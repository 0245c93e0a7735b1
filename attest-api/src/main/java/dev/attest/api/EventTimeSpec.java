package dev.attest.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an application declares about the order of its calls behind repartition stages.
 *
 * @param inputUses by input, the arguments of {@link ApplicationBuilder#uses}
 * @param handlerUses the same, by the name of the timers or windows
 * @param feedbackDelays by stage, the delay of {@link ApplicationBuilder#addFeedback}
 * @param handlerDelays by the name of the timers or windows, the positive delay of {@link ApplicationBuilder#delayHandler}
 * @param inputDelays by the name of the timers, the last argument of {@link ApplicationBuilder#delayHandler(TimerSpec, Duration, Duration)}
 * @param rowRetentions by the name of a key-value store, the delay of {@link ApplicationBuilder#retainRows}
 * @param maxDelay see {@link ApplicationBuilder#setMaxDelay}; null if it is not set
 * @param requiresDeterminism see {@link ApplicationBuilder#requireDeterminism}
 */
public record EventTimeSpec(
        Map<Topic<?, ?>, List<Resource>> inputUses,
        Map<String, List<Resource>> handlerUses,
        Map<Topic<?, ?>, Duration> feedbackDelays,
        Map<String, Duration> handlerDelays,
        Map<String, Duration> inputDelays,
        Map<String, Duration> rowRetentions,
        @Nullable Duration maxDelay,
        boolean requiresDeterminism) {
    /** Covers the batching, the retries and the clock error of a healthy producer ({@code journal/default-max-delay.md}). */
    public static final Duration DEFAULT_MAX_DELAY = Duration.ofSeconds(5);

    /** Declares nothing. */
    public static final EventTimeSpec DEFAULT =
            new EventTimeSpec(Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), null, false);

    /** Describes an application without delayed handlers or retained rows. */
    public EventTimeSpec(
            Map<Topic<?, ?>, List<Resource>> inputUses,
            Map<String, List<Resource>> handlerUses,
            Map<Topic<?, ?>, Duration> feedbackDelays,
            @Nullable Duration maxDelay,
            boolean requiresDeterminism) {
        this(inputUses, handlerUses, feedbackDelays, Map.of(), Map.of(), Map.of(), maxDelay, requiresDeterminism);
    }

    /** Returns {@link #maxDelay}, or {@link #DEFAULT_MAX_DELAY} if that is not set. */
    public Duration getEffectiveMaxDelay() {
        return maxDelay == null ? DEFAULT_MAX_DELAY : maxDelay;
    }
}
