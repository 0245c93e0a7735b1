package dev.attest.snapshot;

import dev.attest.objectstore.MissingObjectException;
import dev.attest.objectstore.ObjectContent;
import dev.attest.objectstore.ObjectStore;
import dev.attest.store.io.RecordCodec;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The objects that name an application's changelogs, so that a worker need not list the objects of all tasks, and that record
 * a failover. Every method blocks.
 */
public record ChangelogIndex(ObjectStore store, String applicationId) {
    private static final RecordCodec<Takeover> CODEC = new RecordCodec<>(Takeover.class);
    private static final Pattern CHANGELOG_NAME = Pattern.compile(StoredTask.CHANGELOG_ID_PATTERN);
    private static final String TAKEOVER_SUFFIX = ".takeover";
    private static final int MAX_BYTES = 1024;

    /**
     * The application continues on the Kafka cluster {@code clusterId}.
     *
     * @param withdrawnIds the changelogs of earlier takeovers that were withdrawn, which can have been on that cluster too
     */
    public record Takeover(String clusterId, Optional<List<UUID>> withdrawnIds) {
        /** Release 0.4.0 reads only {@link ChangelogIndex#MAX_BYTES}. */
        public static final int MAX_WITHDRAWN_COUNT = 50;
    }

    private String getPrefix() {
        return applicationId + "/changelogs/";
    }

    void addChangelog(UUID changelogId) throws IOException {
        store.putObject(getPrefix() + changelogId, ObjectContent.fromBytes(new byte[0]));
    }

    /** Returns the changelogs that have had an upload and no takeover. */
    List<UUID> listChangelogs() throws IOException {
        Set<String> keys = store.listObjects(getPrefix()).keySet();
        return keys.stream()
                .filter(key -> !keys.contains(key + TAKEOVER_SUFFIX))
                .map(key -> key.substring(getPrefix().length()))
                .filter(CHANGELOG_NAME.asMatchPredicate())
                .map(UUID::fromString)
                .toList();
    }

    public String formatTakeoverKey(UUID changelogId) {
        return getPrefix() + changelogId + TAKEOVER_SUFFIX;
    }

    /** Halts the workers of {@code changelogId} that can reach the store. */
    public void writeTakeover(UUID changelogId, Takeover takeover) throws IOException {
        store.putObject(formatTakeoverKey(changelogId), ObjectContent.fromBytes(CODEC.encode(takeover)));
    }

    public Optional<Takeover> findTakeover(UUID changelogId) throws IOException {
        try (InputStream input = store.openObject(formatTakeoverKey(changelogId), 0, MAX_BYTES)) {
            return Optional.of(CODEC.decode(input.readNBytes(MAX_BYTES)));
        } catch (MissingObjectException e) {
            return Optional.empty();
        }
    }
}
