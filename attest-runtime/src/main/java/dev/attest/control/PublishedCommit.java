package dev.attest.control;

import dev.attest.log.PublishedOffset;
import dev.attest.program.StageOffsets;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.error.StoreException;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The commit that the metadata of a consumer group's offset names. Kafka had confirmed it.
 *
 * @param generation that of the task's {@link ControlRecord.Baseline} when the publisher acquired the task
 */
public record PublishedCommit(UUID changelogId, long generation, long sequence, CommitHash hash) {
    private static final String PREFIX = "attest:";
    private static final int FORMAT_VERSION = 1;

    public String encodeMetadata() {
        return PREFIX
                + Base64.getEncoder()
                        .encodeToString(new WireWriter(FORMAT_VERSION)
                                .writeUuid(changelogId)
                                .writeLong(generation)
                                .writeLong(sequence)
                                .writeLong(hash.high())
                                .writeLong(hash.low())
                                .toByteArray());
    }

    /** Returns empty for the metadata of another writer, of an earlier release, or of a later format version. */
    public static Optional<PublishedCommit> decodeMetadata(String metadata) {
        if (!metadata.startsWith(PREFIX)) {
            return Optional.empty();
        }
        try {
            WireReader reader = new WireReader(
                    "offset metadata",
                    Base64.getDecoder()
                            .decode(metadata.substring(PREFIX.length()).split(StageOffsets.METADATA_SEPARATOR, 2)[0]),
                    FORMAT_VERSION);
            PublishedCommit commit = new PublishedCommit(
                    reader.readUuid(),
                    reader.readLong(),
                    reader.readLong(),
                    new CommitHash(reader.readLong(), reader.readLong()));
            reader.checkEnd();
            return Optional.of(commit);
        } catch (IllegalArgumentException | StoreException e) {
            return Optional.empty();
        }
    }

    /** Returns the commits that {@code offsets} name. */
    public static Stream<PublishedCommit> streamCommits(Map<TopicPartition, PublishedOffset> offsets) {
        return offsets.values().stream().flatMap(offset -> decodeMetadata(offset.metadata()).stream());
    }

    /** Returns whether the changelog with {@code actualId}, which ends with {@code last}, must have lost this commit. */
    public boolean isMissingFrom(UUID actualId, @Nullable CommitHeader last) {
        // The sequence numbers of two changelogs are not comparable.
        return last == null
                || (changelogId.equals(actualId) && sequence >= last.sequence() && !hash.equals(last.hash()));
    }
}
