package dev.attest.api;

/** The event-time interval from {@code startMs}, inclusive, to {@code endMs}, exclusive. */
public record Window(long startMs, long endMs) {}
