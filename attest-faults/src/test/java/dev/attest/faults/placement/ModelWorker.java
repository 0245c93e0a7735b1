package dev.attest.faults.placement;

import dev.attest.control.ControlNotifier;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord.Claim;
import dev.attest.control.ControlWriter;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import dev.attest.log.BrokerLatencies;
import dev.attest.log.BrokerStatus;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.membership.MembershipContext;
import dev.attest.membership.PeerAgent;
import dev.attest.membership.WorkerReport;
import dev.attest.placement.PlacementActor;
import dev.attest.protocol.Fencer;
import dev.attest.protocol.OwnershipContext;
import dev.attest.runtime.Loop;
import dev.attest.runtime.Stall;
import dev.attest.runtime.WorkerSettings;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedLog;
import dev.attest.testkit.simulation.SimulatedPeerNetwork;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * The production {@link PlacementActor} and {@link ControlReader} on a simulated log, with tasks that only follow the
 * claim protocol and hold no state. This makes 1,000 workers cheap, and restore times a parameter.
 */
final class ModelWorker extends Loop {
    static final long REBUILD_MS = 3_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long REPLAY_MS = 100;
    private static final long STALL_REPORT_MS = 1_000;
    private static final int MAX_FIRST_FETCH_MS = 3_000;
    private static final int CATCH_UP_SPEED = 3;
    private static final long INITIAL_END_OFFSET = 100_000;
    private static final long OFFSET_INTERVAL_MS = 50;

    private static final class Copy {
        PhaseName phase = PhaseName.CLOSED;
        long readyMs;
        long acquiredMs;
        Claim claim;
        double processedCount;
        long inputLag;
        long firstFetchMs;
    }

    final WorkerId id;
    final SimulatedLog log;
    final SimulatedPeerNetwork peers;
    final WorkerSettings settings;

    /** The changelog offset of each partition with complete state; a restarted worker shares it. */
    final SortedMap<Integer, Long> disk;

    long rebuildMs = REBUILD_MS;
    boolean isLeaving;
    boolean canFence = true;
    long controlAppendDelayMs;

    /** Added to a positive {@link Log#getSilenceMs}, as if it were read this long after the worker's clock. */
    long silenceSkewMs;

    /** When it was cut off from each broker that it cannot reach. */
    final Map<Integer, Long> cutTimesMs = new HashMap<>();

    /** Added to the input lag of each running task. */
    long extraInputLag;

    long stalledSinceMs = Long.MAX_VALUE;

    /** Whether the stall is that of a thread which does not finish its step. */
    boolean isHanging;

    long cpuNanos;
    long maxStepNanos;

    private final ModelApplication application;
    private final Scheduler scheduler;

    final ControlReader control;
    final ControlWriter writer;
    private final ControlNotifier notifier;
    private LogDescription description;
    private final SortedMap<Integer, Copy> copies = new TreeMap<>();
    private PlacementActor placement;
    private PeerAgent peerAgent;
    private long scheduledMs = Long.MAX_VALUE;
    private long lastAdvanceMs;
    private boolean isPaused;
    private boolean isDead;

    ModelWorker(ModelApplication application, WorkerId id, SortedMap<Integer, Long> disk, WorkerSettings settings) {
        super(application.scheduler);
        this.application = application;
        this.id = id;
        this.disk = disk;
        this.settings = settings;
        scheduler = application.scheduler;
        log = application.cluster.connect();
        peers = new SimulatedPeerNetwork(scheduler, application.networks, Runnable::run);
        control = new ControlReader(log, ModelApplication.TOPICS.getControl(), this);
        notifier = new ControlNotifier(createDelayingLog(), ModelApplication.TOPICS, id, control, this);
        writer = notifier.getWriter();
        disk.keySet().forEach(partition -> copies.put(partition, new Copy()));
        setWakeup(() -> scheduleAt(scheduler.getMonotonicMs() + 1));
        wake();
    }

