package dev.attest.faults.simulation.oracle;

import dev.attest.log.Topics;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Reads the losses that a command prints before it applies a plan. Nothing else excuses a difference. */
public record PrintedLosses(Topics topics, int taskCount, IntFunction<List<TopicPartition>> partitionsByTask) {
    /** For inputs with one partition for each task. */
    public PrintedLosses(Topics topics, int taskCount) {
        this(
                topics,
                taskCount,
                task -> topics.inputs().stream()
                        .map(topic -> new TopicPartition(topic, task))
                        .toList());
    }

    private static final Pattern LOSS =
            Pattern.compile("Accepted: (?:Every task|Task (\\d+)), (\\w+ \\w+)( for [^:]*)?: .*", Pattern.DOTALL);
    private static final Pattern RANGE = Pattern.compile("offsets (\\d+) to (-?\\d+) of ([\\w.-]+)-(\\d+)");

    /** Returns the kind of the loss in {@code line}, and whether it names no input, or nothing for another line. */
    public static Optional<String> describeKind(String line) {
        Matcher loss = LOSS.matcher(line);
        return loss.matches()
                ? Optional.of(loss.group(2) + (loss.group(3) == null ? ", unbounded" : ""))
                : Optional.empty();
    }

    public List<Deviation> parseDeviations(String line) {
        Matcher loss = LOSS.matcher(line);
        return !loss.matches()
                ? List.of()
                : listKinds(loss.group(2)).stream()
                        .flatMap(kind -> parseRanges(loss, kind))
                        .toList();
    }

    private Stream<Deviation> parseRanges(Matcher loss, Deviation.Kind kind) {
        if (loss.group(3) != null) {
            return RANGE.matcher(loss.group(3))
                    .results()
                    .map(range -> new Deviation(
                            kind,
                            new TopicPartition(range.group(3), Integer.parseInt(range.group(4))),
                            Long.parseLong(range.group(1)),
                            Long.parseLong(range.group(2)) + 1));
        }
        List<String> inputs = loss.group(2).equals("missing imports") ? topics.managed() : topics.inputs();
        return IntStream.range(0, taskCount)
                .filter(task -> loss.group(1) == null || Integer.parseInt(loss.group(1)) == task)
                .boxed()
                .flatMap(task -> partitionsByTask.apply(task).stream()
                        .filter(input -> inputs.contains(input.topic()))
                        .map(input -> new Deviation(
                                kind, input, 0, Long.MAX_VALUE, loss.group(2).equals("unverified results"))));
    }

    private static List<Deviation.Kind> listKinds(String lossKind) {
        return switch (lossKind) {
            case "missing results" -> List.of(Deviation.Kind.LOST_RESULTS, Deviation.Kind.LOST_INPUT);
            case "repeated results" -> List.of(Deviation.Kind.REPEATED_RESULTS);
            case "unverified results" -> List.of(Deviation.Kind.values());
            case "incomplete state", "missing imports" -> List.of(Deviation.Kind.LOST_INPUT);
            default -> List.of();
        };
    }
}
