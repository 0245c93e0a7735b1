package dev.attest.control;

import dev.attest.log.Log;
import dev.attest.log.OffsetRange;
import dev.attest.log.PublishedOffset;
import dev.attest.log.Topics;
import dev.attest.program.Program;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides why the control topic has no identity record. If the changelog has records, the control topic was lost, and
 * the claims with it. If it has none, but the consumer group, this worker's disk, the state flag, a managed input or a snapshot shows an earlier run,
 * every task is halted before the first identity record lets any worker run one.
 */
public final class FirstStartCheck {
    /** The start of the reason of those halts. */
    private static final String HALT_REASON = "the changelog and the control topic were empty, but ";

    private static final String RECOVERY_ADVICE =
            "the topics were lost, reseed the tasks from their disks (docs/runbook.md), or run 'attest restore' if there are snapshots";

    private static final long SNAPSHOT_SEARCH_TIMEOUT_MS = 15_000;

    enum Result {
        PENDING,
        FIRST_START,
        CONTROL_TOPIC_LOST
    }

    private record Evidence(Map<TopicPartition, PublishedOffset> groupOffsets, boolean isStateFlagSet) {}

    private final ControlView control;
    private final Runnable requestControlEnd;
    private final Reconciler reconciler;
    private final String groupId;
    private final List<Integer> localPartitions;
    private final List<Request<OffsetRange>> requests;
    private final Request<Evidence> evidence;
    private final Request<Optional<String>> takeover;
    private final Log log;
    private final @Nullable Supplier<CompletableFuture<Optional<String>>> snapshotSearch;

    /** Whether the worker can be one of a waiting region, to whose consumer group a mirror copies the other region's offsets. */
    private final boolean mayHaveMirroredOffsets;

    private final Scheduling scheduling;
    private final String stateFlagId;
    private @Nullable Request<Optional<String>> snapshot;
    private long snapshotDeadlineMs;
    private boolean hasSeenChangelogRecords;
    private @Nullable String haltReason;

    /** {@code absentTopics} count as empty. {@code requestControlEnd} makes {@code control} catch up again. */
    FirstStartCheck(
            Log log,
            Program program,
            ControlRecord.Identity actual,
            Set<String> absentTopics,
            RegistrationContext context,
            ControlView control,
            Runnable requestControlEnd,
            Scheduling scheduling) {
        Topics topics = program.getTopics();
        ResultFormat format = context.firstStart().resultFormat();
        var search = context.snapshotSearch();
        int partitionCount = Objects.requireNonNull(actual.topics().get(topics.getChangelog()))
                .partitionCount();
        this.control = control;
        this.requestControlEnd = requestControlEnd;
        localPartitions = context.localPartitions().get();
        this.scheduling = scheduling;
        this.log = log;
        snapshotSearch = search == null ? null : () -> search.apply(actual.clusterId());
        mayHaveMirroredOffsets = program.hasHeldInput() && snapshotSearch != null;
        reconciler = new Reconciler(new ControlWriter(log, topics.getControl()), control, scheduling);
        groupId = topics.applicationId();
        requests = streamPartitions(topics.getChangelog(), partitionCount)
                .filter(partition -> !absentTopics.contains(partition.topic()))
                .map(partition ->
                        new Request<>("find the end of " + partition, scheduling, () -> log.getOffsets(partition)))
                .toList();
        List<TopicPartition> inputs = topics.inputs().stream()
                .flatMap(topic -> streamPartitions(topic, partitionCount))
                .toList();
        stateFlagId = topics.getStateFlagId();
        evidence = new Request<>(
                "read the offsets of consumer group " + groupId + " and the state flag",
                scheduling,
                () -> log.fetchPublishedOffsets(inputs).thenCombine(log.fetchStateFlag(), Evidence::new));
        List<TopicPartition> managedInputs = inputs.stream()
                .filter(input -> topics.managed().contains(input.topic()) && !absentTopics.contains(input.topic()))
                .toList();
        takeover = new Request<>(
                "search the managed inputs for a takeover",
                scheduling,
                () -> new TakeoverSearch(log, format).findTakeover(managedInputs));
    }

    private static Stream<TopicPartition> streamPartitions(String topic, int partitionCount) {
        return IntStream.range(0, partitionCount).mapToObj(index -> new TopicPartition(topic, index));
    }

