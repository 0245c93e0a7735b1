package dev.attest.control;

/** A control record and its offset. */
public record Logged<T>(T value, long offset) {}
