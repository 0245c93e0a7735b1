package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.plan.Loss;
import dev.attest.recovery.Recovery;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * After each damage, every payment has one result or is inside a printed loss. That must also hold without the planner's case
 * for this damage, which the mutations {@code planner-*} remove.
 */
class FinalCheckTest extends PlanTestBase {
    private final Map<String, Long> offsetsById = new LinkedHashMap<>();
    private final List<Loss> losses = new ArrayList<>();
    private StateDisk keptDisk;

    @BeforeEach
    void copyDisk() {
        keptDisk = machine.getDisk().copy(2);
    }

    @Test
    void stateBehindItsResults() {
        sendAndProcess("lost");

        reseedFrom(keptDisk);

        assertEveryPaymentIsAccounted();
    }

    @Test
    void stateAheadOfItsResults() {
        long outputOffset = output.getOffsets().end();
        sendAndProcess("lost");
        output.truncateTo(outputOffset);

        reseedFrom(machine.getDisk());

        assertEveryPaymentIsAccounted();
    }

    @Test
    void recreatedInputThatLostCommitsHaveRead() {
        recreateTopic(input);
        acceptEveryPlan(Recovery::resumeTasks);
        sendAndProcess("lost");

        reseedFrom(keptDisk);

        assertEveryPaymentIsAccounted();
    }

    @Test
    void resultsThatTheInputCannotReproduce() {
        sendAndProcess("expired");
        long startOffset = getInput().getOffsets().end();
        sendAndProcess("retained");
        getInput().deleteBefore(startOffset);

        reseedFrom(keptDisk);

        assertEveryPaymentIsAccounted();
    }

    @Test
    void rewindPastRetainedResults() {
        sendPayment("retained");
        sendPayment("lost");
        runWorker();
        var results = output.readCommitted(0);
        var retained = results.get(results.size() - 2);
        output.truncateTo(retained.offset());
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        retained.topic(), 0, retained.timestamp(), retained.key(), retained.value()));

        runCommand(Recovery::resumeTasks);

        assertEveryPaymentIsAccounted();
    }

    @Test
    void lostResultOfALibraryJob() {
        isLibraryJob = true;
        long outputOffset = output.getOffsets().end();
        sendAndProcess("lost");
        output.truncateTo(outputOffset);

        runCommand(Recovery::resumeTasks);

        assertEveryPaymentIsAccounted();
    }

    @Test
    void unreadInputThatIsDeleted() {
        sendPayment("deleted");
        getInput().deleteBefore(getInput().getOffsets().end());

        runCommand(Recovery::resumeTasks);

        assertEveryPaymentIsAccounted();
    }

    @Test
    void lostCommitBeforeARepin() {
        loseCommit();
        recreateTopic(getImportTopic());

        runCommand(Recovery::resumeTasks);

        assertEveryPaymentIsAccounted();
    }

    @Test
    void lostCommitOfATaskWithAnotherHalt() {
        loseCommit();
        publishHalt();

        runCommand(Recovery::resumeTasks);

        assertEveryPaymentIsAccounted();
    }

    /** Only a deleted record could tell the offsets between the two results from markers. */
    @Test
    void gapInTheResultsWhoseInputIsDeleted() {
        long outputOffset = output.getOffsets().end();
        sendAndProcess("lost");
        long laterOffset = output.getOffsets().end();
        sendAndProcess("later");
        var later = output.readCommitted(laterOffset).get(0);
        output.truncateTo(outputOffset);
        environment
                .cluster()
                .append(new ProducerRecord<>(later.topic(), 0, later.timestamp(), later.key(), later.value()));
        getInput().deleteBefore(offsetsById.get("later"));

        reseedFrom(machine.getDisk());

        assertEveryPaymentIsAccounted();
    }

    private void loseCommit() {
        sendAndProcess("lost");
        changelog.truncateTo(keptEndOffset);
        environment.cluster().getGroupOffsets().clear();
        machine.replaceDisk(keptDisk);
    }

    private void reseedFrom(StateDisk disk) {
        recreateTopic(changelog.getName().topic());
        environment.cluster().getGroupOffsets().clear();
        machine.replaceDisk(disk);
        runCommand(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY));
        runCommand(Recovery::resumeTasks);
    }

    private void runCommand(Consumer<Recovery> command) {
        losses.addAll(acceptEveryPlan(command));
    }

    private void sendPayment(String id) {
        offsetsById.put(id, getInput().getOffsets().end());
        appendPayment(id, 1);
    }

    private void sendAndProcess(String id) {
        sendPayment(id);
        assertThat(runWorker()).hasSize(1);
    }

    private void assertEveryPaymentIsAccounted() {
        sendPayment("next");
        runWorker();
        assertThat(environment.readHalts()).isEmpty();
        offsetsById.forEach((id, offset) -> {
            long resultCount = output.readCommitted(0).stream()
                    .filter(result -> new String(result.value(), UTF_8).contains('"' + id + '"'))
                    .count();
            Loss.Kind kind = resultCount == 0 ? Loss.Kind.MISSING_RESULTS : Loss.Kind.REPEATED_RESULTS;
            if (resultCount != 1) {
                assertThat(losses)
                        .as("printed losses for payment %s at offset %s, which has %s results", id, offset, resultCount)
                        .filteredOn(loss -> loss.kind() == kind)
                        .flatExtracting(Loss::inputs)
                        .anyMatch(range -> range.startOffset() <= offset && offset < range.endOffset());
            }
        });
    }

    private SimulatedPartition getInput() {
        return environment.getPartition(input, 0);
    }
}
