package dev.attest.faults.chaos;

import static dev.attest.harness.cluster.ClusterAdmin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.config.AttestConfig;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.payments.Payments;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskReport;
import dev.attest.store.TaskReport.StoreContent;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.io.LocalFileSystem;
import dev.attest.task.Verdict;
import dev.attest.task.WorkerListener;
import java.io.File;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Workers in this JVM start and stop many times, so that whatever they leak accumulates where it can be measured. */
class TaskChurnIT {
    private static final Duration WINDOW = Duration.ofDays(7);
    private static final int MEMORY_BUDGET_BYTES = 16 << 20;
    private static final int MERGE_FAN_IN =
            StoreOptions.forMemoryBudget(MEMORY_BUDGET_BYTES).mergeFanIn();

    /** A windowed set merges any {@code mergeFanIn} runs that each have fewer entries than this. */
    private static final int SMALL_RUN_ENTRY_COUNT = 4096;

    private record Resources(long memoryBytes, int threadCount, long descriptorCount, long nonTaskDescriptorCount) {}

    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    private final List<Verdict> verdicts = new CopyOnWriteArrayList<>();

    @BeforeAll
    static void startBroker() {
        cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
    }

    @Test
    void tenCleanRestartsReplayNothing() {
        try (PaymentsJob job = new PaymentsJob(cluster, directory, "restarts", 2, WINDOW, Workload.DEFAULT)) {
            for (int start = 0; start <= 10; start++) {
                job.sendEvents(start % 2 == 0 ? 1_000 : 0);
                try (RunningWorker unused = startWorker(job, 0)) {
                    int expectedCount = 2 * (start + 1);
                    waitUntil("both verdicts", () -> verdicts.size() >= expectedCount);
                    if (start < 10) {
                        job.checkResults();
                    } else {
                        job.resendAndCheck();
                    }
                }
            }
            assertThat(verdicts).extracting(Verdict::kind).containsOnly(Verdict.Kind.REUSE);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void memoryThreadsAndDescriptorsLevelOffAcrossAThousandMoves() {
        int partitionCount = 128;
        try (PaymentsJob job = new PaymentsJob(cluster, directory, "moves", partitionCount, WINDOW, Workload.DEFAULT);
                RunningWorker unused = startWorker(job, 0)) {
            job.sendEvents(20_000);
            job.startLoad(load -> load.setRate(200));
            moveTasks(job, partitionCount, 250);
            Resources before = measureResources(job);
            moveTasks(job, partitionCount, 1_000);
            Resources after = measureResources(job);
            System.out.println("Before 1,000 moves: " + before + "; after: " + after);

            // Each margin is below one leaked store, thread or file per move.
            assertThat(after.memoryBytes()).isLessThan(before.memoryBytes() + (16 << 20));
            assertThat(after.threadCount()).isLessThan(before.threadCount() + 8);
            assertThat(after.nonTaskDescriptorCount()).isLessThan(before.nonTaskDescriptorCount() + 16);
            // Under load, each of a task's two stores can have the inputs and the output of a merge open.
            assertThat(after.descriptorCount())
                    .isLessThan(before.descriptorCount() + 2L * (MERGE_FAN_IN + 1) * partitionCount);
            job.stopLoad();
            job.checkResults();
            // The inputs of a small merge stay open until the next checkpoint, up to checkpointIntervalMs later.
            await().atMost(Duration.ofMinutes(2))
                    .pollInterval(Duration.ofSeconds(1))
                    .untilAsserted(() -> assertTaskFilesAreBounded(job));
            job.resendAndCheck();
        }
    }

    /** Lets a second worker take at least a third of the tasks and return them, until the count is reached. */
    private void moveTasks(PaymentsJob job, int partitionCount, int moveCount) {
        job.checkResults();
        int targetCount = verdicts.size() + moveCount;
        while (verdicts.size() < targetCount) {
            int joinedCount = verdicts.size() + partitionCount / 3;
            try (RunningWorker unused = startWorker(job, 1)) {
                waitUntil("the moves to the second worker", () -> verdicts.size() >= joinedCount);
            }
            job.checkResults();
        }
    }

    private RunningWorker startWorker(PaymentsJob job, int index) {
        AttestConfig config = AttestConfig.of(Map.of(
                "bootstrap.servers", cluster.getBootstrapServers(),
                "application.id", job.getApplicationId(),
                "state.dir", job.getStateDirectory(index).toString(),
                "num.standby.replicas", 0,
                "memory.budget.bytes", MEMORY_BUDGET_BYTES));
        return Attest.start(
                Payments.createApplication(job.getInputTopic(), job.getOutputTopic(), WINDOW),
                config,
                new WorkerListener() {
                    @Override
                    public void onVerdict(int partition, Verdict verdict) {
                        verdicts.add(verdict);
                    }
                });
    }

    /** The number of a store's files varies, so those are also checked by name: each exists, and is open once. */
    private static Resources measureResources(PaymentsJob job) {
        await().untilAsserted(() -> assertThat(listOpenFiles().filter(file -> file.startsWith(directory)))
                .doesNotHaveDuplicates()
                .noneMatch(file -> file.startsWith(job.getStateDirectory(1)))
                .allMatch(Files::exists));
        collectGarbage();
        long bufferBytes = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
        return new Resources(
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() + bufferBytes,
                ManagementFactory.getThreadMXBean().getThreadCount(),
                listOpenFiles().count(),
                listOpenFiles()
                        .filter(file -> IntStream.range(0, job.getPartitionCount())
                                .noneMatch(partition -> file.startsWith(job.getTaskDirectory(0, partition))))
                        .count());
    }

    /** One thread frees a collection's direct buffers later, and before it enqueues the references of the next collection. */
    private static void collectGarbage() {
        for (int round = 0; round < 2; round++) {
            ReferenceQueue<Object> queue = new ReferenceQueue<>();
            WeakReference<Object> reference = new WeakReference<>(new Object(), queue);
            System.gc();
            await().until(() -> reference.equals(queue.poll()));
        }
        System.gc();
    }

    /** Asserts that no task has more open files than its manifest names, or more runs than its merge policies leave. */
    private static void assertTaskFilesAreBounded(PaymentsJob job) {
        List<Path> openFiles = listOpenFiles().toList();
        TaskInspector inspector = new TaskInspector(
                new LocalFileSystem(), job.getStateDirectory(0).resolve(job.getApplicationId()));
        for (int partition = 0; partition < job.getPartitionCount(); partition++) {
            TaskReport.Content content = inspector.inspectTask(partition).content();
            List<StoreContent> stores = content == null ? List.of() : content.stores();
            Path taskDirectory = job.getTaskDirectory(0, partition);
            assertThat(openFiles.stream().filter(file -> file.startsWith(taskDirectory)))
                    .as("open files of task %d, whose manifest has %s", partition, stores)
                    .hasSizeLessThanOrEqualTo(
                            stores.stream().mapToInt(StoreContent::fileCount).sum());
            for (StoreContent store : stores) {
                assertThat((long) store.fileCount())
                        .as("runs of task %d in %s", partition, store)
                        .isLessThanOrEqualTo(computeMaxRunCount(store));
            }
        }
    }

    /** Returns the run count above which a merge of {@code store} is due, whatever the sizes of its runs. */
    private static long computeMaxRunCount(StoreContent store) {
        return switch (store.definition().kind()) {
            case WINDOWED_SET -> MERGE_FAN_IN - 1 + store.entryCount() / SMALL_RUN_ENTRY_COUNT;
            case KEY_VALUE -> 4L * MERGE_FAN_IN;
        };
    }

    private static Stream<Path> listOpenFiles() {
        return Arrays.stream(new File("/proc/self/fd").listFiles()).flatMap(descriptor -> {
            try {
                return Stream.of(Files.readSymbolicLink(descriptor.toPath()));
            } catch (IOException closedMeanwhile) {
                return Stream.empty();
            }
        });
    }
}
