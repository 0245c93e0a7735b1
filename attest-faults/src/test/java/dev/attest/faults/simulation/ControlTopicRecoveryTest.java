package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Repin;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.store.InputPosition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Recovers from the loss of the control topic. */
class ControlTopicRecoveryTest extends PaymentRecoveryTestBase {
    @Test
    void repinIgnoresOpenAndAbortedTransactionsInTheOutput() {
        SimulatedTransaction open = appendResultOfNextOffset();
        appendResultOfNextOffset().abort();
        appendPayment("later", 1);

        recreateControlTopic();
        open.abort();

        assertThat(runWorker()).singleElement().asString().contains("later");
    }

    @Test
    void repinFindsALaterResultAfterTheLastStableOffset() {
        beginTransaction(output.getName().topic(), "{}");
        appendResultOfNextOffset().commit();
        appendPayment("later", 1);

        recreateControlTopic();

        runAction(log -> assertThat(log.selectHalted(List.of())).containsExactly(0));
    }

    @Test
    void repinIgnoresAForeignResultThatNamesAnUnstableInputOffset() {
        appendResultOfNextOffset().commit();
        SimulatedTransaction open = beginTransaction(input, "{}");

        recreateControlTopic();
        open.abort();

        assertNextTotal(100);
    }

    @Test
    void deletedRecordsAfterOffset0OfAnUnknownTopicIdNeedConfirmation() {
        commitProgress(progress -> progress.withPositions(new TreeMap<>(Map.of(input, new InputPosition(0, -1))))
                .withTopicIds(new TreeMap<>()));
        var partition = environment.getPartition(input, 0);
        partition.deleteBefore(partition.getOffsets().end());
        recreateTopic(output.getName().topic());
        output = environment.getPartition(output.getName().topic(), 0);
        environment.cluster().getGroupOffsets().clear();
        recreateControlTopic();

        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask))
                .hasMessageContainingAll("has read no record", "--skip-results");
        assertThatThrownBy(() ->
                        runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(), true, ResultPolicy.EXACT)))
                .hasMessageContaining("has read no record");

        runAction(log -> Resume.clearHalts(log, PARTITIONS, SKIP));
        assertNextTotal(100);
    }

    private void recreateControlTopic() {
        runFor(1_000);
        recreateTopic(environment.getTopics().getControl().topic());
        runAction(Repin::replaceIdentity);
    }

    private SimulatedTransaction appendResultOfNextOffset() {
        return beginTransaction(
                output.getName().topic(),
                "{\"status\":\"accepted\",\"payment_id\":\"later\",\"currency\":\"EUR\",\"total_minor\":1,"
                        + "\"payment_count\":1,\"partition\":0,\"offset\":"
                        + environment.getPartition(input, 0).getOffsets().end() + "}");
    }

    private SimulatedTransaction beginTransaction(String topic, String value) {
        environment.cluster().setTransactionTimeoutMs(900_000);
        SimulatedTransaction transaction = environment.cluster().beginTransaction();
        transaction.append(new ProducerRecord<>(topic, 0, MERCHANT, value.getBytes(StandardCharsets.UTF_8)));
        return transaction;
    }
}
