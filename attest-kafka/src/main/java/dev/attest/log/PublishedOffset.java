package dev.attest.log;

/** An input offset in the application's consumer group. {@code metadata} is empty if the offset has none. */
public record PublishedOffset(long offset, String metadata) {}
