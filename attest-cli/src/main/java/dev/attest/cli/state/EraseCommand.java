package dev.attest.cli.state;

import dev.attest.backup.ErasureSteps;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.recover.KafkaRecoveryEnvironment;
import dev.attest.config.ConfigurationException;
import dev.attest.log.InputNames;
import dev.attest.payments.Identifiers;
import dev.attest.payments.Payments;
import dev.attest.program.Erasure;
import java.time.Duration;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "erase",
        description =
                "Deletes a merchant's totals while the workers run. Its payment IDs expire with the window. See docs/erasure.md.")
public final class EraseCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--merchant", required = true, paramLabel = "ID")
    String merchant = "";

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Default: 10m.")
    Duration timeout = Duration.ofMinutes(10);

    @Override
    public Integer call() {
        byte[] subject = Identifiers.encodeId(merchant);
        if (subject == null) {
            throw new ConfigurationException(
                    "--merchant must be 1 to " + Payments.MAX_ID_BYTES + " bytes of valid UTF-8");
        }
        var unused = connection.createReachableConfig();
        SortedMap<Integer, Erasure> tombstones =
                ErasureSteps.eraseSubject(new KafkaRecoveryEnvironment(connection), subject, timeout);
        tombstones.forEach((task, tombstone) -> tombstone
                .positions()
                .forEach((name, position) ->
                        System.out.println("Task " + task + " has erased the merchant before offset "
                                + position.offset() + " of " + InputNames.parseName(name, task) + ".")));
        if (tombstones.isEmpty()) {
            System.out.println("No task has a total of the merchant.");
        }
        return ExitCodes.SUCCESS;
    }
}
