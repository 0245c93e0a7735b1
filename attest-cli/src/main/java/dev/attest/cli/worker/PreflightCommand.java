package dev.attest.cli.worker;

import dev.attest.Attest;
import dev.attest.cli.common.ExitCodes;
import dev.attest.config.AttestConfig;
import dev.attest.log.PreflightReport;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "preflight",
        description =
                "Lists every version, topic, setting and ACL that Kafka lacks for the payments job, and why a worker would be refused. Use the workers' options and credentials. Changes nothing, and opens neither the state directory nor a port.")
public final class PreflightCommand implements Callable<Integer> {
    @Mixin
    PaymentsCommand worker = new PaymentsCommand();

    @Override
    public Integer call() {
        AttestConfig config = AttestConfig.of(worker.readSettings());
        worker.connection.connectAdmin().close();
        HandoverOptions.Plan plan = worker.handover.createPlan(worker.connection, worker.job);
        PreflightReport report = Attest.checkCluster(plan.application(), config, plan.resultFormat());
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
