package dev.attest.program;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;

/**
 * The deletion of one subject's entries. As a request it has no positions; as a task's tombstone it has those at which it was applied.
 *
 * @param subjectHash a result of {@link #hashSubject}
 * @param positions by the {@linkplain dev.attest.log.InputNames name} of each input partition that is not a priority input's
 * @param streamTimeMs the task's at those positions, for a replay whose offsets differ. A request has {@link Long#MAX_VALUE}
 * @param applicationId that of {@code subjectHash}, if a cut-over has copied this from another application. It needs feature level 5
 */
public record Erasure(
        UUID id,
        String subjectHash,
        SortedMap<String, Position> positions,
        long streamTimeMs,
        Optional<String> applicationId) {
    public Erasure(UUID id, String subjectHash, SortedMap<String, Position> positions, long streamTimeMs) {
        this(id, subjectHash, positions, streamTimeMs, Optional.empty());
    }

    /** The offset of the first record that follows an erasure. */
    public record Position(UUID topicId, long offset) {}

    public static Erasure createRequest(UUID id, String subjectHash) {
        return new Erasure(id, subjectHash, Collections.emptySortedMap(), Long.MAX_VALUE);
    }

    public Erasure withPositions(SortedMap<String, Position> replacement) {
        return new Erasure(id, subjectHash, replacement, streamTimeMs, applicationId);
    }

    /** Returns the SHA-256 of the application ID, a zero byte and {@code subject}, in hexadecimal. */
    public static String hashSubject(String applicationId, byte[] subject) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update((applicationId + '\0').getBytes(UTF_8));
            return HexFormat.of().formatHex(digest.digest(subject));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JVM must have SHA-256", e);
        }
    }
}
