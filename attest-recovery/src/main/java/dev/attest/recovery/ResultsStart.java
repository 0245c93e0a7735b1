package dev.attest.recovery;

import dev.attest.store.InputProgress;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** The task attribute with the output offset below which all results belong to a former input topic. */
final class ResultsStart {
    private static final String ATTRIBUTE = "results-start";

    private ResultsStart() {}

    /** Returns 0 unless the attribute names the current ID of {@code outputTopic}. */
    static long getOffset(DamagedLog log, InputProgress progress, String outputTopic) {
        String value = progress.attributes().getOrDefault(ATTRIBUTE, "");
        String prefix = formatPrefix(log, outputTopic);
        return value.startsWith(prefix) ? Long.parseLong(value.substring(prefix.length())) : 0;
    }

    /** Returns {@code progress} with the current end of {@code output}. */
    static InputProgress recordEnd(DamagedLog log, InputProgress progress, TopicPartition output) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.put(
                ATTRIBUTE,
                formatPrefix(log, output.topic())
                        + InputProbe.getOffsets(log, output).end());
        return progress.withAttributes(attributes);
    }

    private static String formatPrefix(DamagedLog log, String outputTopic) {
        return "1;" + log.getTopicId(outputTopic) + ";";
    }
}
