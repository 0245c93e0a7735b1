package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Partitioner;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreDefinition;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** The steps of a failover between simulated {@link Region}s, with the settings that a seed selects. */
final class FailoverRun {
    static final long SNAPSHOT_INTERVAL_MS = 4_000;

    /** The workers' clocks are wrong by up to years. */
    static final long RETENTION_MS = Duration.ofDays(36_500).toMillis();

    /** Longer than any delay of a marker. */
    private static final long MIRROR_INTERVAL_MS = 500;

    private static final long TIMEOUT_MS = 120_000;

    final Scheduler scheduler;
    final Recorder recorder;
    final SimulatedBucket bucket = new SimulatedBucket();
    final PaymentLedger ledger;
    private final PaymentsWorkload workload;
    private final Environment template;

    /** The region with the results so far. */
    Region source;

    Region target;
    SimulatedMirror mirror;

    FailoverRun(long seed, int minTaskCount, int maxTaskCount) {
        this(seed, minTaskCount, maxTaskCount, cluster -> {});
    }

    /** {@code topicChange} applies to the first cluster before its workers start. */
    FailoverRun(long seed, int minTaskCount, int maxTaskCount, Consumer<SimulatedCluster> topicChange) {
        scheduler = new Scheduler(seed);
        recorder = new Recorder(scheduler, new Coverage(), null);
        Scenario scenario = drawScenario(scheduler, scheduler.getRandom().nextInt(minTaskCount, maxTaskCount + 1));
        workload = new PaymentsWorkload(scheduler, scenario.taskCount()).enableResultFormat();
        template = new Environment(scheduler, scenario, new SimulatedCluster(scheduler), workload, recorder, bucket);
        ledger = new PaymentLedger(scheduler, scheduler::getEpochMs, getWindowSeconds());
        bucket.setSettings(process -> new SnapshotSettings(Region.STORE, false, SNAPSHOT_INTERVAL_MS, RETENTION_MS));
        source = new Region(template, workload);
        topicChange.accept(source.getCluster());
        waitForSnapshots();
    }

    /** Returns the template for the {@link Region}s of another job, with one task. */
    static Environment createTemplate(long seed) {
        Scheduler scheduler = new Scheduler(seed);
        return new Environment(
                scheduler,
                drawScenario(scheduler, 1),
                new SimulatedCluster(scheduler),
                new PaymentsWorkload(scheduler, 1),
                new Recorder(scheduler, new Coverage(), null),
                new SimulatedBucket());
    }

    /** Returns a template like that of {@link #createTemplate}, with its bucket, whose workers support at most {@code level}. */
    static Environment limitFeatureLevel(Environment template, FeatureLevel level) {
        return new Environment(
                template.scheduler(),
                Scenario.drawForRegions(template.scheduler(), 1, 2, 300, level),
                template.cluster(),
                template.workload(),
                template.recorder(),
                template.bucket());
    }

    private static Scenario drawScenario(Scheduler scheduler, int taskCount) {
        return Scenario.drawForRegions(scheduler, taskCount, 2, 300, FeatureLevel.LATEST);
    }

    /** Waits until each task of the source has confirmed a further snapshot. */
    void waitForSnapshots() {
        waitForSnapshots(TIMEOUT_MS);
    }

    void waitForSnapshots(long timeoutMs) {
        Set<String> earlierKeys = Set.copyOf(bucket.objects.keySet());
        String prefix = source.getChangelogId() + "/";
        runUntil(
                () -> IntStream.range(0, source.getTaskCount())
                        .allMatch(task -> bucket.objects.keySet().stream()
                                .anyMatch(key -> key.contains(prefix + task + "/")
                                        && key.endsWith(".confirmed")
                                        && !earlierKeys.contains(key))),
                source,
                timeoutMs);
    }

    /** Starts another environment with this application ID and store. Call it before {@link #startTarget}. */
    Region startEnvironment() {
        Region own = source;
        Region other = new Region(template, workload);
        source = other;
        waitForSnapshots();
        source = own;
        return other;
    }

