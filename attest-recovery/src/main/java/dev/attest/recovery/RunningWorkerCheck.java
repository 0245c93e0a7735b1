package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.membership.RunningWorkerProbe;
import dev.attest.runtime.BlockingScheduling;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Runs a {@link RunningWorkerProbe} before a command acts on the absence of workers. */
public final class RunningWorkerCheck {
    private RunningWorkerCheck() {}

    /** Returns a worker that {@code isRelevant} accepts and that sends a heartbeat during the call. Blocks. */
    public static Optional<WorkerId> findRunningWorker(
            Log log, String applicationId, Predicate<WorkerId> isRelevant, BlockingScheduling scheduling) {
        return runProbe(log, applicationId, isRelevant, scheduling).map(RunningWorkerProbe::getRunningWorker);
    }

    /**
     * Returns a worker that has a claim or a recent heartbeat, and is not known to have ended. It can be running, paused, cut off or
     * killed, which no duration of silence tells apart. Blocks.
     */
    public static Optional<WorkerId> findWorkerWithoutExit(
            Log log, String applicationId, ControlView control, BlockingScheduling scheduling) {
        Optional<RunningWorkerProbe> probe = runProbe(log, applicationId, worker -> true, scheduling);
        return probe.flatMap(RunningWorkerProbe::findWorkerWithoutExit)
                .or(() -> IntStream.range(0, getTaskCount(applicationId, control))
                        .mapToObj(control::getTask)
                        .flatMap(task -> task.claims().stream())
                        .map(claim -> claim.value().worker())
                        .filter(worker -> probe.isEmpty() || !probe.get().hasEnded(worker))
                        .findFirst());
    }

    /** Returns the pinned partition count of the changelog, or 0. */
    public static int getTaskCount(String applicationId, ControlView control) {
        String changelog = Topics.createInternal(applicationId).getChangelog();
        return control.getIdentities().stream()
                .flatMap(identity -> Stream.ofNullable(identity.topics().get(changelog)))
                .mapToInt(ControlRecord.PinnedTopic::partitionCount)
                .max()
                .orElse(0);
    }

    /** Returns the ended probe, or nothing if the heartbeat topic does not exist. */
    private static Optional<RunningWorkerProbe> runProbe(
            Log log, String applicationId, Predicate<WorkerId> isRelevant, BlockingScheduling scheduling) {
        TopicPartition partition = Topics.createInternal(applicationId).getHeartbeat();
        if (scheduling
                .waitForResult("a description of " + partition.topic(), log.describeTopics(List.of(partition.topic())))
                .topics()
                .isEmpty()) {
            return Optional.empty();
        }
        try (RunningWorkerProbe probe = new RunningWorkerProbe(log, partition, isRelevant, scheduling)) {
            AtomicBoolean hasEnded = new AtomicBoolean();
            while (!hasEnded.get()) {
                // The timeout applies to each append.
                long silenceMs = probe.getSilenceMs();
                scheduling.waitUntil(
                        "an append to " + partition + ", without which running workers can be invisible", () -> {
                            hasEnded.set(probe.poll());
                            return hasEnded.get() || probe.getSilenceMs() > silenceMs;
                        });
            }
            return Optional.of(probe);
        }
    }
}
