package dev.attest.log.kafka.marker;

import org.apache.kafka.clients.admin.TransactionState;

/** What the coordinator's state of a session proves about one of its transactions. */
enum TransactionOutcome {
    COMMITTED,
    ABORTED,
    /** The coordinator has not finished the transaction, or its fence, yet. */
    PENDING,
    /** The ID was initialized again, which erases the outcome. */
    UNKNOWN;

    /**
     * Every end of a transaction raises the epoch by one, also the abort of an empty one by a fence. A session never
     * continues after an abort, so a transaction that another one follows was committed.
     *
     * @param transactionEpoch the producer epoch of the transaction's records
     */
    static TransactionOutcome inferOutcome(int transactionEpoch, TransactionState sessionState, int sessionEpoch) {
        int endCount = sessionEpoch - transactionEpoch;
        return switch (sessionState) {
            case COMPLETE_COMMIT -> endCount == 1 ? COMMITTED : UNKNOWN;
            case COMPLETE_ABORT -> endCount == 1 ? ABORTED : endCount == 2 ? COMMITTED : UNKNOWN;
            default -> isPending(sessionState) ? PENDING : UNKNOWN;
        };
    }

    static boolean isPending(TransactionState sessionState) {
        return switch (sessionState) {
            case ONGOING, PREPARE_COMMIT, PREPARE_ABORT, PREPARE_EPOCH_FENCE -> true;
            default -> false;
        };
    }
}
