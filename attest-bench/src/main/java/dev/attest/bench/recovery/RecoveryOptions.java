package dev.attest.bench.recovery;

import picocli.CommandLine.Option;

/** The size of the workers and the length of the series in the recovery benchmark. */
final class RecoveryOptions {
    @Option(
            names = "--injections",
            defaultValue = "3",
            description = "Of each fault, at each rate (default: ${DEFAULT-VALUE}).")
    int injectionCount;

    @Option(
            names = "--workers",
            defaultValue = "3",
            description = "For the faults with standbys (default: ${DEFAULT-VALUE}).")
    int workerCount;

    @Option(
            names = "--added-workers",
            defaultValue = "1",
            description = "The workers that scale adds and removes (default: ${DEFAULT-VALUE}).")
    int addedWorkerCount;

    @Option(names = "--partitions", defaultValue = "12", description = "Default: ${DEFAULT-VALUE}.")
    int partitionCount;

    @Option(names = "--cores-per-worker", defaultValue = "2", description = "Default: ${DEFAULT-VALUE}.")
    int coresPerWorker;

    @Option(
            names = "--threads",
            defaultValue = "1",
            description = "Processing threads per worker (default: ${DEFAULT-VALUE}).")
    int threadCount;

    @Option(
            names = "--warm-up-seconds",
            defaultValue = "10",
            description =
                    "Load before the first fault at each rate. Its second half gives the p99 without faults (default: ${DEFAULT-VALUE}).")
    int warmUpSeconds;

    @Option(
            names = "--soak-seconds",
            defaultValue = "60",
            description = "The length of the soak (default: ${DEFAULT-VALUE}).")
    int soakSeconds;

    @Option(
            names = "--fault-seconds",
            defaultValue = "60",
            description = "The length of slow-cpu, slow-disk, slow-disks and overload (default: ${DEFAULT-VALUE}).")
    int faultSeconds;

    @Option(
            names = "--overload-rate",
            paramLabel = "N",
            defaultValue = "100000",
            description =
                    "Events/s per worker during overload, which also gives each worker only a quarter of its CPU time (default: ${DEFAULT-VALUE}).")
    int overloadRate;

    @Option(
            names = "--busy-percent",
            paramLabel = "N",
            description = "Other processes compete for each worker's cores in N of every 100 ms (default: 0).")
    int busyPercent;

    @Option(
            names = "--throttle-percent",
            paramLabel = "N",
            description = "The soak stops each worker for N of every 100 ms, as a CPU quota does (default: 0).")
    int throttlePercent;

    @Option(
            names = "--min-victim-age-seconds",
            paramLabel = "N",
            description =
                    "A worker fails only once its process has this age. attest's failure timeout is longer in the first minute (default: 0).")
    int minVictimAgeSeconds;

    @Option(
            names = "--replication-delay-ms",
            paramLabel = "N",
            description = "Delays each fetch between brokers, as on busy or distant ones (default: 0).")
    int replicationDelayMs;

    @Option(
            names = "--response-delay-ms",
            paramLabel = "N",
            description = "Delays each response to a worker, as saturated brokers do (default: 0).")
    int responseDelayMs;

    @Option(
            names = "--time-limit-seconds",
            paramLabel = "N",
            description =
                    "For the whole run. Each series gets an equal share of the remaining time, and starts no injection after it. A fill, a stall and the closing check are never cut short (default: none).")
    int timeLimitSeconds = Integer.MAX_VALUE;

    @Option(
            names = "--discard-input",
            description =
                    "Deletes checked input, and each system's state after its last series, to save space. A later run cannot reuse the directory.")
    boolean isInputDiscarded;

    void checkValues() {
        checkRange("--time-limit-seconds", timeLimitSeconds, 1, Integer.MAX_VALUE);
        checkRange("--workers", workerCount, 2, Integer.MAX_VALUE);
        checkRange("--added-workers", addedWorkerCount, 1, Integer.MAX_VALUE);
        checkRange("--partitions", partitionCount, workerCount + addedWorkerCount, Integer.MAX_VALUE);
        checkRange("--fault-seconds", faultSeconds, 10, Integer.MAX_VALUE);
        checkRange("--overload-rate", overloadRate, 1, Integer.MAX_VALUE);
        checkRange("--response-delay-ms", responseDelayMs, 0, Integer.MAX_VALUE);
        checkRange("--busy-percent", busyPercent, 0, 99);
        checkRange("--throttle-percent", throttlePercent, 0, 99);
    }

    private static void checkRange(String option, int value, int min, int max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(option + " is " + value + "; expected " + min
                    + (max == Integer.MAX_VALUE ? " or more" : " to " + max));
        }
    }
}
