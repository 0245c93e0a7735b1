package dev.attest.log;

/** The log start offset and the high watermark of a partition. */
public record OffsetRange(long start, long end) {}
