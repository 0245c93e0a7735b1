package dev.attest.cli.worker;

import dev.attest.Attest;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.common.JobOptions;
import dev.attest.log.PreflightReport;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "preflight",
        description =
                "Lists every version, topic, setting and ACL that Kafka lacks for the payments job. Use the workers' credentials. Changes nothing, and does not compare the job with an existing application.")
public final class PreflightCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    JobOptions job = new JobOptions();

    @Override
    public Integer call() {
        PreflightReport report = Attest.checkCluster(job.createApplication(), connection.createReachableConfig());
        report.problems().forEach(problem -> System.out.println("PROBLEM: " + problem));
        report.warnings().forEach(warning -> System.out.println("WARNING: " + warning));
        System.out.printf(
                "%s: %d problem(s), %d warning(s)%n",
                report.problems().isEmpty() ? "PASSED" : "FAILED",
                report.problems().size(),
                report.warnings().size());
        return report.problems().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }
}
