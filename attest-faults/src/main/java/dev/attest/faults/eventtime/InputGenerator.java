package dev.attest.faults.eventtime;

import dev.attest.api.InputMode;
import dev.attest.faults.eventtime.RandomJob.Arrival;
import dev.attest.testkit.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Draws a job's input: equal, late, outlying and invalid timestamps, idle partitions, and open and aborted transactions. */
record InputGenerator(Scheduler random, RandomJob.Settings settings, JobGraph graph, long startEpochMs) {
    private static final long HISTORY_AGE_MS = Duration.ofDays(3).toMillis();
    private static final long MAX_TRANSACTION_MS = 3_000;
    private static final int HOP_COUNT = 4;
    private static final List<Long> FILTERED_LEADS_MS = List.of(0L, 1_000L, 2_000L, 20_000L);

    List<JobInput> drawInputs() {
        List<Caller> sources =
                graph.getCallers().stream().filter(Caller::isSource).toList();
        long recordCount = 4 + random.drawLogUniform(60) + random.drawLogUniform(random.drawChance(0.1) ? 200 : 20);
        long backlogCount = random.drawChance(0.5) ? 0 : random.getRandom().nextLong(recordCount + 1);
        long ageMs = drawAgeMs();
        List<JobInput> inputs = new ArrayList<>();
        long elapsedMs = -backlogCount * settings.tickMs();
        int batch = 0;
        for (int id = 0; id < recordCount; id++) {
            elapsedMs += settings.tickMs() * random.drawElement(List.of(0, 0, 0, 0, 1, 1, 2, 4));
            Caller source = random.drawElement(sources);
            boolean isTable = source.kind() == Caller.Kind.TABLE;
            // No probe shows the floors of a table, so with delays its rows precede the first floor.
            boolean isBacklog =
                    settings.arrival() == Arrival.BATCHES || (settings.arrival() == Arrival.DELAYED && isTable);
            long arrivalMs = isBacklog ? 0 : Math.max(0, elapsedMs);
            boolean mustBeOnTime = settings.arrival() == Arrival.ON_TIME && arrivalMs > 0;
            long timestampMs = !mustBeOnTime && !isTable && random.drawChance(0.02)
                    ? random.drawElement(List.of(-1L, CallerLogic.FUTURE_TIMESTAMP_MS))
                    : drawTimestampMs(startEpochMs + elapsedMs - ageMs, mustBeOnTime);
            Message message =
                    new Message(drawIndex(CallerLogic.KEY_COUNT), HOP_COUNT - drawIndex(2), drawIndex(1_000_000));
            if (!isTable
                    && source.mode() == InputMode.UNTIMED
                    && CallerLogic.isFiltered(message)
                    && CallerLogic.isValidTimestamp(timestampMs)) {
                timestampMs += random.drawElement(FILTERED_LEADS_MS);
            }
            long transactionMs = random.drawChance(0.1) ? random.getRandom().nextLong(1, MAX_TRANSACTION_MS) : 0;
            inputs.add(new JobInput(
                    id,
                    source.name(),
                    Math.min(drawIndex(settings.taskCount()), drawIndex(settings.taskCount() + 1)),
                    message,
                    timestampMs,
                    batch,
                    arrivalMs,
                    transactionMs,
                    transactionMs > 0 && random.drawChance(0.3)));
            if (settings.arrival() == Arrival.BATCHES && random.drawChance(2.0 / recordCount)) {
                batch++;
            }
        }
        inputs.sort(Comparator.comparingLong(JobInput::arrivalMs));
        return inputs;
    }

    private int drawIndex(int bound) {
        return random.getRandom().nextInt(bound);
    }

    private long drawAgeMs() {
        return switch (settings.arrival()) {
            case ON_TIME -> 0;
            case BATCHES -> HISTORY_AGE_MS;
            case DELAYED -> random.drawChance(0.5) ? 0 : HISTORY_AGE_MS;
        };
    }

    private long drawTimestampMs(long eventTimeMs, boolean mustBeOnTime) {
        long leadTickCount = random.drawChance(0.04) ? 12 : -random.drawElement(List.of(0, 0, 0, 0, 1, 1, 3, 6, 15));
        long timestampMs =
                eventTimeMs + leadTickCount * settings.tickMs() + random.drawElement(List.of(-1, 0, 0, 0, 0, 1));
        return mustBeOnTime ? Math.max(timestampMs, eventTimeMs - settings.maxDelayMs()) : timestampMs;
    }
}
