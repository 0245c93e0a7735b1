package dev.attest.faults.dsl;

import dev.attest.api.EventTimeSpec;
import dev.attest.faults.dsl.Operation.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Computes the outputs of a {@link Pipeline} from the definitions of its operations, one whole stream after another. The result of
 * a window or a join is never late for a later operation.
 */
public final class PipelineModel {
    private final Pipeline pipeline;

    /** A row then counts from the time of its partition, instead of its own timestamp. */
    private final boolean hasOrderedStages;

    private final List<Event> lateEvents = new ArrayList<>();

    private PipelineModel(Pipeline pipeline) {
        this.pipeline = pipeline;
        hasOrderedStages = PipelineApplication.buildApplication(pipeline).hasOrderedStages();
    }

    /** Returns the outputs as {@link Pipeline#describeOutputs} does. */
    public static List<String> computeOutputs(Pipeline pipeline) {
        PipelineModel model = new PipelineModel(pipeline);
        List<Event> events = model.selectInputs(Pipeline.LEFT);
        for (Operation operation : pipeline.operations()) {
            events = model.applyOperation(operation, events);
        }
        return pipeline.describeOutputs(
                Stream.concat(moveToTopic(events, Pipeline.RESULTS), moveToTopic(model.lateEvents, Pipeline.LATE)));
    }

    private static Stream<Event> moveToTopic(List<Event> events, String topic) {
        return events.stream().map(event -> new Event(topic, event.key(), event.value(), event.timestampMs(), 0));
    }

    private List<Event> selectInputs(String topic) {
        return pipeline.inputs().stream()
                .filter(event -> event.topic().equals(topic) && event.timestampMs() < pipeline.endTimeMs())
                .toList();
    }

    private List<Event> applyOperation(Operation operation, List<Event> events) {
        Stream<Event> stream = events.stream();
        Stream<Event> results = switch (operation.kind()) {
            case FILTER -> stream.filter(event -> Functions.isKept(event.requireValue()));
            case MAP_VALUES -> stream.map(event -> event.withValue(event.requireValue() + 3));
            case FLAT_MAP_VALUES -> stream.flatMap(PipelineModel::splitEvent);
            case MERGE ->
                Stream.concat(stream, selectInputs(Pipeline.RIGHT).stream())
                        .sorted(Comparator.comparingLong(Event::callTimeMs));
            case KEY_BY, MAP -> stream.map(PipelineModel::rekeyEvent);
            case FLAT_MAP -> stream.flatMap(PipelineModel::splitEvent).map(PipelineModel::rekeyEvent);
            case DEDUPLICATE -> deduplicate(events, operation.firstMs());
            case COUNT -> aggregate(events, (count, value) -> count == null ? 1 : count + 1);
            case REDUCE -> aggregate(events, (sum, value) -> sum == null ? value : Functions.combineValues(sum, value));
            case AGGREGATE -> aggregate(events, (sum, value) -> Functions.combineValues(sum == null ? 7 : sum, value));
            case PROCESS -> applyByKey(events, records -> findLastRecords(records, operation.firstMs()));
            case TABLE_JOIN, TABLE_LEFT_JOIN, COUNT_TABLE_JOIN, GLOBAL_JOIN, GLOBAL_LEFT_JOIN ->
                stream.flatMap(event -> joinRow(event, operation.kind()));
            case TUMBLING -> applyByKey(events, records -> hop(records, operation, operation.firstMs()));
            case HOPPING -> applyByKey(events, records -> hop(records, operation, operation.secondMs()));
            case SLIDING -> applyByKey(events, records -> slide(records, operation));
            case SESSIONS -> applyByKey(events, records -> findSessions(records, operation));
            case INNER_JOIN, LEFT_JOIN, OUTER_JOIN -> joinStreams(events, operation);
        };
        return results.toList();
    }

    private static Stream<Event> splitEvent(Event event) {
        return Functions.splitValue(event.requireValue()).stream().map(event::withValue);
    }

    private static Event rekeyEvent(Event event) {
        return event.withKey(Functions.selectKey(event.requireValue()));
    }

