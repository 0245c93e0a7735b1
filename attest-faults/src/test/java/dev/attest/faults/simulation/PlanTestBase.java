package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.recovery.Recovery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Runs the commands of {@code attest recover apply}. Each is killed at random steps, and repeated. */
abstract class PlanTestBase extends PaymentRecoveryTestBase {
    final Set<String> acceptedHashes = new HashSet<>();

    /** Whether the commands cannot parse the results. */
    boolean isLibraryJob;

    /** Returns the accepted losses. */
    List<Loss> acceptEveryPlan(Consumer<Recovery> command) {
        List<Loss> losses = new ArrayList<>();
        while (true) {
            try {
                runWithCrashes(command);
                return losses.stream().distinct().toList();
            } catch (AcceptanceRequiredException e) {
                assertThat(acceptedHashes.add(e.getPlan().computeHash()))
                        .as("whether the hash is new")
                        .isTrue();
                losses.addAll(e.getPlan().losses());
            }
        }
    }

    List<String> processPayment(String id, long amountMinor) {
        appendPayment(id, amountMinor);
        return runWorker();
    }

    void runWithCrashes(Consumer<Recovery> command) {
        RecoverProcess process;
        do {
            process = createProcess();
            process.scheduleCrash();
        } while (!process.runCommand(acceptedHashes, command));
    }

    RecoverProcess createProcess() {
        RecoverProcess process = new RecoverProcess(environment, fleet, history, machine.getDisk());
        if (isLibraryJob) {
            process.disableResultFormat();
        }
        return process;
    }
}