    private void scheduleAt(long timeMs) {
        if (timeMs < scheduledMs) {
            scheduledMs = timeMs;
            scheduler.schedule(timeMs - scheduler.getMonotonicMs(), () -> {
                if (scheduledMs == timeMs) {
                    scheduledMs = Long.MAX_VALUE;
                    if (!isPaused && !isDead) {
                        scheduleAt(timeMs + Math.max(1, step()));
                    }
                }
            });
        }
    }

    void setPaused(boolean paused) {
        isPaused = paused;
        log.getConnection().setPaused(paused);
        peers.setPaused(paused);
        wake();
    }

    void kill() {
        isDead = true;
        log.getConnection().kill();
        peers.kill(/* isPowerLoss= */ false);
    }

    void cutPower() {
        peers.kill(/* isPowerLoss= */ true);
        kill();
    }

    boolean isAlive() {
        return !isDead;
    }

    boolean isRunning(int partition) {
        return !isDead
                && !isPaused
                && copies.containsKey(partition)
                && copies.get(partition).phase == PhaseName.RUNNING;
    }

    boolean isStandby(int partition) {
        return !isDead && copies.containsKey(partition) && copies.get(partition).phase == PhaseName.STANDBY;
    }

    @Override
    protected void runStep() {
        control.poll(partition -> {
            if (control.getTask(partition).isOwner(id)
                    || control.getTask(partition).isStandby(id)) {
                copies.computeIfAbsent(partition, key -> new Copy());
            }
        });
        if (placement == null && !control.isCaughtUp()) {
            return;
        }
        if (placement == null) {
            description = application.cluster.describeTopics(ModelApplication.TOPICS.listAll());
            MembershipContext context = new MembershipContext(
                    new OwnershipContext(id, control, writer, new Fencer(createFencingLog())),
                    settings,
                    ModelApplication.TOPICS,
                    application.taskCount,
                    createProbedLog(),
                    this::createReport,
                    () -> description,
                    scheduler,
                    scheduler.getRandom().split(),
                    this,
                    peers);
            placement = new PlacementActor(context, record -> {});
            peerAgent = new PeerAgent(context, /* needsState= */ false);
        }
        if (application.hasPeerNetwork) {
            peerAgent.poll(placement::listLiveWorkers);
        }
        if (stalledSinceMs == Long.MAX_VALUE) {
            copies.forEach(this::advanceCopy);
        }
        lastAdvanceMs = getNowMs();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        scheduleStep(placement.step());
        notifier.poll(placement.getWorkerCount(), description);
        long stepNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
        cpuNanos += stepNanos;
        maxStepNanos = Math.max(maxStepNanos, stepNanos);
        if (isLeaving && hasReached(placement.pollHandoverDeadlineMs())) {
            application.handoverTimeoutCount++;
            kill();
        } else if (isLeaving
                && copies.entrySet().stream()
                        .noneMatch(copy -> control.getTask(copy.getKey()).claims().stream()
                                        .anyMatch(
                                                claim -> claim.value().worker().equals(id))
                                || control.getTask(copy.getKey()).isOwner(id))) {
            isDead = true;
            var unused = placement.announceExit().thenRun(this::kill);
        }
    }

    private Stall findStall(int partition, Copy copy) {
        if (isHanging && copy.claim != null) {
            return new Stall(Stall.Cause.PROCESSOR_HANGING, "", getNowMs() - stalledSinceMs);
        }
        if (application.hasChangingStalls && getNowMs() / 200 % 2 == 0) {
            return new Stall(Stall.Cause.BACKLOG, "", 1_000);
        }
        Long cutMs =
                copy.claim == null || cutTimesMs.isEmpty() ? null : cutTimesMs.get(application.getLeader(partition));
        return cutMs == null || getNowMs() - cutMs < STALL_REPORT_MS
                ? null
                : new Stall(Stall.Cause.INPUT_UNREACHABLE, "", getNowMs() - cutMs);
    }

