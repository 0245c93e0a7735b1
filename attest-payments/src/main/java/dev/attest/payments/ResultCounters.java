package dev.attest.payments;

import dev.attest.api.CounterSpec;
import java.util.List;
import java.util.stream.Stream;

/** The counters of the payments job. */
public final class ResultCounters {
    public static final CounterSpec ACCEPTED = describeStatus("accepted");
    public static final CounterSpec DUPLICATE = describeStatus("duplicate");
    public static final CounterSpec REJECTED = describeStatus("rejected");
    public static final List<CounterSpec> STATUSES = List.of(ACCEPTED, DUPLICATE, REJECTED);

    /** Counts the new totals whose key looks like the output of a serializer, and so may be a second form of a merchant. */
    public static final CounterSpec WRAPPED_KEY = new CounterSpec("suspicious_keys", "cause", "wrapped");

    static final CounterSpec INVALID_KEY = describeCause("invalid-key");
    static final CounterSpec INVALID_VALUE = describeCause("invalid-value");
    static final CounterSpec MISROUTED = describeCause("misrouted");
    static final CounterSpec OVERFLOW = describeCause("overflow");
    static final CounterSpec REMOVED = describeCause("removed");

    private ResultCounters() {}

    private static CounterSpec describeStatus(String status) {
        return new CounterSpec("results", "status", status);
    }

    /** {@code cause} can be the label of an {@link InputFormat} that is not accepted. */
    static CounterSpec describeCause(String cause) {
        return new CounterSpec("rejections", "cause", cause);
    }

    public static boolean isCause(CounterSpec counter) {
        return counter.name().equals(INVALID_KEY.name());
    }

    public static boolean isFormatCause(CounterSpec counter) {
        return Stream.of(InputFormat.values()).anyMatch(format -> counter.equals(describeCause(format.getLabel())));
    }
}
