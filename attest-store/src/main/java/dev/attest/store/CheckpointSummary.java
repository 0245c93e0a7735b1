package dev.attest.store;

/** The task and the commit that a manifest names. */
public record CheckpointSummary(TaskIdentity identity, CommitPoint commit) {}
