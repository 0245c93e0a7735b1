package dev.attest.program;

import dev.attest.log.PublishedOffset;
import dev.attest.store.InputProgress;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The number of tombstones that a task has committed. The metadata of its consumer group's offsets has it too, which outlasts the
 * changelog and the control topic. Release 0.4.0 ignores that suffix, and counts none of its own.
 */
public final class ErasureCount {
    private static final String ATTRIBUTE = "erasure-count";
    private static final String SUFFIX_PREFIX = StageOffsets.METADATA_SEPARATOR + "erasures=";
    private static final Pattern SUFFIX = Pattern.compile(SUFFIX_PREFIX + "(\\d{1,18})");

    private ErasureCount() {}

    public static long getCount(InputProgress progress) {
        return Long.parseLong(progress.attributes().getOrDefault(ATTRIBUTE, "0"));
    }

    public static InputProgress saveAttribute(InputProgress progress, long count) {
        if (count == 0) {
            return progress;
        }
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.put(ATTRIBUTE, Long.toString(count));
        return progress.withAttributes(attributes);
    }

    public static String formatMetadataSuffix(InputProgress progress) {
        long count = getCount(progress);
        return count == 0 ? "" : SUFFIX_PREFIX + count;
    }

    public static long parseMetadata(PublishedOffset offset) {
        Matcher matcher = SUFFIX.matcher(offset.metadata());
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }
}