    /** Starts the workers of a new region, which wait. */
    long getWindowSeconds() {
        return workload.getProgram().getStores().stream()
                .mapToLong(StoreDefinition::windowSeconds)
                .max()
                .orElseThrow();
    }

    void startTarget() {
        startTarget(PaymentsWorkload::awaitCutover);
    }

    /** {@code jobChange} also applies to the source's workers once they restart. */
    void startTarget(Consumer<PaymentsWorkload> jobChange) {
        jobChange.accept(workload);
        target = new Region(template, workload);
        source.listMirroredPartitions().stream()
                .filter(partition -> partition.partition() >= source.getTaskCount())
                .forEach(partition -> target.getCluster().addPartition(partition.topic()));
        mirror = new SimulatedMirror(source.getCluster(), target.getCluster());
    }

    /** Sends payments, some in transactions that commit or abort, and then lets the mirror's interval pass. */
    void sendPayments(Region region, long count) {
        if (scheduler.drawChance(0.7)) {
            Stream.generate(ledger::createPayment).limit(count).forEach(region.getCluster()::append);
        } else if (count > 0) {
            SimulatedTransaction aborted = region.getCluster().beginTransaction();
            SimulatedTransaction committed = region.getCluster().beginTransaction();
            aborted.append(ledger.createPayment());
            Stream.generate(ledger::createPayment).limit(count).forEach(committed::append);
            aborted.abort();
            committed.commit();
        }
        runFor(MIRROR_INTERVAL_MS);
    }

    /** Copies up to {@code maxCount} further records of each partition of {@code topic}. */
    void mirrorTopic(String topic, long maxCount) {
        source.listMirroredPartitions().stream()
                .filter(partition -> partition.topic().equals(topic))
                .forEach(partition -> mirror.copyRecords(partition, maxCount));
        runFor(MIRROR_INTERVAL_MS);
    }

    void mirrorAll() {
        mirrorTopic(Region.INPUT, Long.MAX_VALUE);
        mirrorTopic(Region.OUTPUT, Long.MAX_VALUE);
    }

    /** Advances each partition's mirror by a lag of its own. */
    private void mirrorRandomly(int maxCount) {
        for (TopicPartition partition : source.listMirroredPartitions()) {
            if (scheduler.drawChance(0.1)) {
                mirror.abortCopy(partition);
                mirror.replaceProducer(partition);
            } else {
                mirror.copyRecords(partition, scheduler.drawLogUniform(maxCount));
            }
        }
    }

    void stopSource() {
        source.stopWorkers();
        runFor(MIRROR_INTERVAL_MS);
        target.markMirroredResults();
    }

    /** Lets the target process further payments, checks all of its results, and makes it the source. */
    void checkTarget() {
        sendPayments(target, 30);
        runUntil(target::hasAllResults, target);
        runFor(2_000);
        target.checkResults(ledger);
        source = target;
    }

    /** Fails over under load, while workers and the command crash, disks are lost, leaders change, and the store fails. */
    void failOverWithFaults() {
        startTarget();
        // An earlier snapshot must fit, however far the mirror lags afterwards.
        mirrorAll();
        bucket.setInterceptor((process, operation, key, call) -> {
            if (process != null && scheduler.drawChance(0.02)) {
                throw new IOException("the store throttles");
            }
            call.apply();
        });
        int maxCount = scheduler.drawElement(List.of(20, 200, 2_000));
        int burstSize = scheduler.drawElement(List.of(5, 40, 600));
        for (long round = scheduler.getRandom().nextInt(4, 30); round > 0; round--) {
            injectFault(scheduler.drawChance(0.5) ? source : target);
            mirrorRandomly(maxCount);
            sendPayments(source, scheduler.drawLogUniform(burstSize));
        }
        // The producers switch while the mirror still runs.
        int sourceCount = ledger.getPaymentCount();
        Set<Integer> switchedPartitions = new HashSet<>();
        for (long round = scheduler.getRandom().nextInt(5); round > 0; round--) {
            sendCoincidentPayments(sourceCount, switchedPartitions);
            mirrorRandomly(maxCount);
            sendPayments(target, scheduler.drawLogUniform(20));
        }
        target.isMirrorFirst = switchedPartitions.isEmpty() && ledger.getPaymentCount() == sourceCount;
        stopSource();
        for (long round = scheduler.getRandom().nextInt(12); round > 0; round--) {
            scheduler.schedule(scheduler.getRandom().nextLong(15_000), () -> injectFault(target));
        }
        for (int attempt = 0;
                !restoreAfterProducerChange(attempt < 4 ? drawCrashPauseCount() : Long.MAX_VALUE);
                attempt++) {
            sendPayments(target, scheduler.drawLogUniform(10));
        }
        checkTarget();
        bucket.setInterceptor(SimulatedBucket.Interceptor.NONE);
    }

