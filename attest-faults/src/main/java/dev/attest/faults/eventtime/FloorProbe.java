package dev.attest.faults.eventtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Learns the logical times that source records got. Each call of a source first writes a record to an extra stage, whose
 * header has that time.
 */
final class FloorProbe {
    static final Topic<String, String> STAGE = TaskCallContext.defineStage("probe");

    private final Map<Integer, JobInput> pendingInputs;
    private final Map<Integer, CallTime> times = new HashMap<>();
    private final List<JobInput> inputs;
    private final RandomJob.Settings settings;

    FloorProbe(RandomJob job) {
        settings = job.getSettings();
        inputs = job.getInputs();
        pendingInputs = inputs.stream()
                .filter(input -> settings.arrival() == RandomJob.Arrival.DELAYED && !input.isAborted())
                .filter(input -> job.getGraph().getCaller(input.source()).kind() != Caller.Kind.TABLE)
                .filter(input -> !CallerLogic.isFiltered(input.message()))
                .collect(Collectors.toMap(JobInput::id, input -> input));
    }

    /** Timestamp 0 advances no time. */
    static void emitProbe(CallContext context, int inputId) {
        context.emitToStage(STAGE.name(), new Message(0, 0, inputId), 0);
    }

    /** Throws {@link AssertionError} if neither a timestamp nor the clock at the input's append justifies the time. */
    void addProbe(ConsumerRecord<byte[], byte[]> record, Map<Integer, Long> appendTimesMs) {
        int inputId = Message.parse(new String(record.value(), UTF_8)).digest();
        JobInput input = pendingInputs.remove(inputId);
        if (input == null) {
            throw new AssertionError("input " + inputId + " is aborted, or was processed twice");
        }
        CallTime time = CallTime.readHeader(record);
        times.put(inputId, time);
        long maxTimestampMs = inputs.subList(0, inputs.indexOf(input) + 1).stream()
                .filter(other -> other.source().equals(input.source()) && other.partition() == input.partition())
                .filter(other -> !other.isAborted() && CallerLogic.isValidTimestamp(other.timestampMs()))
                .mapToLong(JobInput::timestampMs)
                .max()
                .orElse(0);
        long maxTimeMs = Math.max(
                maxTimestampMs + CallerLogic.MAX_SHIFT_TICK_COUNT * settings.tickMs(),
                appendTimesMs.getOrDefault(inputId, 0L) - settings.maxDelayMs());
        if (time.ms() > maxTimeMs) {
            throw new AssertionError(input + " has time " + time + "; expected at most " + maxTimeMs + " ms");
        }
    }

    boolean isComplete() {
        return pendingInputs.isEmpty();
    }

    /** Returns the times by input ID. */
    Map<Integer, CallTime> getTimes() {
        return times;
    }
}
