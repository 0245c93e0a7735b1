package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.KnownBug;
import dev.attest.testkit.simulation.Route;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** One worker runs all tasks, and a broker delays the writes to the partitions of some. */
class SlowPartitionTest extends EvenLoadTestBase {
    private static final long WRITE_DELAY_MS = 800;
    private static final IntPredicate IS_ON_SLOW_BROKER = task -> task % 4 == 1;

    private IntPredicate isSlow = task -> false;
    private long writeBufferBytes = 1 << 20;
    private long writeCount;
    private long lookupCount;

    @Override
    void prepareProcess(WorkerProcess process) {
        process.getConnection().setRouteDelays(route -> {
            if (!(route.target() instanceof TopicPartition partition)
                    || !partition.topic().equals(environment.getTopics().getChangelog())) {
                return 0;
            }
            writeCount += route.kind() == Route.Kind.PRODUCE ? 1 : 0;
            lookupCount += route.kind() == Route.Kind.ADMIN ? 1 : 0;
            return route.kind() == Route.Kind.PRODUCE && isSlow.test(partition.partition()) ? WRITE_DELAY_MS : 0;
        });
    }

    @Override
    long getWriteBufferBytes() {
        return writeBufferBytes;
    }

    @Test
    void otherTasksKeepTheirWaitAndAllCommitTogetherAfterwards() {
        long steadyMs = startSteadyLoad();

        isSlow = IS_ON_SLOW_BROKER;
        runFor(10_000);

        assertThat(measureWaitMs(IS_ON_SLOW_BROKER.negate())).isLessThanOrEqualTo(3 * steadyMs / 2);
        assertThat(measureWaitMs(IS_ON_SLOW_BROKER)).isGreaterThan(WRITE_DELAY_MS);

        isSlow = task -> false;
        runFor(10_000);
        assertThat(measureWaitMs(task -> true)).isLessThanOrEqualTo(steadyMs);
        assertThat(acquisitionCount).isZero();
    }

    @Test
    void tasksReturnWhenAnotherBrokerBecomesTheSlowOne() {
        long steadyMs = startSteadyLoad();
        isSlow = IS_ON_SLOW_BROKER;
        runFor(10_000);

        isSlow = task -> task % 4 == 2;
        runFor(30_000);

        assertThat(measureWaitMs(isSlow.negate())).isLessThanOrEqualTo(3 * steadyMs / 2);
    }

    @Test
    void backlogOfSlowTasksLeavesRoomInTheBuffer() {
        writeBufferBytes = 32 << 10;
        long steadyMs = startSteadyLoad();
        isSlow = IS_ON_SLOW_BROKER;
        runFor(10_000);

        IntStream.range(0, 5_000).forEach(index -> producer.appendTo(1));

        assertThat(measureWaitMs(IS_ON_SLOW_BROKER.negate())).isLessThanOrEqualTo(3 * steadyMs / 2);
        assertThat(waits.getLongestWaitMs(1)).isGreaterThan(4_000);
    }

    @Test
    void slownessOfAllBrokersCausesNoMoreRequests() {
        startSteadyLoad();
        writeCount = 0;
        lookupCount = 0;
        runFor(20_000);
        long steadyLookupCount = lookupCount;
        long steadyWriteCount = writeCount;

        isSlow = task -> true;
        runFor(20_000);
        writeCount = 0;
        lookupCount = 0;
        runFor(20_000);

        assertThat(writeCount + lookupCount).isLessThan((steadyWriteCount + steadyLookupCount) / 2);
    }

    @Test
    @KnownBug("a task without a replica on the dead broker has waited")
    void deadBrokerDelaysNoOtherTaskOfTheSameTransaction() {
        long steadyMs = startSteadyLoad();

        environment.getPartition(environment.getTopics().getChangelog(), 1).beginOutage();

        long waitMs = measureWaitMs(task -> task != 1);
        assertThat(waitMs)
                .withFailMessage("a task without a replica on the dead broker has waited for %d ms", waitMs)
                .isLessThanOrEqualTo(10 * steadyMs);
    }

    /** {@code -Dattest.seeds} selects more. */
    @Test
    void promisesHoldUnderAllFaultsWhileTasksCommitSeparately() {
        long commitCount = LongStream.rangeClosed(1, Long.getLong("attest.seeds", 4))
                .parallel()
                .map(seed -> {
                    try {
                        return Simulation.createWithSlowPartitions(seed)
                                .run()
                                .getCounts()
                                .getOrDefault("separate commit", 0L);
                    } catch (AssertionError e) {
                        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
                    }
                })
                .sum();
        assertThat(commitCount).isPositive();
    }

    private long startSteadyLoad() {
        inputIntervalMs = 70;
        startLoad(1, 0);
        return measureWaitMs(task -> true);
    }

    private long measureWaitMs(IntPredicate tasks) {
        waits.setLimitMs(Long.MAX_VALUE);
        runFor(5_000);
        return IntStream.range(0, TASK_COUNT)
                .filter(tasks)
                .mapToLong(waits::getLongestWaitMs)
                .max()
                .orElseThrow();
    }
}
