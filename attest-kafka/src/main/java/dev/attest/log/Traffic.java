package dev.attest.log;

/** The requests that the Kafka clients of one role have sent, and the bytes of these and of their responses. */
public record Traffic(long requestCount, long sentBytes, long receivedBytes) {}
