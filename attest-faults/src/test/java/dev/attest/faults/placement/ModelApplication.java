package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.WorkerId;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.membership.LeaderHeartbeat;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPeerNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;

/** {@link ModelWorker}s with the default timeouts, and a record of what the control topic says. */
final class ModelApplication {
    static final Topics TOPICS = new Topics("app", List.of(), List.of(), List.of());

    final Scheduler scheduler;
    final SimulatedCluster cluster;
    final int taskCount;
    final double[] rates;
    final Set<Integer> startedPartitions = new HashSet<>();
    final Set<WorkerId> leaderHeartbeatAuthors = new HashSet<>();
    final Placement[] placements;
    ControlRecord.LeaderHeartbeatRecord lastLeaderHeartbeat;
    int ownerChangeCount;
    int placementCount;
    int probeCount;
    int fenceCount;

    /** The peer networks of all processes, if {@link #hasPeerNetwork}, and the statuses of all endpoint records. */
    final List<SimulatedPeerNetwork> networks = new ArrayList<>();

    final List<ControlRecord.Endpoint.Status> endpointStatuses = new ArrayList<>();
    /** The changelog's leaders, while they are not the preferred ones. */
    int[] actualLeaders;

    int brokerCount = 3;

    /** Whether each copy's stall begins or ends every 200 ms, as in an overload. */
    boolean hasChangingStalls;

    boolean hasPeerNetwork;
    int heartbeatCount;

    /** Counts the copies that were started on a disk without one, and those of them that an owner had to finish. */
    int restoreCount;

    int ownerRebuildCount;

    /** Counts the workers that exited with tasks. */
    int handoverTimeoutCount;

    /** The time that an owner needs from its claim to running, and the size of each copy. */
    long acquisitionMs;

    long copyBytes;

    /** The setting of the workers that start from now on. */
    long heartbeatIntervalMs = 200;

    /** Whether input accumulates while a task does not run. */
    boolean hasBacklogs;

    /** The time up to which each task has processed its input. */
    final double[] inputTimesMs;

    private final Map<WorkerId, ModelWorker> workers = new LinkedHashMap<>();
    private final int standbyCount;
    private List<WorkerId> succession = List.of();

    ModelApplication(long seed, int taskCount, int standbyCount) {
        this.taskCount = taskCount;
        this.standbyCount = standbyCount;
        rates = new double[taskCount];
        inputTimesMs = new double[taskCount];
        placements = new Placement[taskCount];
        scheduler = new Scheduler(seed);
        cluster = new SimulatedCluster(scheduler);
        cluster.createTopics(TOPICS, taskCount, 1 << 20);
        raiseFeatureLevel(FeatureLevel.LATEST);
        cluster.setListener((sessionId, records) -> records.forEach(record -> {
            if (record.topic().equals(TOPICS.getControl().topic()) && record.value() != null) {
                observeRecord(ControlCodec.decodeValue(record.value()));
            } else if (record.topic().equals(TOPICS.getHeartbeat().topic())) {
                heartbeatCount++;
            }
        }));
    }

    /** Starts {@code workerCount} workers within half a second, and runs until the placement has settled. */
    static ModelApplication start(long seed, int taskCount, int workerCount, int standbyCount) {
        return start(new ModelApplication(seed, taskCount, standbyCount), workerCount);
    }

    /** Like {@link #start}, with the peer network, and until the workers have their configured timeout. */
    static ModelApplication startWithPeers(long seed, int taskCount, int workerCount, int standbyCount) {
        ModelApplication application = new ModelApplication(seed, taskCount, standbyCount);
        application.hasPeerNetwork = true;
        start(application, workerCount).scheduler.runFor(45_000);
        application.resetCounters();
        return application;
    }

    static ModelApplication start(ModelApplication application, int workerCount) {
        for (int i = 0; i < workerCount; i++) {
            application.scheduler.schedule(application.scheduler.getRandom().nextInt(500), application::startWorker);
        }
        application.waitUntilRunning();
        application.scheduler.runFor(20_000 + application.scheduler.getRandom().nextInt(1_000));
        assertThat(application.ownerChangeCount).as("each task is placed once").isEqualTo(application.taskCount);
        application.resetCounters();
        return application;
    }

    void raiseFeatureLevel(FeatureLevel level) {
        ControlRecord record = new ControlRecord.Level(level);
        cluster.append(new ProducerRecord<>(
                TOPICS.getControl().topic(), 0, ControlCodec.encodeKey(record), ControlCodec.encodeValue(record)));
    }

    private void observeRecord(ControlRecord record) {
        if (record instanceof Placement placement) {
            Placement previous = placements[placement.partition()];
            ownerChangeCount += previous != null && Objects.equals(previous.owner(), placement.owner()) ? 0 : 1;
            placementCount++;

            placements[placement.partition()] = placement;
        } else if (record instanceof ControlRecord.Endpoint endpoint) {
            endpointStatuses.add(endpoint.status());
        } else if (record instanceof ControlRecord.LeaderHeartbeatRecord leaderHeartbeat) {
            lastLeaderHeartbeat = leaderHeartbeat;
            succession = LeaderHeartbeat.decode(leaderHeartbeat).succession();
            leaderHeartbeatAuthors.add(succession.get(0));
        }
    }

