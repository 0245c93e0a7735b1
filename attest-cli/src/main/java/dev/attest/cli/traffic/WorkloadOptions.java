package dev.attest.cli.traffic;

import dev.attest.harness.load.Workload;
import picocli.CommandLine.Option;

/** The options that determine the content of generated payments. */
final class WorkloadOptions {
    @Option(
            names = "--merchants",
            paramLabel = "N",
            description = "1 gives one hot merchant. Default: ${DEFAULT-VALUE}.")
    int merchantCount = Workload.DEFAULT.merchantCount();

    @Option(
            names = "--skew",
            paramLabel = "EXPONENT",
            description = "The merchants' Zipf exponent; 0 is uniform. Default: ${DEFAULT-VALUE}.")
    double skew = Workload.DEFAULT.skew();

    Workload createWorkload(long seed) {
        return Workload.DEFAULT.withSeed(seed).withMerchants(merchantCount, skew);
    }
}