    private static Stream<Event> applyByKey(List<Event> events, Function<List<Event>, Stream<Event>> function) {
        return events.stream().collect(Collectors.groupingBy(Event::key)).values().stream()
                .flatMap(function);
    }

    private static Stream<Event> deduplicate(List<Event> events, long windowMs) {
        Map<List<Object>, Long> seconds = new HashMap<>();
        List<Event> results = new ArrayList<>();
        for (Event event : events) {
            List<Object> pair = List.of(event.key(), Functions.selectId(event.requireValue()));
            Long second = seconds.get(pair);
            if (second == null || event.callTimeMs() / 1_000 - second > windowMs / 1_000) {
                seconds.put(pair, event.callTimeMs() / 1_000);
                results.add(event);
            }
        }
        return results.stream();
    }

    private static Stream<Event> aggregate(List<Event> events, BiFunction<Long, Long, Long> function) {
        Map<String, Long> aggregates = new HashMap<>();
        return events.stream()
                .map(event -> event.withValue(
                        aggregates.compute(event.key(), (key, previous) -> function.apply(previous, event.value()))));
    }

    /** Repeats each record {@code timeoutMs} after its call, unless its key has another one before then. */
    private static Stream<Event> findLastRecords(List<Event> records, long timeoutMs) {
        List<Event> results = new ArrayList<>();
        for (int index = 0; index < records.size(); index++) {
            long dueMs = records.get(index).callTimeMs() + timeoutMs;
            if (index + 1 == records.size() || records.get(index + 1).callTimeMs() >= dueMs) {
                results.add(createResult(records.get(index), records.get(index).requireValue(), dueMs));
            }
        }
        return results.stream();
    }

    private Stream<Event> joinRow(Event event, Kind kind) {
        String key = kind.isGlobalJoin() ? Functions.selectKey(event.requireValue()) : event.key();
        boolean hasHistory = kind != Kind.COUNT_TABLE_JOIN
                && event.callTimeMs() - event.timestampMs() <= EventTimeSpec.DEFAULT_MAX_DELAY.toMillis();
        long timeMs = hasHistory ? event.timestampMs() : event.callTimeMs();
        List<Event> rows = selectInputs(Pipeline.ROWS).stream()
                .filter(row -> row.key().equals(key) && row.callTimeMs() < event.callTimeMs())
                .filter(row -> (hasOrderedStages ? row.callTimeMs() : row.timestampMs()) <= timeMs)
                .toList();
        Long row = null;
        if (!rows.isEmpty()) {
            row = kind == Kind.COUNT_TABLE_JOIN
                    ? Long.valueOf(rows.size())
                    : rows.get(rows.size() - 1).value();
        }
        return row == null && kind != Kind.TABLE_LEFT_JOIN && kind != Kind.GLOBAL_LEFT_JOIN
                ? Stream.empty()
                : Stream.of(event.withValue(Functions.combineValues(event.value(), row)));
    }

    private Stream<Event> hop(List<Event> records, Operation operation, long advanceMs) {
        Set<Long> starts = new TreeSet<>();
        for (Event record : records) {
            List<Long> own = LongStream.rangeClosed(
                            record.timestampMs() - operation.firstMs() + 1, record.timestampMs())
                    .filter(startMs -> startMs >= 0 && startMs % advanceMs == 0)
                    .boxed()
                    .toList();
            starts.addAll(own);
            if (!isOpen(own.get(0) + operation.firstMs(), operation, record)) {
                lateEvents.add(record);
            }
        }
        return starts.stream()
                .flatMap(startMs -> sumWindow(records, startMs, startMs + operation.firstMs(), operation));
    }

    private Stream<Event> slide(List<Event> records, Operation operation) {
        Set<Long> starts = new TreeSet<>();
        long sizeMs = operation.firstMs() + 1;
        for (Event record : records) {
            long startMs = Math.max(0, record.timestampMs() - operation.firstMs());
            if (isOpen(startMs + sizeMs, operation, record)) {
                starts.add(startMs);
            } else {
                lateEvents.add(record);
            }
            if (isOpen(record.timestampMs() + 1 + sizeMs, operation, record)) {
                starts.add(record.timestampMs() + 1);
            }
        }
        return starts.stream().flatMap(startMs -> sumWindow(records, startMs, startMs + sizeMs, operation));
    }

