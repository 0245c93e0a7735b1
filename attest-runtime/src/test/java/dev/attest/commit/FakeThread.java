package dev.attest.commit;

import dev.attest.log.CoordinatorMap;
import dev.attest.log.Log;
import dev.attest.log.SessionIds;
import dev.attest.runtime.Clock;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FeatureLevel;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** A thread with one task that has continuous input. It steps only when it was scheduled or woken, at most once per ms. */
final class FakeThread extends FakeHost implements Participant, CommitListener {
    static final long INTERVAL_MS = 100;
    private static final long PERIODIC_FETCH_INTERVAL_MS = 25;

    record Seal(long periodMs, long inputAgeMs, int fetchCount, boolean usedPeriodicFetches) {}

    final List<FakeWriter> writers = new ArrayList<>();
    final Map<CommitPhase, Long> phasesMs = new EnumMap<>(CommitPhase.class);
    final Map<UUID, Set<Integer>> leaderIdsBySession = new HashMap<>();
    final CommitCycle cycle;
    CoordinatorMap coordinators;
    long produceMs;
    FakeWriter lastWriter;
    long replicationMs = 2;
    long fetchLatencyMs = 2;
    long processingMs;
    boolean isPreparationBlocked;
    boolean isAcquiring;
    long busyUntilMs;
    private final List<Seal> seals = new ArrayList<>();
    private long responseMs;
    private long sealMs;
    private int fetchCount;
    private boolean usedPeriodicFetches;

    FakeThread() {
        Log log = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (proxy, openWriters, arguments) -> SessionIds.listProducerIds((UUID) arguments[0]).stream()
                        .map(id -> CompletableFuture.completedFuture(addWriter()))
                        .toList());
        cycle = new CommitCycle(
                new SessionManager(
                        log,
                        this,
                        new CoordinatorBalancer(
                                () -> leaderIdsBySession,
                                sessionId -> List.of(),
                                UUID::toString,
                                new SplittableRandom(1))),
                this,
                new WorkerSettings(
                        "app", "", "", 1, 0, INTERVAL_MS, 1 << 20, 200, 1_000, 10_000, 0, 30_000, FeatureLevel.LATEST),
                this,
                Clock.SYSTEM,
                this);
    }

    private FakeWriter addWriter() {
        FakeWriter writer = new FakeWriter(this);
        writers.add(writer);
        return writer;
    }

    List<Seal> runSteps(long durationMs) {
        seals.clear();
        wake();
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            writers.forEach(FakeWriter::completeRequests);
            boolean hasInput =
                    !isAcquiring && cycle.getReadySession() != null && (receiveInput() || nowMs < busyUntilMs);
            if (hasInput || nowMs >= nextStepMs) {
                nextStepMs = Long.MAX_VALUE;
                cycle.startStep();
                if (hasInput) {
                    responseMs = nowMs;
                    nowMs += processingMs;
                    cycle.recordProcessing();
                    cycle.enlist(this, 1);
                    scheduleStep(0);
                }
                cycle.finishStep();
                if (cycle.poll()) {
                    scheduleStep(0);
                }
            }
        }
        return List.copyOf(seals);
    }

    Seal runUntilSeal() {
        for (long endMs = nowMs + 10_000; nowMs < endMs; ) {
            if (!runSteps(1).isEmpty()) {
                return seals.get(0);
            }
        }
        throw new AssertionError("no seal within 10 s");
    }

    private boolean receiveInput() {
        if (nowMs >= fetchAtMs + fetchLatencyMs && fetch.complete(null)) {
            fetchCount++;
            return true;
        }
        boolean isDue = fetch.isDone() && nowMs >= responseMs + PERIODIC_FETCH_INTERVAL_MS;
        usedPeriodicFetches |= isDue;
        return isDue;
    }

    @Override
    public Share seal() {
        seals.add(new Seal(nowMs - sealMs, nowMs - responseMs, fetchCount, usedPeriodicFetches));
        sealMs = nowMs;
        fetchCount = 0;
        usedPeriodicFetches = false;
        return new Share(List.of(), null, List.of());
    }

    @Override
    public void onCommitted(CommittedRecord record) {}

    @Override
    public void onCommitPhase(CommitPhase phase, long durationMs) {
        phasesMs.put(phase, durationMs);
    }
}
