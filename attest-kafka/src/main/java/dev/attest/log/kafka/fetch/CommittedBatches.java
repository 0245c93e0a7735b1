package dev.attest.log.kafka.fetch;

import dev.attest.store.InputPosition;

/**
 * Verified, committed record batches of format 2, still compressed, and the transaction markers between them.
 *
 * @param bytes holds the batches up to index {@code length}; it is reused once they are decoded
 * @param startOffset the first batch can also hold records before this offset
 * @param next the position after the batches and after the markers and aborted batches that follow them
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record CommittedBatches(byte[] bytes, int length, long startOffset, InputPosition next) {
    CommittedBatches(byte[] bytes, long startOffset, InputPosition next) {
        this(bytes, bytes.length, startOffset, next);
    }
}