    /** Returns a log whose requests wait for a broker that this worker cannot reach. */
    private Log createProbedLog() {
        return (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(), new Class<?>[] {Log.class}, (proxy, method, arguments) -> {
                    return switch (method.getName()) {
                        case "describeTopics" ->
                            ((CompletableFuture<?>) method.invoke(log, arguments))
                                    .thenApply(result -> application.replaceLeaders((LogDescription) result));
                        case "getBrokerStatuses" -> getBrokerStatuses();
                        case "probeBroker" -> probeBroker((Integer) arguments[0]);
                        case "getSilenceMs" -> log.getSilenceMs() == 0 ? 0 : log.getSilenceMs() + silenceSkewMs;
                        default -> method.invoke(log, arguments);
                    };
                });
    }

    /** A worker waits for the leaders of its claims while it is stalled, or cut off from them. */
    private SortedMap<Integer, BrokerStatus> getBrokerStatuses() {
        SortedMap<Integer, BrokerStatus> statuses = new TreeMap<>();
        for (int broker = 0; broker < application.brokerCount; broker++) {
            statuses.put(
                    broker,
                    new BrokerStatus(0, false, false, getNowMs() - cutTimesMs.getOrDefault(broker, getNowMs())));
        }
        copies.forEach((partition, copy) -> {
            int leader = application.getLeader(partition);
            long waitMs = getNowMs() - Math.min(stalledSinceMs, cutTimesMs.getOrDefault(leader, getNowMs()));
            if (copy.claim != null && waitMs >= BrokerLatencies.MIN_WAIT_MS) {
                statuses.put(leader, new BrokerStatus(waitMs, true, false, waitMs));
            }
        });
        return statuses;
    }

    private CompletableFuture<Boolean> probeBroker(int broker) {
        application.probeCount++;
        if (cutTimesMs.containsKey(broker)) {
            return CompletableFuture.failedFuture(new LogException("unreachable", null));
        }
        return log.probeBroker(0).thenApply(unused -> true);
    }

    /** Returns a log whose appends to the control topic start {@link #controlAppendDelayMs} late. */
    private Log createDelayingLog() {
        return (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(), new Class<?>[] {Log.class}, (proxy, method, arguments) -> {
                    TopicPartition partition = ModelApplication.TOPICS.getControl();
                    if (controlAppendDelayMs == 0
                            || !method.getName().equals("append")
                            || !partition.equals(arguments[0])) {
                        return method.invoke(log, arguments);
                    }
                    CompletableFuture<Void> delay = new CompletableFuture<>();
                    scheduler.schedule(controlAppendDelayMs, () -> delay.complete(null));
                    return delay.thenCompose(
                            unused -> log.append(partition, (byte[]) arguments[1], (byte[]) arguments[2]));
                });
    }

    /** Returns a log whose {@code fence} is counted and can hang. */
    private Log createFencingLog() {
        return (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(), new Class<?>[] {Log.class}, (proxy, method, arguments) -> {
                    application.fenceCount++;
                    return canFence ? method.invoke(log, arguments) : new CompletableFuture<Void>();
                });
    }