    /** Requires that the control view is caught up and has no identity record. */
    Result poll() {
        if (hasSeenChangelogRecords) {
            return Result.CONTROL_TOPIC_LOST;
        }
        if (haltReason != null) {
            return pollHalts(haltReason) ? Result.FIRST_START : Result.PENDING;
        }
        if (requests.stream().filter(Request::poll).count() < requests.size()) {
            return Result.PENDING;
        }
        hasSeenChangelogRecords =
                requests.stream().anyMatch(request -> request.getResult().end() > 0);
        if (!hasSeenChangelogRecords) {
            if (!evidence.poll()) {
                return Result.PENDING;
            }
            haltReason = findHaltReason(evidence.getResult());
            if (haltReason == null) {
                if (!takeover.poll()) {
                    return Result.PENDING;
                }
                haltReason = takeover.getResult()
                        .map(finding -> HALT_REASON + finding + ". Since " + RECOVERY_ADVICE)
                        .orElse(null);
            }
            if (haltReason == null) {
                if (!pollSnapshotSearch()) {
                    return Result.PENDING;
                }
                if (haltReason == null) {
                    return Result.FIRST_START;
                }
            }
        }
        // Another worker may have started meanwhile. Its identity record precedes all of this evidence.
        requestControlEnd.run();
        return Result.PENDING;
    }

    /** Returns whether the search has ended. An unavailable store delays a new application, but does not stop it. */
    private boolean pollSnapshotSearch() {
        var search = snapshotSearch;
        if (search == null) {
            return true;
        }
        if (snapshot == null) {
            // A reset leaves the snapshots.
            snapshot = new Request<>(
                    "search the snapshot store for an earlier run",
                    scheduling,
                    () -> log.isStateFlagCleared()
                            .thenCompose(wasReset ->
                                    wasReset ? CompletableFuture.completedFuture(Optional.empty()) : search.get()));
            snapshotDeadlineMs = scheduling.getNowMs() + SNAPSHOT_SEARCH_TIMEOUT_MS;
        }
        if (scheduling.hasReached(snapshotDeadlineMs)) {
            return true;
        }
        if (!snapshot.poll()) {
            return false;
        }
        haltReason = snapshot.getResult()
                .map(location -> HALT_REASON + location + " has a snapshot of an earlier run on this cluster. If "
                        + RECOVERY_ADVICE)
                .orElse(null);
        return true;
    }

    private @Nullable String findHaltReason(Evidence found) {
        Map<TopicPartition, PublishedOffset> offsets = new HashMap<>(found.groupOffsets());
        if (mayHaveMirroredOffsets) {
            offsets.values()
                    .removeIf(offset ->
                            PublishedCommit.decodeMetadata(offset.metadata()).isPresent());
        }
        if (PublishedCommit.streamCommits(offsets).findAny().isPresent()) {
            return HALT_REASON + "consumer group " + groupId + " has offsets of this application's commits. Since "
                    + RECOVERY_ADVICE;
        }
        if (offsets.values().stream().anyMatch(published -> published.offset() > 0)) {
            return HALT_REASON + "consumer group " + groupId
                    + " has offsets. If they are another system's, use another application.id. If " + RECOVERY_ADVICE;
        }
        if (!localPartitions.isEmpty()) {
            return HALT_REASON + "a worker's state directory has a copy of task " + localPartitions.get(0) + ". If "
                    + RECOVERY_ADVICE;
        }
        if (found.isStateFlagSet()) {
            return HALT_REASON + "transactional ID " + stateFlagId + " shows that this application has run. If "
                    + RECOVERY_ADVICE;
        }
        // A worker with other evidence can have ended between its halts.
        return IntStream.range(0, requests.size())
                .mapToObj(partition -> control.getTask(partition).halt())
                .filter(Objects::nonNull)
                .filter(halt -> halt.cause() instanceof HaltCause.LostTopics)
                .map(ControlRecord.Halt::reason)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the control view has a halt of every task. */
    private boolean pollHalts(String reason) {
        if (!reconciler.pollReady()) {
            return false;
        }
        IntStream.range(0, requests.size())
                .filter(partition -> control.getTask(partition).halt() == null)
                .forEach(partition -> reconciler.append(new ControlRecord.Halt(
                        partition,
                        reason,
                        new HaltCause.LostTopics(),
                        RecoveryState.EMPTY.withFormerTopicIds(Map.of()))));
        return reconciler.pollReady();
    }

    /** Returns the reason of the halts that the next {@link #poll} writes, or null. */
    @Nullable
    String getHaltReason() {
        return haltReason;
    }

    /** Returns whether tasks can have state although the topics were empty. */
    boolean hasFoundEarlierCommits() {
        return haltReason != null;
    }
}
