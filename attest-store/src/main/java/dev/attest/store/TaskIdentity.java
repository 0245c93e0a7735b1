package dev.attest.store;

import java.util.UUID;

/** The changelog partition that a task's files belong to. */
public record TaskIdentity(String clusterId, UUID changelogTopicId, int partition) {}
