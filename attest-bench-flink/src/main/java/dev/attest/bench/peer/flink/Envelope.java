package dev.attest.bench.peer.flink;

import org.jspecify.annotations.Nullable;

/** A Kafka record in the job: an input record before the processor, and its result after it. A Flink POJO. */
public final class Envelope {
    public int partition;
    public long offset;
    public long timestampMs;
    public byte @Nullable [] key;
    public byte @Nullable [] value;
}
