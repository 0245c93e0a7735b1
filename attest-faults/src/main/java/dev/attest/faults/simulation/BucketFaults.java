package dev.attest.faults.simulation;

import dev.attest.faults.simulation.SimulatedBucket.Call;
import dev.attest.faults.simulation.SimulatedBucket.Operation;
import dev.attest.testkit.simulation.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Random faults at the calls to the {@link SimulatedBucket}: kills and pauses, failures with any outcome, outages and damage. */
final class BucketFaults implements SimulatedBucket.Interceptor {
    enum Kind {
        KILL_BEFORE,
        KILL_AFTER,
        PAUSE_AFTER,
        FAILURE,
        LOST_RESPONSE,
        LATE_EFFECT,
        OUTAGE,
        GARBLED_UPLOAD,
        /** Of any object, which then differs from what was verified. */
        DAMAGED_OBJECT
    }

    private final Environment environment;
    private final Scheduler scheduler;
    private final SimulatedBucket bucket;
    private final List<Kind> kinds;
    private final double probability;
    private long outageEndMs;

    BucketFaults(Environment environment, boolean damagesObjects) {
        this.environment = environment;
        scheduler = environment.scheduler();
        bucket = environment.bucket();
        kinds = Arrays.stream(Kind.values())
                .filter(kind -> kind == Kind.DAMAGED_OBJECT
                        ? damagesObjects
                        : kind == Kind.FAILURE || scheduler.drawChance(0.6))
                .toList();
        probability = scheduler.drawElement(List.of(0.002, 0.01, 0.04));
    }

    @Override
    public void intercept(@Nullable WorkerProcess process, Operation operation, String key, Call call)
            throws IOException {
        if (scheduler.getMonotonicMs() < outageEndMs) {
            throw new IOException("the store is unavailable");
        }
        if (process == null || !scheduler.drawChance(probability)) {
            call.apply();
            return;
        }
        Kind kind = scheduler.drawElement(kinds);
        environment.recorder().note("store fault: " + kind, process.getName() + ": " + operation + " " + key);
        if (kind == Kind.KILL_BEFORE || kind == Kind.KILL_AFTER) {
            environment.recorder().note("kill at " + operation + describeKind(key), process.getName());
        }
        long durationMs = scheduler.drawLogUniform(2 * environment.scenario().maxFaultDurationMs());
        switch (kind) {
            case KILL_BEFORE, FAILURE -> {}
            case LATE_EFFECT -> scheduler.schedule(durationMs, () -> applyLate(call));
            case OUTAGE -> outageEndMs = scheduler.getMonotonicMs() + durationMs;
            default -> call.apply();
        }
        switch (kind) {
            case KILL_BEFORE, KILL_AFTER -> throw process.createCrash(scheduler.drawChance(0.5));
            case PAUSE_AFTER -> scheduler.schedule(durationMs, process.pause());
            case GARBLED_UPLOAD -> {
                // A confirmation or a mark is not read back, and only its name counts for a worker.
                if (operation == Operation.PUT && (key.endsWith(".run") || key.endsWith(".manifest"))) {
                    damageObject(key);
                }
            }
            case DAMAGED_OBJECT -> {
                if (!bucket.objects.isEmpty()) {
                    damageObject(scheduler.drawElement(List.copyOf(bucket.objects.keySet())));
                }
            }
            default -> throw new IOException("injected " + kind);
        }
    }

    private static String describeKind(String key) {
        return key.endsWith("/") ? "" : " " + key.substring(key.lastIndexOf('.'));
    }

    private static void applyLate(Call call) {
        try {
            call.apply();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void damageObject(String key) {
        byte[] bytes = Objects.requireNonNull(bucket.objects.remove(key)).clone();
        int index = scheduler.getRandom().nextInt(Math.max(1, bytes.length));
        switch (bytes.length == 0 ? 0 : scheduler.getRandom().nextInt(3)) {
            case 0 -> {}
            case 1 -> bucket.objects.put(key, Arrays.copyOf(bytes, index));
            default -> {
                bytes[index] = (byte) ~bytes[index];
                bucket.objects.put(key, bytes);
            }
        }
    }
}
