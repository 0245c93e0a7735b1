package dev.attest.recovery;

import dev.attest.execution.ReplayDigest.ResultHash;
import dev.attest.store.InputProgress;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The task attribute that identifies the last result with an offset of a former input topic. Unlike {@link ResultsStart},
 * it uses the content, so it also holds in a mirror of the output.
 *
 * @param endOffset the offset of the current input from which later results begin
 */
record FormerResults(long endOffset, String fingerprint) {
    private static final String ATTRIBUTE = "former-results";
    private static final String FORMAT_VERSION = "1";

    static FormerResults fromProgress(InputProgress progress) {
        String[] fields = progress.attributes().getOrDefault(ATTRIBUTE, "").split(";", 3);
        return fields[0].equals(FORMAT_VERSION)
                ? new FormerResults(Long.parseLong(fields[1]), fields[2])
                : new FormerResults(0, "");
    }

    /** Returns {@code progress} with {@code last} as the last former result. Null keeps the present one. */
    static InputProgress recordLastResult(InputProgress progress, @Nullable RecordSummary last, long endOffset) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        String fingerprint = last == null ? fromProgress(progress).fingerprint() : computeFingerprint(last);
        attributes.put(ATTRIBUTE, FORMAT_VERSION + ";" + endOffset + ";" + fingerprint);
        return progress.withAttributes(attributes);
    }

    boolean isLastResult(RecordSummary result) {
        return !fingerprint.isEmpty() && fingerprint.equals(computeFingerprint(result));
    }

    /** Rejections have equal hashes, so their timestamps count too. */
    private static String computeFingerprint(RecordSummary result) {
        ResultHash hash = Objects.requireNonNull(result.resultHash());
        return result.inputOffset() + ";" + result.keyHash() + ";" + hash.decision() + ";"
                + (result.id() == null ? result.timestampMs() : hash.value());
    }
}
