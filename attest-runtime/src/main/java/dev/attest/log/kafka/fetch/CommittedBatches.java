package dev.attest.log.kafka.fetch;

import dev.attest.store.InputPosition;

/**
 * Verified, committed record batches of format 2, still compressed, and the transaction markers between them.
 *
 * @param startOffset the first batch can also hold records before this offset
 * @param next the position after the batches and after the markers and aborted batches that follow them
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record CommittedBatches(byte[] bytes, long startOffset, InputPosition next) {}
