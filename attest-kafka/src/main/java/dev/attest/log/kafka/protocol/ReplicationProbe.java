package dev.attest.log.kafka.protocol;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.requests.InitProducerIdRequest;

/** A write to the log partition of a transactional ID that leaves the state of that ID unchanged. */
final class ReplicationProbe {
    /** The multiplier of {@link String#hashCode}. */
    private static final int RADIX = 31;

    /** Enough digits of {@link #RADIX} for any 32-bit value. */
    private static final int DIGIT_COUNT = 7;

    private ReplicationProbe() {}

    /** The coordinator waits for the replication for at most {@code transactionTimeoutMs}. */
    static InitProducerIdRequest.Builder createRequest(String transactionalId, int transactionTimeoutMs) {
        return new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                .setTransactionalId(createId(transactionalId))
                .setTransactionTimeoutMs(transactionTimeoutMs));
    }

    /**
     * Returns an ID with the prefix and the hash code of {@code transactionalId}, and so with its ACLs and its log
     * partition. It is new, because the coordinator replicates only one write of an ID at a time.
     */
    static String createId(String transactionalId) {
        String template = transactionalId + "-probe-"
                + Integer.toHexString(ThreadLocalRandom.current().nextInt()) + "A".repeat(DIGIT_COUNT);
        char[] characters = template.toCharArray();
        long difference = Integer.toUnsignedLong(transactionalId.hashCode() - template.hashCode());
        for (int index = characters.length - 1; difference > 0; index--, difference /= RADIX) {
            characters[index] = (char) ('A' + difference % RADIX);
        }
        return new String(characters);
    }
}
