package dev.attest.cli.worker;

import dev.attest.api.CounterSpec;
import dev.attest.payments.ResultCounters;
import dev.attest.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Warns, at most once a minute, if most of a worker's recent results are rejections, or a new merchant's key looks wrapped. Thread-safe. */
final class RejectionMonitor {
    private static final long MIN_RESULT_COUNT = 20;
    private static final long MIN_SAMPLE_DURATION_MS = 5_000;
    private static final long WARNING_INTERVAL_MS = 60_000;

    private final Clock clock;
    private final Consumer<String> warnings;
    private final Map<CounterSpec, Long> sample = new HashMap<>();
    private long sampleEndMs = Long.MIN_VALUE;
    private long nextKeyWarningMs = Long.MIN_VALUE;

    RejectionMonitor(Clock clock, Consumer<String> warnings) {
        this.clock = clock;
        this.warnings = warnings;
    }

    synchronized void addIncreases(Map<CounterSpec, Long> increases) {
        increases.forEach((counter, increase) -> sample.merge(counter, increase, Long::sum));
        long nowMs = clock.getMonotonicMs();
        if (increases.getOrDefault(ResultCounters.WRAPPED_KEY, 0L) > 0 && nowMs >= nextKeyWarningMs) {
            nextKeyWarningMs = nowMs + WARNING_INTERVAL_MS;
            warnings.accept(
                    "The key of a new total is a JSON object or string, or has a schema registry's prefix. Keys are"
                            + " compared exactly, so each form of a merchant has its own totals and payment IDs. All producers must write"
                            + " one form, such as plain UTF-8 (docs/payments.md)");
        }
        if (nowMs < sampleEndMs) {
            return;
        }
        long resultCount =
                ResultCounters.STATUSES.stream().mapToLong(this::getCount).sum();
        if (resultCount < MIN_RESULT_COUNT) {
            return;
        }
        boolean isMostlyRejected = 2 * getCount(ResultCounters.REJECTED) > resultCount;
        if (isMostlyRejected) {
            CounterSpec cause = sample.entrySet().stream()
                    .filter(entry -> ResultCounters.isCause(entry.getKey()))
                    .max(Map.Entry.comparingByValue())
                    .orElseThrow()
                    .getKey();
            warnings.accept(getCount(ResultCounters.REJECTED) + " of the last " + resultCount
                    + " payments were rejected. The most frequent cause is " + cause.tagValue()
                    + (ResultCounters.isFormatCause(cause)
                            ? ", which --input-format does not accept at their stream time (docs/payments.md)"
                            : "; each result has its reason"));
        }
        sampleEndMs = nowMs + (isMostlyRejected ? WARNING_INTERVAL_MS : MIN_SAMPLE_DURATION_MS);
        sample.clear();
    }

    private long getCount(CounterSpec counter) {
        return sample.getOrDefault(counter, 0L);
    }
}