    private void advanceCopy(int partition, Copy copy) {
        TaskControl task = control.getTask(partition);
        boolean isOwner = task.isOwner(id);
        boolean hasClaim =
                task.claims().stream().anyMatch(claim -> claim.value().equals(copy.claim));
        if (hasClaim
                && copy.phase == PhaseName.RUNNING
                && !cutTimesMs.isEmpty()
                && cutTimesMs.containsKey(application.getLeader(partition))) {
            // It can neither commit nor release.
            return;
        }
        if (copy.claim != null && (!isOwner || (copy.phase == PhaseName.RUNNING && !hasClaim))) {
            var unused = writer.appendTombstone(copy.claim);
            copy.claim = null;
            copy.phase = PhaseName.STANDBY;
        }
        if (!isOwner && !task.isStandby(id)) {
            copy.phase = PhaseName.CLOSED;
            return;
        }
        if (copy.phase == PhaseName.CLOSED) {
            boolean isEmptyLog = !application.startedPartitions.contains(partition);
            copy.readyMs = getNowMs() + (disk.containsKey(partition) || isEmptyLog ? REPLAY_MS : rebuildMs);
        }
        boolean isReady = hasReached(copy.readyMs);
        if (isReady
                && disk.put(partition, getEndOffset()) == null
                && application.startedPartitions.contains(partition)) {
            application.restoreCount++;
            application.ownerRebuildCount += isOwner ? 1 : 0;
        }
        List<Logged<Claim>> others = task.claims().stream()
                .filter(claim -> !claim.value().equals(copy.claim))
                .toList();
        if (isOwner
                && copy.claim == null
                && others.stream()
                        .allMatch(claim -> claim.value().worker().equals(id)
                                || task.placement().value().revokedClaims().contains(claim.offset()))) {
            application.fenceCount += others.size();
            others.forEach(claim -> writer.appendTombstone(claim.value()).isDone());
            copy.claim = new Claim(
                    partition,
                    application.createId(),
                    id.processId(),
                    id,
                    task.placement().offset());
            var unused = writer.append(copy.claim);
            copy.acquiredMs = getNowMs() + application.acquisitionMs;
            boolean isCold = application.hasBacklogs && copy.processedCount == 0;
            copy.firstFetchMs =
                    copy.acquiredMs + (isCold ? scheduler.getRandom().nextInt(MAX_FIRST_FETCH_MS) : 0);
            copy.inputLag = 0;
        }
        if (copy.claim == null) {
            copy.phase = isReady ? PhaseName.STANDBY : PhaseName.RESTORING;
        } else if (isReady && hasClaim && others.isEmpty() && hasReached(copy.acquiredMs)) {
            copy.phase = PhaseName.RUNNING;
            processInput(partition, copy);
            application.startedPartitions.add(partition);
        } else if (copy.phase != PhaseName.RUNNING) {
            copy.phase = PhaseName.ACQUIRING;
        }
    }

    /** The input lag is 0 until the first fetch returns. */
    private void processInput(int partition, Copy copy) {
        if (getNowMs() < copy.firstFetchMs) {
            return;
        }
        double ratePerMs = application.rates[partition] / 1000;
        long elapsedMs = getNowMs() - lastAdvanceMs;
        double backlogMs = application.hasBacklogs ? getNowMs() - application.inputTimesMs[partition] : elapsedMs;
        double processedMs = Math.min(backlogMs, (double) CATCH_UP_SPEED * elapsedMs);
        application.inputTimesMs[partition] = getNowMs() - backlogMs + processedMs;
        copy.processedCount += ratePerMs * processedMs;
        copy.inputLag = (long) (ratePerMs * (backlogMs - processedMs));
    }

    private long getEndOffset() {
        return INITIAL_END_OFFSET + getNowMs() / OFFSET_INTERVAL_MS;
    }

    private WorkerReport createReport() {
        List<CopyReport> reports = new ArrayList<>();
        copies.forEach((partition, copy) -> {
            long lag = getEndOffset() * Math.max(0, copy.readyMs - getNowMs()) / rebuildMs;
            long offset = disk.getOrDefault(partition, copy.phase == PhaseName.CLOSED ? -1 : getEndOffset() - lag);
            Verdict verdict =
                    lag > 0 && !disk.containsKey(partition) && application.startedPartitions.contains(partition)
                            ? new Verdict(Verdict.Kind.REBUILD, "")
                            : null;
            reports.add(CopyReport.createWithoutStall(
                            partition,
                            copy.phase,
                            offset,
                            lag,
                            copy.phase == PhaseName.RUNNING ? copy.inputLag + extraInputLag : 0,
                            verdict,
                            false,
                            (long) copy.processedCount,
                            application.copyBytes)
                    .withStall(findStall(partition, copy)));
        });
        return new WorkerReport(Math.max(0, getNowMs() - stalledSinceMs), isLeaving, reports, null);
    }
}
