package dev.attest.faults.eventtime;

import dev.attest.api.CommittedState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Checks what a query reads of one task against the task's results so far. Methods throw {@link AssertionError}. */
public final class StateOracle {
    private record Entry(Store store, String key) {}

    private final RandomJob job;
    private final Map<Entry, CallResult> lastWrites = new LinkedHashMap<>();

    /** By operator, the highest time that a call has had or a query has implied. */
    private final Map<Integer, Long> timesMs = new HashMap<>();

    private long lateRecordCount;

    public StateOracle(RandomJob job) {
        this.job = job;
    }

    public void addResult(String value) {
        CallResult result = CallResult.parse(value);
        lateRecordCount += result.isLateRecord() ? 1 : 0;
        if (hasOperatorTime(result) && raiseTime(result, result.streamTimeMs()) > result.streamTimeMs()) {
            throw new AssertionError(result + " has a lower time than an earlier call or query of its operator");
        }
        for (Store store : job.getGraph().getCaller(result.caller()).stores()) {
            if (store.kind() == Store.Kind.KEY_VALUE && !result.storeKey().isEmpty()) {
                lastWrites.put(new Entry(store, result.storeKey()), result);
            }
        }
    }

    public void checkState(CommittedState state) {
        if (state.getLateRecordCount() != lateRecordCount) {
            throw new AssertionError(
                    "the late record count is " + state.getLateRecordCount() + "; expected " + lateRecordCount);
        }
        lastWrites.forEach((entry, write) -> {
            String value = state.getKeyValueStore(TaskCallContext.defineValues(entry.store()))
                    .get(entry.key());
            boolean canExpire = entry.store().durationMs() > 0;
            long expiryMs = write.writeTimeMs() + entry.store().durationMs() + 1;
            boolean hasExpired =
                    canExpire && hasOperatorTime(write) && raiseTime(write, value == null ? expiryMs : 0) >= expiryMs;
            if (value == null ? !canExpire : hasExpired || Integer.parseInt(value) != write.digest()) {
                throw new AssertionError("a query reads " + value + " in " + entry + ", whose last write is " + write);
            }
        });
    }

    private boolean hasOperatorTime(CallResult result) {
        return !job.getGraph().isTimedByEmission(job.getGraph().getCaller(result.caller()));
    }

    private long raiseTime(CallResult result, long timeMs) {
        return timesMs.merge(job.getGraph().getOperator(result.caller()), timeMs, Math::max);
    }
}
