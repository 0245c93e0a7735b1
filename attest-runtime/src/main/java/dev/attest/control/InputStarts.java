package dev.attest.control;

import dev.attest.control.ControlRecord.InputStart;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link InputStart} records of a prefix of the control topic. One thread applies records; any thread reads. */
public final class InputStarts {
    private final Map<String, InputStart> proposed = new ConcurrentHashMap<>();
    private final Map<String, InputStart> agreed = new ConcurrentHashMap<>();
    private final Set<InputStart> restored = ConcurrentHashMap.newKeySet();

    void applyRecord(InputStart start) {
        proposed.put(start.topic(), start);
    }

    /** Fixes the start of each input that {@code next} adds to {@code previous}. */
    void applyDefinition(@Nullable Definition previous, Definition next) {
        for (String topic : next.topics().keySet()) {
            if (next.isInput(topic) && (previous == null || !previous.isInput(topic))) {
                agreed.compute(topic, (name, former) -> proposed.remove(name));
            }
        }
    }

    /** The workers' start of an input that {@code history} lacks applies once their definition follows it. */
    void applyRestoredHistory(DefinitionHistory history) {
        for (InputStart start : List.copyOf(agreed.values())) {
            if (!history.getLast().isInput(start.topic())) {
                proposed.putIfAbsent(start.topic(), start);
                agreed.remove(start.topic());
            }
        }
        restored.addAll(history.starts());
        history.starts().forEach(start -> agreed.put(start.topic(), start));
    }

    /** Returns the start that {@code topic} has or would get, unless that is its oldest record or a recovery has restored it. */
    public @Nullable InputStart findResolvedStart(String topic) {
        InputStart start = agreed.containsKey(topic) ? agreed.get(topic) : proposed.get(topic);
        return start == null || start.partitions().isEmpty() || restored.contains(start) ? null : start;
    }

    /** Returns whether a definition that adds {@code topic} now would skip records of it. */
    boolean isProposed(String topic) {
        InputStart start = proposed.get(topic);
        return start != null && !start.partitions().isEmpty();
    }

    /** Returns the starts that {@code next} would fix after {@code agreed}, without those at the oldest record. */
    public List<InputStart> listProposedStarts(Definition agreed, Definition next) {
        return next.topics().keySet().stream()
                .filter(topic -> next.isInput(topic) && !agreed.isInput(topic))
                .flatMap(topic -> Stream.ofNullable(proposed.get(topic)))
                .filter(start -> !start.partitions().isEmpty())
                .toList();
    }

    /** Returns the record that has fixed the start of {@code topic}, or null. */
    public @Nullable InputStart findAgreedStart(String topic) {
        return agreed.get(topic);
    }
}
