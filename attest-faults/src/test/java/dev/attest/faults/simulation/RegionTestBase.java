package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.Topics;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/** The steps of a failover of the payments job between simulated regions. */
abstract class RegionTestBase {
    static final TopicPartition INPUT = new TopicPartition(Region.INPUT, 0);
    static final TopicPartition OUTPUT = new TopicPartition(Region.OUTPUT, 0);
    static final long NO_CRASH = Long.MAX_VALUE;

    final List<String> printedLines = new ArrayList<>();
    FailoverRun run;

    void startRegions(int taskCount) {
        run = new FailoverRun(/* seed= */ 7, taskCount, taskCount);
        run.recorder.addInvariant(event -> {
            if (event instanceof Event.Noted noted && noted.name().equals(RecoverProcess.PRINTED_LINE)) {
                printedLines.add(noted.detail());
            }
        });
        run.startTarget();
        run.waitForRunningTasks(run.target);
    }

    /** Gives the source more records than a tail has, a snapshot of them, and the target their copies. */
    void mirrorUpToSnapshot() {
        startRegions(1);
        run.sendPayments(run.source, 1_500);
        takeSnapshot();
        run.mirrorAll();
    }

    void takeSnapshot() {
        run.runUntil(run.source::hasAllResults, run.source);
        run.waitForSnapshots();
        run.waitForSnapshots();
    }

    void processWithoutSnapshot(int paymentCount) {
        rejectSourceWrites();
        run.sendPayments(run.source, paymentCount);
        run.runUntil(run.source::hasAllResults, run.source);
    }

    void rejectSourceWrites() {
        run.bucket.setInterceptor((process, operation, key, call) -> {
            if (operation == SimulatedBucket.Operation.PUT
                    && run.source.fleet.listProcesses().contains(process)) {
                throw new IOException("the store is read-only");
            }
            call.apply();
        });
        run.runFor(1_000);
    }

    void restoreTasks(String... acceptedHashes) {
        assertThat(run.target.runRestore(/* isSourceStopped= */ true, Set.of(acceptedHashes), NO_CRASH))
                .isTrue();
    }

    void failOver(String... acceptedHashes) {
        run.stopSource();
        restoreTasks(acceptedHashes);
        run.bucket.setInterceptor(SimulatedBucket.Interceptor.NONE);
        run.checkTarget();
    }

    Plan expectPlan(Loss.Kind... kinds) {
        run.stopSource();
        Plan plan = catchThrowableOfType(AcceptanceRequiredException.class, this::restoreTasks)
                .getPlan();
        assertThat(plan.losses()).extracting(Loss::kind).containsExactlyInAnyOrder(kinds);
        assertThat(run.bucket.objects.keySet()).noneMatch(key -> key.endsWith(".takeover"));
        return plan;
    }

    SimulatedPartition getPartition(Region region, TopicPartition partition) {
        return region.getCluster().getPartition(partition);
    }

    void loseDisks(Region region) {
        region.fleet.machines().forEach(machine -> machine.replaceDisk(StateDisk.createEmpty(1)));
    }

    void loseChangelog(Region region, boolean losesControl) {
        Topics topics = region.environment.getTopics();
        region.getCluster().createTopic(topics.getChangelog(), region.getTaskCount(), 1 << 20);
        region.stopWorkers();
        loseDisks(region);
        if (losesControl) {
            region.getCluster().createTopic(topics.getControl().topic(), 1, 1 << 20);
        } else {
            region.createProcess().runCommand(Set.of(), recovery -> recovery.pinTopics());
        }
        region.startWorkers();
    }

    void restoreTargetInPlace() {
        loseChangelog(run.target, /* losesControl= */ false);
        restoreTasks();
        run.checkTarget();
    }
}
