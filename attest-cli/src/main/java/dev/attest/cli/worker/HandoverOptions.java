package dev.attest.cli.worker;

import dev.attest.RunningWorker;
import dev.attest.api.Application;
import dev.attest.api.StartPosition;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.JobOptions;
import dev.attest.cli.importer.GroupStart;
import dev.attest.cli.importer.RetiredInputMonitor;
import dev.attest.config.ConfigurationException;
import dev.attest.control.PatternResultFormat;
import dev.attest.control.ResultFormat;
import dev.attest.payments.ImportContent;
import dev.attest.payments.PaymentResults;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options by which a new application takes its input over from another system. */
final class HandoverOptions {
    private static final String START_FROM_GROUP = "--start-from-group";
    private static final String AWAIT_CUTOVER = "--await-cutover";
    private static final String OLD_SYSTEM_STOPPED = "--old-system-stopped";

    @Option(
            names = START_FROM_GROUP,
            paramLabel = "GROUP",
            description =
                    "A new application starts at this consumer group's committed offsets, once the group has no member. The workers then keep its consumers from joining again.")
    @Nullable
    String groupId;

    @Option(
            names = AWAIT_CUTOVER,
            arity = "0..1",
            fallbackValue = "true",
            paramLabel = "BOOLEAN",
            description = "A new application reads no payment until 'attest cutover' starts it.")
    boolean awaitsCutover;

    @Option(
            names = OLD_SYSTEM_STOPPED,
            arity = "0..1",
            fallbackValue = "true",
            paramLabel = "BOOLEAN",
            description = "Confirms that every process of the group has ended, if its producers cannot be fenced.")
    boolean isOldSystemStopped;

    @Mixin
    StartOptions start = new StartOptions();

    /** Returns false unless it has set an option. */
    boolean setOption(String name, String value) {
        if (name.equals(START_FROM_GROUP)) {
            groupId = value;
        } else if (name.equals(AWAIT_CUTOVER) && value.equals("true")) {
            awaitsCutover = true;
        } else if (name.equals(OLD_SYSTEM_STOPPED) && value.equals("true")) {
            isOldSystemStopped = true;
        } else {
            return start.setOption(name, value);
        }
        return true;
    }

    /** What a worker runs with these options. */
    record Plan(
            Application application,
            ResultFormat resultFormat,
            @Nullable GroupStart groupStart) {}

    /** Checks the options and the group, and creates nothing in Kafka. */
    Plan createPlan(ConnectionOptions connection, JobOptions job) {
        StartPosition position = start.createPosition(job.window);
        if (position.kind() != StartPosition.Kind.OLDEST && (groupId != null || awaitsCutover)) {
            throw new ConfigurationException("--start-from excludes " + START_FROM_GROUP + " and " + AWAIT_CUTOVER);
        }
        GroupStart groupStart = groupId == null
                ? null
                : GroupStart.checkGroup(connection, job.inputTopic, groupId, /* startsTasks= */ !awaitsCutover)
                        .orElse(null);
        return new Plan(
                job.createApplication(groupStart != null || awaitsCutover, position),
                new PatternResultFormat(
                        PaymentResults.RESULT_PATTERN,
                        PaymentResults::parsePaymentId,
                        ImportContent::findTakeoverOffsets,
                        groupStart == null || awaitsCutover ? null : groupStart.fetchStartOffsets()),
                groupStart);
    }

    RunningWorker startWorker(
            ConnectionOptions connection,
            JobOptions job,
            BiFunction<Application, ResultFormat, RunningWorker> starter) {
        Plan plan = createPlan(connection, job);
        RunningWorker worker = starter.apply(plan.application, plan.resultFormat);
        GroupStart groupStart = plan.groupStart;
        if (groupStart != null) {
            groupStart.startThread(/* startsTasks= */ !awaitsCutover, isOldSystemStopped, job.outputTopic, worker);
        }
        RetiredInputMonitor.startThread(connection, job.inputTopic, worker);
        return worker;
    }
}
