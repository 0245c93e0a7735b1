package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only {@code __transaction_state} loses its tail, so that a coordinator can return to an earlier decision. */
class StuckTransactionTest extends LoadedFleetTestBase {
    /** A transaction has about four records, so these lengths leave each of its states. */
    @ParameterizedTest
    @ValueSource(ints = {40, 41, 42, 43, 44, 45})
    void taskContinuesWithOneResultForEachInput(int lostRecordCount) {
        startWorkers(1, 0, 1, 10_000);
        producer.stop();
        runFor(2_000);
        fleet.crashAll(false);
        SimulatedTransactionLog transactionLog = environment.cluster().getTransactionLog();

        transactionLog.truncateTo(transactionLog.getEndOffset() - lostRecordCount, id -> true);
        producer.appendToAll();
        runFor(30_000);

        assertThat(readPartition(environment.getTopics().outputs().get(0)))
                .hasSameSizeAs(readPartition(environment.listExternalInputs().get(0)));
    }

    private List<ConsumerRecord<byte[], byte[]>> readPartition(String topic) {
        return environment.getPartition(topic, 0).readCommitted(0);
    }
}
