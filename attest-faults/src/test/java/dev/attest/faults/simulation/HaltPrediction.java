package dev.attest.faults.simulation;

import dev.attest.control.ControlReader;
import dev.attest.log.Topics;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.LogAudit;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;

/** Runs the {@link LogAudit} of {@code attest verify} on a simulated cluster. */
public final class HaltPrediction {
    private HaltPrediction() {}

    /** Returns why task 0 would halt, or null. */
    public static String predictHalt(SimulatedCluster cluster, Scheduler scheduler, Topics topics) {
        BlockingScheduling scheduling = new BlockingScheduling(scheduler, () -> scheduler.runFor(5));
        try (ChangelogSource source = new ChangelogSource(cluster.connect(), topics.applicationId(), () -> scheduling);
                ControlReader control = new ControlReader(source.getLog(), topics.getControl(), scheduling);
                LogAudit audit = new LogAudit(source, control, cluster.describeTopics(topics.listAll()))) {
            scheduling.waitUntil("the control topic", () -> {
                control.poll(partition -> {});
                return control.isCaughtUp();
            });
            return audit.findHaltReason(0);
        }
    }
}