    private static boolean isOpen(long endMs, Operation operation, Event record) {
        return record.callTimeMs() < endMs + operation.graceMs();
    }

    private static Stream<Event> sumWindow(List<Event> records, long startMs, long endMs, Operation operation) {
        List<Event> members = records.stream()
                .filter(record -> record.timestampMs() >= startMs && record.timestampMs() < endMs)
                .filter(record -> isOpen(endMs, operation, record))
                .toList();
        return members.isEmpty() ? Stream.empty() : Stream.of(summarize(members, startMs, endMs));
    }

    private static Event summarize(List<Event> members, long startMs, long endMs) {
        long sum = members.stream().mapToLong(Event::requireValue).sum();
        return createResult(members.get(0), Functions.summarizeWindow(startMs, endMs, sum), endMs - 1);
    }

    private static Event createResult(Event cause, long value, long timestampMs) {
        return new Event(Pipeline.RESULTS, cause.key(), value, timestampMs, timestampMs);
    }

    private Stream<Event> findSessions(List<Event> records, Operation operation) {
        long gapMs = operation.firstMs();
        List<List<Event>> sessions = new ArrayList<>();
        for (Event record : records.stream()
                .sorted(Comparator.comparingLong(Event::callTimeMs))
                .toList()) {
            List<List<Event>> touched = sessions.stream()
                    .filter(session -> isOpen(findEndMs(session) + gapMs, operation, record))
                    .filter(session -> session.stream()
                            .anyMatch(member -> Math.abs(member.timestampMs() - record.timestampMs()) <= gapMs))
                    .toList();
            if (touched.isEmpty() && !isOpen(record.timestampMs() + 1 + gapMs, operation, record)) {
                lateEvents.add(record);
            } else {
                sessions.removeAll(touched);
                sessions.add(Stream.concat(touched.stream().flatMap(List::stream), Stream.of(record))
                        .toList());
            }
        }
        return sessions.stream()
                .map(session -> summarize(
                        session,
                        session.stream().mapToLong(Event::timestampMs).min().orElseThrow(),
                        findEndMs(session)));
    }

    private static long findEndMs(List<Event> session) {
        return session.stream().mapToLong(Event::timestampMs).max().orElseThrow() + 1;
    }

    private Stream<Event> joinStreams(List<Event> lefts, Operation operation) {
        List<Event> rights = selectInputs(Pipeline.RIGHT);
        Stream.concat(lefts.stream(), rights.stream())
                .filter(record -> !isOpen(record.timestampMs() + 1, operation, record))
                .forEach(lateEvents::add);

        List<Event> results = new ArrayList<>();
        for (Event left : lefts) {
            List<Event> matches = rights.stream()
                    .filter(right -> isMatch(left, right, operation))
                    .toList();
            matches.forEach(right -> results.add(createResult(
                    left,
                    Functions.combineValues(left.value(), right.value()),
                    Math.max(left.timestampMs(), right.timestampMs()))));
            if (matches.isEmpty() && operation.kind() != Kind.INNER_JOIN) {
                results.add(createResult(left, Functions.combineValues(left.value(), null), left.timestampMs()));
            }
        }
        for (Event right : rights) {
            if (operation.kind() == Kind.OUTER_JOIN
                    && lefts.stream().noneMatch(left -> isMatch(left, right, operation))) {
                results.add(createResult(right, Functions.combineValues(null, right.value()), right.timestampMs()));
            }
        }
        return results.stream();
    }

    /** The window of the record that is processed first must still be open for the other. */
    private static boolean isMatch(Event left, Event right, Operation operation) {
        long leadMs = right.timestampMs() - left.timestampMs();
        return left.key().equals(right.key())
                && leadMs >= -operation.firstMs()
                && leadMs <= operation.secondMs()
                && (left.callTimeMs() < right.callTimeMs()
                        ? isOpen(left.timestampMs() + operation.secondMs() + 1, operation, right)
                        : isOpen(right.timestampMs() + operation.firstMs() + 1, operation, left));
    }
}
