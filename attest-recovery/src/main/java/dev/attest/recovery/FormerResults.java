package dev.attest.recovery;

import dev.attest.execution.ReplayDigest.ResultHash;
import dev.attest.log.OffsetRange;
import dev.attest.store.InputProgress;
import java.util.Iterator;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The task attribute that identifies the last result with an offset of a former input topic. Unlike {@link ResultsStart},
 * it uses the content, so it also holds in a mirror of the output.
 *
 * @param endOffset the offset of the current input from which later results begin
 * @param endTimeMs the stream time at the last former result
 */
record FormerResults(long endOffset, String fingerprint, long endTimeMs) {
    /** Whether a mirror of the output reaches the last former result. */
    enum Coverage {
        COMPLETE,
        INCOMPLETE,
        UNKNOWN
    }

    private static final String TIME_ATTRIBUTE = "former-results-time";
    private static final String ATTRIBUTE = "former-results";
    private static final String PARTITION_ATTRIBUTE_PREFIX = "former-results:";
    private static final String SKIPPED_ATTRIBUTE_PREFIX = "former-results-range:";
    private static final String FORMAT_VERSION = "1";

    static FormerResults fromProgress(InputProgress progress) {
        return parseAttribute(progress, ATTRIBUTE);
    }

    /** Returns those of the input partition {@code name}, which only a task with several partitions records separately. */
    static FormerResults fromProgress(InputProgress progress, String name) {
        String attribute = PARTITION_ATTRIBUTE_PREFIX + name;
        return parseAttribute(progress, progress.attributes().containsKey(attribute) ? attribute : ATTRIBUTE);
    }

    private static FormerResults parseAttribute(InputProgress progress, String attribute) {
        String[] fields = progress.attributes().getOrDefault(attribute, "").split(";", 3);
        long endTimeMs = Long.parseLong(progress.attributes().getOrDefault(TIME_ATTRIBUTE, "0"));
        return fields[0].equals(FORMAT_VERSION)
                ? new FormerResults(Long.parseLong(fields[1]), fields[2], endTimeMs)
                : new FormerResults(0, "", 0);
    }

    /** Returns {@code progress} with {@code last} as the last former result. Null keeps the present one. */
    static InputProgress recordLastResult(InputProgress progress, @Nullable RecordSummary last, long endOffset) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        String fingerprint = last == null ? fromProgress(progress).fingerprint() : computeFingerprint(last);
        attributes.put(ATTRIBUTE, formatValue(endOffset, fingerprint));
        attributes.keySet().removeIf(attribute -> attribute.startsWith(PARTITION_ATTRIBUTE_PREFIX));
        if (last != null) {
            long endTimeMs = Math.max(progress.streamTimeMs(), last.id() == null ? 0 : last.timestampMs());
            attributes.put(TIME_ATTRIBUTE, Long.toString(endTimeMs));
        }
        return progress.withAttributes(attributes);
    }

    /** Follows {@link #recordLastResult}, with the last former result and the end offset of the input partition {@code name}. */
    static InputProgress recordPartitionResult(
            InputProgress progress, String name, RecordSummary last, long endOffset) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.put(PARTITION_ATTRIBUTE_PREFIX + name, formatValue(endOffset, computeFingerprint(last)));
        return progress.withAttributes(attributes);
    }

    private static String formatValue(long endOffset, String fingerprint) {
        return FORMAT_VERSION + ";" + endOffset + ";" + fingerprint;
    }

    /** Returns {@code progress} with {@code range} as the last offsets of the input {@code name} whose results are former ones. */
    static InputProgress recordSkippedRange(InputProgress progress, String name, OffsetRange range) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.put(SKIPPED_ATTRIBUTE_PREFIX + name, range.start() + ";" + range.end());
        return progress.withAttributes(attributes);
    }

    /** Returns the start of the recorded skipped range with which the handover of {@code name} ends, or else that end. */
    static long findSkippedStart(InputProgress progress, String name) {
        long handoverEnd = InputMoves.getHandover(progress, name).endOffset();
        String range = progress.attributes().get(SKIPPED_ATTRIBUTE_PREFIX + name);
        return range != null && range.endsWith(";" + handoverEnd)
                ? Long.parseLong(range.substring(0, range.indexOf(';')))
                : handoverEnd;
    }

    /** Returns {@code progress} without the skipped range of {@code name}, whose offsets get other records. */
    static InputProgress removeSkippedRange(InputProgress progress, String name) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        return attributes.remove(SKIPPED_ATTRIBUTE_PREFIX + name) == null
                ? progress
                : progress.withAttributes(attributes);
    }

    /** If {@code results} lack the last former result, their oldest one shows whether they end before it or start after it. */
    Coverage findCoverage(SummaryReader.Tail results) {
        if (fingerprint.isEmpty()) {
            return Coverage.COMPLETE;
        }
        RecordSummary oldest = null;
        long startTimeMs = 0;
        for (Iterator<RecordSummary> iterator = results.iterateRecords(0); iterator.hasNext(); ) {
            oldest = iterator.next();
            if (isLastResult(oldest)) {
                return Coverage.COMPLETE;
            }
            // A rejection can have any timestamp.
            if (oldest.id() != null) {
                startTimeMs = oldest.timestampMs();
            }
        }
        if (oldest != null && oldest.inputOffset() < endOffset) {
            return Coverage.INCOMPLETE;
        }
        return oldest == null || startTimeMs > endTimeMs ? Coverage.COMPLETE : Coverage.UNKNOWN;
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
