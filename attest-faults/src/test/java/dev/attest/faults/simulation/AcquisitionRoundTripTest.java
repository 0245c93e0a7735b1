package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.Event;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Counts the serial requests from a successor's claim to Kafka's decision of its first commit. Every request takes the same virtual
 * time, whether or not it writes ({@code journal/acquisition-round-trips.md}).
 */
class AcquisitionRoundTripTest extends EvenLoadTestBase {
    private static final long ROUND_TRIP_MS = 40;
    private static final long RELEASE_DELAY_MS = 1_400;
    private static final int FAULT_COUNT = 8;

    private final Map<Integer, Long> claimTimesMs = new HashMap<>();
    private final Map<Integer, Long> verdictTimesMs = new HashMap<>();
    private final List<Long> countsToVerdict = new ArrayList<>();
    private final List<Long> countsAfterVerdict = new ArrayList<>();

    @Override
    void prepareProcess(WorkerProcess process) {
        process.getConnection().setRouteDelays(route -> ROUND_TRIP_MS);
        process.getConnection().setMaxLatencyMs(0);
    }

    /** The fence takes three requests and a lost race, the barrier one, and the audit two reads if a transaction was open. */
    @Test
    void failover() {
        injectFaults(() -> fleet.machines().get(0).crash(false));

        assertRoundTripCounts(/* maxMedianToVerdict= */ 7);
    }

    /** The claim and its read take two requests, the last commit and the release up to eight, and the barrier and the audit two. */
    @Test
    void handover() {
        injectFaults(() -> getProcess(0).requestStop());

        assertRoundTripCounts(/* maxMedianToVerdict= */ 12);
    }

    @Test
    void slowHandoverKeepsItsRegisteredPartitions() {
        injectFaults(() -> {
            List<SimulatedThread> threads = getProcess(0).getThreads();
            SimulatedThread taskThread = threads.get(threads.size() - 1);
            taskThread.pause();
            scheduler.schedule(RELEASE_DELAY_MS, taskThread::resume);
            getProcess(0).requestStop();
        });

        assertRoundTripCounts(/* maxMedianToVerdict= */ 12 + RELEASE_DELAY_MS / ROUND_TRIP_MS);
    }

    private void injectFaults(Runnable fault) {
        inputIntervalMs = 100;
        startLoad(3, 1);
        recorder.addInvariant(this::recordEvent);
        for (int count = 0; count < FAULT_COUNT; count++) {
            fleet.machines().get(0).setEnabled(false);
            fault.run();
            runFor(3_000);
            fleet.machines().get(0).setOnNextStart(this::prepareProcess);
            fleet.machines().get(0).setEnabled(true);
            assertThat(scheduler.runUntil(
                            () -> getProcess(0) != null && getStatus(0) != null && countTasks(0) == TASK_COUNT / 3,
                            600_000))
                    .isTrue();
            // The faults meet different phases of the owner's commit cycle.
            runFor(8_000 + count * ROUND_TRIP_MS);
        }
    }

    private void recordEvent(Event event) {
        long nowMs = scheduler.getMonotonicMs();
        if (event instanceof Event.Transitioned change
                && change.to() == PhaseName.ACQUIRING
                && !fleet.machines().get(0).isEnabled()) {
            claimTimesMs.putIfAbsent(change.copy().partition(), nowMs);
        } else if (event instanceof Event.Verified verified
                && claimTimesMs.containsKey(verified.copy().partition())) {
            int partition = verified.copy().partition();
            countsToVerdict.add(countRoundTrips(claimTimesMs.remove(partition)));
            verdictTimesMs.put(partition, nowMs);
        } else if (event instanceof Event.Committed commit && verdictTimesMs.containsKey(commit.partition())) {
            countsAfterVerdict.add(countRoundTrips(verdictTimesMs.remove(commit.partition())));
        }
    }

    private long countRoundTrips(long startMs) {
        return Math.round((double) (scheduler.getMonotonicMs() - startMs) / ROUND_TRIP_MS);
    }

    private void assertRoundTripCounts(long maxMedianToVerdict) {
        assertThat(countsAfterVerdict).hasSize(FAULT_COUNT * TASK_COUNT / 3);
        assertThat(countsToVerdict.stream().sorted().toList().get(countsToVerdict.size() / 2))
                .as("median of the round trips from the claim to the verdict: %s", countsToVerdict)
                .isLessThanOrEqualTo(maxMedianToVerdict);
        assertThat(countsAfterVerdict)
                .as("a task that waits for no other needs only the append, the gap check and the commit request")
                .contains(3L);
    }
}
