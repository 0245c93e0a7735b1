package dev.attest.bench.recovery;

import picocli.CommandLine.Option;

/** The size of the workers and the length of the series in the recovery benchmark. */
final class RecoveryOptions {
    @Option(
            names = "--injections",
            defaultValue = "3",
            description = "Of each fault, at each rate (default: ${DEFAULT-VALUE}).")
    int injectionCount;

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
}
