package dev.attest.execution;

import dev.attest.api.Counter;
import dev.attest.api.CounterSpec;
import java.util.HashMap;
import java.util.Map;

/** The increments of an execution's counters since its last commit. */
final class StagedCounters {
    private final RecordTransaction transaction;
    private final Map<CounterSpec, StagedCounter> counters = new HashMap<>();

    StagedCounters(RecordTransaction transaction) {
        this.transaction = transaction;
    }

    Counter getCounter(CounterSpec spec) {
        return counters.computeIfAbsent(spec, absent -> new StagedCounter());
    }

    /** Returns the increases that are not zero, and resets them. */
    Map<CounterSpec, Long> drainIncreases() {
        Map<CounterSpec, Long> increases = new HashMap<>();
        counters.forEach((spec, counter) -> {
            if (counter.stagedCount > 0) {
                increases.put(spec, counter.stagedCount);
                counter.stagedCount = 0;
            }
        });
        return increases;
    }

    private final class StagedCounter extends RecordTransaction.Participant implements Counter {
        private long pendingCount;
        private long stagedCount;

        @Override
        public void increment() {
            transaction.getAccess().checkAccess();
            if (pendingCount == 0) {
                transaction.enlist(this);
            }
            pendingCount++;
        }

        @Override
        void applyWrites() {
            stagedCount += pendingCount;
            pendingCount = 0;
        }

        @Override
        void discardWrites() {
            pendingCount = 0;
        }
    }
}