    /** Accepts only the plan that doubts the mirror's producer IDs. Returns false if the command has crashed. */
    boolean restoreAfterProducerChange(long crashPauseCount) {
        Set<String> acceptedHashes = new HashSet<>();
        while (true) {
            try {
                return target.runRestore(/* isSourceStopped= */ true, acceptedHashes, crashPauseCount);
            } catch (AcceptanceRequiredException e) {
                assertThat(e.getPlan().losses())
                        .allMatch(loss -> loss.toString().contains("nothing proves that each producer ID"));
                assertThat(acceptedHashes.add(e.getPlan().computeHash())).isTrue();
            }
        }
    }

    /** Nothing tells a producer whose first record equals an unmirrored one from the mirror, so a new payment comes first. */
    private void sendCoincidentPayments(int sourceCount, Set<Integer> switchedPartitions) {
        for (int count = 0; count < 6 && sourceCount > 0; count++) {
            ProducerRecord<byte[], byte[]> payment = ledger.createPayment();
            switchedPartitions.add(selectPartition(payment));
            target.getCluster().append(payment);
            payment = ledger.createCoincidentPayment(sourceCount - 1 - (int) scheduler.drawLogUniform(sourceCount - 1));
            if (switchedPartitions.contains(selectPartition(payment))) {
                target.getCluster().append(payment);
            }
        }
    }

    private int selectPartition(ProducerRecord<byte[], byte[]> payment) {
        return Partitioner.MURMUR2.selectPartition(payment.key(), source.getTaskCount());
    }

    private long drawCrashPauseCount() {
        return scheduler.getRandom().nextLong(150L * source.getTaskCount());
    }

    private void injectFault(Region region) {
        List<Machine> machines = region.fleet.listEnabled();
        if (machines.isEmpty()) {
            return;
        }
        Machine machine = scheduler.drawElement(machines);
        WorkerProcess process = machine.getProcess();
        switch (scheduler.getRandom().nextInt(10)) {
            case 0, 1 -> machine.crash(scheduler.drawChance(0.5));
            case 2 -> machine.replaceDisk(StateDisk.createEmpty(region.environment.drawSeed()));
            case 3, 4 -> {
                if (process != null) {
                    process.getFileSystem().crashAfter(scheduler.drawLogUniform(100));
                }
            }
            case 5 ->
                scheduler.drawElement(region.getCluster().listPartitions()).electLeader();
            default -> {}
        }
    }

    void waitForRunningTasks(Region region) {
        runUntil(
                () -> IntStream.range(0, region.getTaskCount())
                        .allMatch(task -> region.fleet.countCopies(task, PhaseName.RUNNING) > 0),
                region);
    }

    void runUntil(BooleanSupplier condition, Region region) {
        runUntil(condition, region, TIMEOUT_MS);
    }

    private void runUntil(BooleanSupplier condition, Region region, long timeoutMs) {
        for (int round = 0; round < timeoutMs / 200 && !condition.getAsBoolean(); round++) {
            runFor(200);
        }
        assertThat(condition.getAsBoolean()).as(region.fleet.describeWorkers()).isTrue();
    }

    void runFor(long durationMs) {
        scheduler.runFor(durationMs);
        recorder.throwIfViolated();
    }
}