    void resetCounters() {
        ownerChangeCount = 0;
        placementCount = 0;
        probeCount = 0;
        fenceCount = 0;
        leaderHeartbeatAuthors.clear();
        endpointStatuses.clear();
        heartbeatCount = 0;
        restoreCount = 0;
        ownerRebuildCount = 0;
    }

    UUID createId() {
        return new UUID(scheduler.getRandom().nextLong(), scheduler.getRandom().nextLong());
    }

    ModelWorker startWorker() {
        return startWorkerInZone("");
    }

    ModelWorker startWorkerInZone(String zone) {
        return startProcess(createId(), new TreeMap<>(), zone);
    }

    /** Starts a process with the directory ID and the disk contents of {@code worker}. */
    ModelWorker startSuccessor(ModelWorker worker) {
        return startProcess(worker.id.directoryId(), new TreeMap<>(worker.disk), worker.settings.zone());
    }

    private ModelWorker startProcess(UUID directoryId, SortedMap<Integer, Long> disk, String zone) {
        WorkerSettings settings = new WorkerSettings(
                "app",
                "",
                zone,
                1,
                standbyCount,
                100,
                1 << 20,
                heartbeatIntervalMs,
                300,
                10_000,
                0,
                30_000,
                FeatureLevel.LATEST);
        ModelWorker worker = new ModelWorker(this, new WorkerId(directoryId, createId()), disk, settings);
        workers.put(worker.id, worker);
        return worker;
    }

    List<ModelWorker> listLiveWorkers() {
        return workers.values().stream().filter(ModelWorker::isAlive).toList();
    }

    /** Returns the coordinator, then the backup coordinators. */
    List<ModelWorker> listSuccession() {
        return succession.stream().map(workers::get).toList();
    }

    ModelWorker findOrdinaryWorker() {
        return listLiveWorkers().stream()
                .filter(worker -> !succession.contains(worker.id))
                .findFirst()
                .orElseThrow();
    }

    List<Integer> listTasks(ModelWorker worker) {
        return IntStream.range(0, taskCount)
                .filter(partition -> getOwner(partition) == worker)
                .boxed()
                .toList();
    }

    ModelWorker getOwner(int partition) {
        return placements[partition] == null ? null : workers.get(placements[partition].owner());
    }

    boolean isRunning() {
        return IntStream.range(0, taskCount)
                .allMatch(partition ->
                        getOwner(partition) != null && getOwner(partition).isRunning(partition));
    }

    long getMaxTaskCount() {
        return Collections.max(Arrays.stream(placements)
                .collect(Collectors.groupingBy(Placement::owner, Collectors.counting()))
                .values());
    }

    boolean hasAllStandbys() {
        return Arrays.stream(placements)
                .allMatch(placement -> placement.standbys().size() == standbyCount
                        && placement.standbys().stream()
                                .allMatch(standby -> workers.get(standby).isStandby(placement.partition())));
    }

    /** Returns the virtual milliseconds until every task runs on its owner. */
    long waitUntilRunning() {
        return waitUntil(this::isRunning);
    }

    /** Returns the virtual milliseconds until the tasks of {@code victim} run on other workers. */
    long waitUntilReplaced(ModelWorker victim) {
        List<Integer> partitions = listTasks(victim);
        assertThat(partitions).isNotEmpty();
        return waitUntil(() -> partitions.stream()
                .allMatch(partition -> listLiveWorkers().stream()
                        .anyMatch(worker -> worker != victim && worker.isRunning(partition))));
    }

    long waitUntil(BooleanSupplier condition) {
        long startMs = scheduler.getMonotonicMs();
        while (!condition.getAsBoolean()) {
            assertThat(scheduler.getMonotonicMs() - startMs)
                    .as("virtual time spent waiting")
                    .isLessThan(120_000);
            scheduler.runFor(10);
        }
        return scheduler.getMonotonicMs() - startMs;
    }

    LogDescription replaceLeaders(LogDescription preferred) {
        SortedMap<String, LogDescription.Topic> topics = new TreeMap<>(preferred.topics());
        topics.computeIfPresent(
                TOPICS.getChangelog(),
                (name, topic) -> actualLeaders == null
                        ? topic
                        : new LogDescription.Topic(
                                topic.id(),
                                Arrays.stream(actualLeaders).boxed().toList(),
                                topic.replicas(),
                                topic.maxRecordBytes(),
                                false,
                                Long.MAX_VALUE));
        return new LogDescription(preferred.clusterId(), topics);
    }

    int getLeader(int partition) {
        return cluster.describeTopics(List.of(TOPICS.getChangelog()))
                .topics()
                .get(TOPICS.getChangelog())
                .leaders()
                .get(partition);
    }
}
