package dev.attest.bench.jobs;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.bench.peer.PeerArguments;
import dev.attest.config.AttestConfig;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** Runs a {@link JobKind} on the public API, with stock Serdes and no prefetch hints. */
public final class AttestJobs {
    private static final Serde<String> TEXT = Serdes.String();

    private final JobSpec spec;
    private final Topic<String, String> events;
    private final Topic<String, String> results;
    private final ApplicationBuilder builder;

    private AttestJobs(JobSpec spec) {
        this.spec = spec;
        events = Topic.of(spec.getEventTopic(), TEXT, TEXT);
        results = Topic.of(spec.getResultTopic(), TEXT, TEXT);
        builder = Application.builder().addOutput(results);
    }

    /** Each argument is {@code name=value}: a setting of attest or of the {@link JobSpec}. */
    public static void main(String[] arguments) {
        Map<String, String> properties = PeerArguments.parse(arguments);
        Application application = new AttestJobs(JobSpec.extractFrom(properties)).buildApplication();
        Attest.run(application, AttestConfig.of(properties));
    }

    private Application buildApplication() {
        switch (spec.kind()) {
            case SCANS -> addVelocityRule();
            case TIMERS -> addTimeouts();
            case WINDOWS, HOPPING -> addWindowedSums();
            case JOINS -> addJoin();
            case REPARTITION -> addMerchantCounts();
        }
        return builder.build();
    }

    private void addVelocityRule() {
        var recentSpec = KeyValueSpec.of("recent", TEXT, Serdes.Long()).withTimeToLive(spec.getWindow());
        builder.addStore(recentSpec).addInput(events, task -> {
            var recent = task.getKeyValueStore(recentSpec);
            var output = task.getOutput(results);
            return record -> {
                String prefix = record.requireKey() + "/";
                long endMs = record.getTimestampMs() + 1;
                recent.put(
                        prefix + record.getTimestampMs(), Long.valueOf(JobKind.getFirstField(record.requireValue())));
                long count = recent.scan(prefix + (endMs - spec.windowMs()), prefix + endMs)
                        .limit(JobKind.MAX_SCANNED_COUNT)
                        .count();
                output.emit(record.getKey(), Long.toString(count));
            };
        });
    }

    private void addTimeouts() {
        var deadlineSpec = KeyValueSpec.of("deadlines", TEXT, Serdes.Long());
        var timerSpec = TimerSpec.of("timeouts", TEXT);
        builder.addStore(deadlineSpec).addInput(events, task -> {
            var deadlines = task.getKeyValueStore(deadlineSpec);
            var timers = task.getTimers(timerSpec);
            var output = task.getOutput(results);
            return record -> {
                String card = record.requireKey();
                Long pendingMs = deadlines.get(card);
                if (pendingMs == null) {
                    long deadlineMs = JobKind.computeDeadlineMs(record.getTimestampMs(), spec.windowMs());
                    deadlines.put(card, deadlineMs);
                    timers.schedule(card, deadlineMs);
                } else {
                    deadlines.delete(card);
                    timers.cancel(card, pendingMs);
                    output.emit(card, "matched " + pendingMs);
                }
            };
        });
        builder.addTimers(timerSpec, task -> {
            var deadlines = task.getKeyValueStore(deadlineSpec);
            var output = task.getOutput(results);
            return (card, deadlineMs) -> {
                deadlines.delete(card);
                output.emit(card, "timeout " + deadlineMs);
            };
        });
    }

    private void addWindowedSums() {
        var sumSpec = WindowSpec.tumbling("sums", TEXT, Serdes.Long(), spec.getWindow(), Duration.ZERO)
                .withAdvance(Duration.ofMillis(spec.kind().getAdvanceMs(spec.windowMs())));
        builder.addInput(events, task -> {
            var sums = task.getWindowStore(sumSpec);
            return record -> {
                long amount = Long.parseLong(JobKind.getFirstField(record.requireValue()));
                sums.update(record.requireKey(), record.getTimestampMs(), () -> 0L, sum -> sum + amount);
            };
        });
        builder.addWindows(sumSpec, task -> {
            var output = task.getOutput(results);
            return (card, window, sum) -> output.emit(card, window.startMs() + "," + sum);
        });
    }

    private void addJoin() {
        var cardSpec = KeyValueSpec.of("cards", TEXT, TEXT);
        builder.addStore(cardSpec)
                .addInput(Topic.of(spec.getTableTopic(), TEXT, TEXT), Processors.materialize(cardSpec));
        builder.addInput(events, task -> {
            var cards = task.getKeyValueStore(cardSpec);
            var output = task.getOutput(results);
            return record -> {
                String card = cards.get(record.requireKey());
                if (card != null) {
                    output.emit(record.getKey(), record.getValue() + "," + JobKind.getFirstField(card));
                }
            };
        });
    }

    private void addMerchantCounts() {
        var byMerchant = Topic.managed("by-merchant", TEXT, TEXT);
        var countSpec = KeyValueSpec.of("counts", TEXT, Serdes.Long());
        builder.addStore(countSpec).addInput(events, task -> {
            var output = task.getOutput(byMerchant);
            return record -> output.emit(JobKind.getSecondField(record.requireValue()), record.getValue());
        });
        builder.addRepartition(byMerchant, task -> {
            var counts = task.getKeyValueStore(countSpec);
            var output = task.getOutput(results);
            return record -> {
                Long previous = counts.get(record.requireKey());
                long count = previous == null ? 1 : previous + 1;
                counts.put(record.requireKey(), count);
                output.emit(record.getKey(), Long.toString(count));
            };
        });
    }
}
