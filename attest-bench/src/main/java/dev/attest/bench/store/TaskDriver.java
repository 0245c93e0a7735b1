package dev.attest.bench.store;

import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.CopyRole;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.WriteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Deduplicates one task's events as the runtime does: a batch is processed while the previous commit is in flight. */
final class TaskDriver {
    private static final String TOPIC = "events";
    private static final int MAX_PART_BYTES = 1 << 20;
    private static final int PREFETCH_SIZE = 500;
    private static final UUID ID = new UUID(1, 1);
    private static final StoreDefinition SEEN =
            new StoreDefinition("seen", StoreDefinition.Kind.WINDOWED_SET, IdWorkload.WINDOW_SECONDS);

    private final IdWorkload workload;
    private final int task;
    private final TaskStore store;
    private final WriteBuffer buffer;
    private @Nullable CommitRecord inFlight;
    private long nextIndex;

    TaskDriver(StateDirectory directory, IdWorkload workload, int task) {
        this.workload = workload;
        this.task = task;
        store = openStore(directory, task);
        CommitPoint last = store.getLastCommit();
        nextIndex = last == null
                ? 0
                : Objects.requireNonNull(last.header().progress().positions().get(TOPIC))
                        .offset();
        store.setRole(CopyRole.OWNER);
        buffer = store.openWriteBuffer(List.of(SEEN));
    }

    static TaskStore openStore(StateDirectory directory, int task) {
        return directory.openTask(new TaskIdentity("benchmark", ID, task));
    }

    /** Runs maintenance, and waits while the store refuses more data. */
    static void runMaintenance(TaskStore store) {
        store.runMaintenance(System.currentTimeMillis());
        while (store.isBackpressured()) {
            LockSupport.parkNanos(1_000_000);
            store.runMaintenance(System.currentTimeMillis());
        }
    }

    TaskStore getStore() {
        return store;
    }

    long getNextIndex() {
        return nextIndex;
    }

    /** Processes and seals {@code eventCount} events, and returns the changelog records of their commit. */
    List<byte[]> processCommit(int eventCount) {
        for (int remaining = eventCount; remaining > 0; remaining -= PREFETCH_SIZE) {
            processBatch(Math.min(remaining, PREFETCH_SIZE));
        }
        applyInFlightCommit();
        InputProgress progress = new InputProgress(
                new TreeMap<>(Map.of(TOPIC, new InputPosition(nextIndex, 0))),
                1000 * workload.getStreamTimeSeconds(nextIndex - 1));
        inFlight = buffer.seal(ID, 0, progress);
        return inFlight.encodeParts(MAX_PART_BYTES);
    }

    void applyInFlightCommit() {
        if (inFlight != null) {
            store.apply(new CommittedRecord(inFlight, inFlight.getHeader().sequence()));
            inFlight = null;
        }
    }

    private void processBatch(int size) {
        WindowedSetBuffer seen = buffer.getWindowedSet(SEEN.name());
        byte[][] keys = new byte[size][];
        byte[][] ids = new byte[size][];
        boolean[] expected = new boolean[size];
        generateBatch(keys, ids, expected);
        for (int event = 0; event < size; event++) {
            seen.prefetch(keys[event], ids[event]);
        }
        long streamTimeSeconds = workload.getStreamTimeSeconds(nextIndex + size - 1);
        for (int event = 0; event < size; event++) {
            if (seen.contains(keys[event], ids[event], streamTimeSeconds) != expected[event]) {
                throw new IllegalStateException("event %d of task %d: expected contains=%b"
                        .formatted(nextIndex + event, task, expected[event]));
            }
            if (!expected[event]) {
                seen.add(keys[event], ids[event], streamTimeSeconds);
            }
        }
        nextIndex += size;
    }

    private void generateBatch(byte[][] keys, byte[][] ids, boolean[] isDuplicate) {
        for (int event = 0; event < keys.length; event++) {
            long original = workload.findOriginal(task, nextIndex + event);
            keys[event] = workload.createKey(task, original);
            ids[event] = workload.createId(task, original);
            isDuplicate[event] = original != nextIndex + event;
        }
    }
}
