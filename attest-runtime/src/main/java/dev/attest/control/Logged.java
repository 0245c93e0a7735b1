package dev.attest.control;

/** A control record and its offset. */
public record Logged<T extends ControlRecord>(T value, long offset) {}
