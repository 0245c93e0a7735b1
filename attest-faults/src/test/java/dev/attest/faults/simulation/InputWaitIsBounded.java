package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.History;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/** Each input record is committed within a limit of becoming readable. It reads only the log, and no worker's report. */
final class InputWaitIsBounded {
    private static final long CHECK_INTERVAL_MS = 50;

    private final Environment environment;
    private final History history;

    /** For each task, when each of its uncommitted offsets was first readable. */
    private final List<TreeMap<Long, Long>> readableTimesMs = new ArrayList<>();

    private long limitMs = Long.MAX_VALUE;
    private final long[] longestWaitsMs;

    InputWaitIsBounded(Environment environment, History history) {
        this.environment = environment;
        this.history = history;
        longestWaitsMs = new long[environment.scenario().taskCount()];
        for (int task = 0; task < environment.scenario().taskCount(); task++) {
            readableTimesMs.add(new TreeMap<>());
        }
        checkWaits();
    }

    /** Also restarts {@link #getLongestWaitMs()}. */
    void setLimitMs(long newLimitMs) {
        limitMs = newLimitMs;
        Arrays.fill(longestWaitsMs, 0);
    }

    long getLongestWaitMs() {
        return Arrays.stream(longestWaitsMs).max().orElseThrow();
    }

    long getLongestWaitMs(int task) {
        return longestWaitsMs[task];
    }

    private void checkWaits() {
        long nowMs = environment.scheduler().getMonotonicMs();
        String topic = environment.listExternalInputs().get(0);
        for (int task = 0; task < readableTimesMs.size(); task++) {
            TreeMap<Long, Long> timesMs = readableTimesMs.get(task);
            long firstOffset = history.getFirstUnprocessed(topic, task);
            timesMs.headMap(firstOffset).clear();
            environment
                    .getPartition(topic, task)
                    .readCommitted(timesMs.isEmpty() ? firstOffset : timesMs.lastKey() + 1)
                    .forEach(record -> timesMs.put(record.offset(), nowMs));
            long waitMs = timesMs.isEmpty() ? 0 : nowMs - timesMs.firstEntry().getValue();
            longestWaitsMs[task] = Math.max(longestWaitsMs[task], waitMs);
            if (waitMs > limitMs) {
                environment
                        .recorder()
                        .recordViolation(
                                getClass().getSimpleName(),
                                "offset " + timesMs.firstKey() + " of task " + task + " has waited for " + waitMs
                                        + " ms; the limit is " + limitMs + " ms",
                                null);
            }
        }
        environment.scheduler().schedule(CHECK_INTERVAL_MS, this::checkWaits);
    }
}
