package dev.attest.bench.throughput;

import picocli.CommandLine.Option;

/** The length of the runs of the throughput benchmark. */
final class ThroughputOptions {
    @Option(
            names = "--runs",
            defaultValue = "1",
            description = "Runs of each system, in turn (default: ${DEFAULT-VALUE}).")
    int runCount;

    @Option(
            names = "--warm-up-seconds",
            defaultValue = "20",
            description = "From the first result to the measurement (default: ${DEFAULT-VALUE}).")
    int warmUpSeconds;

    @Option(
            names = "--seconds",
            defaultValue = "20",
            description = "The length of a measurement (default: ${DEFAULT-VALUE}).")
    int measuredSeconds;

    @Option(
            names = "--backlog",
            defaultValue = "10000000",
            description =
                    "Events that await a run on one core; twice as many on four. A run that drains them sooner is shortened (default: ${DEFAULT-VALUE}).")
    long backlogCount;

    @Option(
            names = "--available-megabytes",
            paramLabel = "N",
            description =
                    "During a backlog, another process holds all of the machine's memory except N MB for the worker and the page cache. Use it only on a dedicated machine (default: no limit).")
    long availableMegabytes;

    @Option(
            names = "--defer-check",
            description =
                    "Leaves the results of backlogs to a later run on the same --directory, such as one with --runs 0. The check needs more memory than the state has on disk.")
    boolean isCheckDeferred;
}
