package dev.attest.log;

/**
 * An acknowledged append.
 *
 * @param appendTimeMs the leader's clock, or -1 unless the topic has {@code message.timestamp.type=LogAppendTime}
 */
public record AppendResult(long offset, long appendTimeMs) {}
