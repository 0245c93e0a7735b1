package dev.attest.cli.traffic;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.Erasures;
import dev.attest.harness.check.TotalGenerations;
import dev.attest.log.InputNames;
import dev.attest.log.OffsetRange;
import dev.attest.program.Erasure;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The start position and the erasures of one input, as the control topic has them when a check begins. */
final class RecordedGenerations implements TotalGenerations {
    private static final int LOOKBACK = -1;

    private final Set<String> applicationIds = new HashSet<>();
    private final String topic;
    private final int taskCount;
    private final ControlRecord.@Nullable InputStart start;
    private final List<OffsetRange> lookbacks;
    private final Map<Integer, Map<String, List<Erasure>>> tombstonesByTask = new HashMap<>();

    RecordedGenerations(ControlView control, String applicationId, String topic, int taskCount) {

        this.topic = topic;
        this.taskCount = taskCount;
        start = control.getInputStarts().findAgreedStart(topic);
        lookbacks = start == null ? List.of() : start.partitions();
        for (int task = 0; task < taskCount; task++) {
            Collection<Erasure> tombstones =
                    control.getErasures().getTombstones(task).values();
            tombstones.forEach(
                    tombstone -> applicationIds.add(tombstone.applicationId().orElse(applicationId)));
            if (!tombstones.isEmpty()) {
                tombstonesByTask.put(task, tombstones.stream().collect(Collectors.groupingBy(Erasure::subjectHash)));
            }
        }
    }

    /** Returns, by partition, the offset of the first record with a result. */
    Map<Integer, Long> getStartOffsets() {
        return IntStream.range(0, lookbacks.size())
                .boxed()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> lookbacks.get(partition).end()));
    }

    /** Returns whether {@code later} shows an erasure that these generations can lack. A task publishes one after its commit. */
    boolean isOutdated(ControlView later) {
        Erasures erasures = later.getErasures();
        return IntStream.range(0, taskCount)
                .anyMatch(task -> erasures.getTombstones(task).size()
                                != tombstonesByTask.getOrDefault(task, Map.of()).values().stream()
                                        .mapToInt(List::size)
                                        .sum()
                        || erasures.listRequests().stream()
                                .anyMatch(request -> !erasures.isReported(task, request.id())));
    }

    @Override
    public int getGeneration(int partition, long offset, byte @Nullable [] merchant) {
        if (partition < lookbacks.size() && offset < lookbacks.get(partition).end()) {
            if (offset >= lookbacks.get(partition).start()) {
                return LOOKBACK;
            }
            return offset < Objects.requireNonNull(start).getFirstOffset(partition) ? UNREAD : EXTENSION;
        }
        Map<String, List<Erasure>> tombstones = tombstonesByTask.get(partition % taskCount);
        if (tombstones == null || merchant == null) {
            return 0;
        }
        String name = InputNames.formatName(new TopicPartition(topic, partition), partition % taskCount);
        return (int) applicationIds.stream()
                .flatMap(id -> tombstones.getOrDefault(Erasure.hashSubject(id, merchant), List.of()).stream())
                .map(tombstone -> tombstone.positions().get(name))
                .filter(position -> position == null || position.offset() <= offset)
                .count();
    }
}
