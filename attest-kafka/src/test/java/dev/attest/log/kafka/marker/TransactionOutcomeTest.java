package dev.attest.log.kafka.marker;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.clients.admin.TransactionState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionOutcomeTest {
    @ParameterizedTest
    @CsvSource({
        "ONGOING, 7, PENDING",
        "PREPARE_COMMIT, 8, PENDING",
        "PREPARE_ABORT, 9, PENDING",
        "COMPLETE_COMMIT, 8, COMMITTED",
        "COMPLETE_ABORT, 8, ABORTED",
        "COMPLETE_ABORT, 9, COMMITTED",
        "COMPLETE_ABORT, 10, UNKNOWN",
        "COMPLETE_COMMIT, 7, UNKNOWN",
        "EMPTY, 9, UNKNOWN"
    })
    void infersTheOutcomeOfEpochSeven(TransactionState state, int sessionEpoch, TransactionOutcome expected) {
        assertThat(TransactionOutcome.inferOutcome(7, state, sessionEpoch)).isEqualTo(expected);
    }
}
