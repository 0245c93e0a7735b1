package dev.attest.faults.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Log;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;

class SimulatedLogContractTest extends LogContract {
    @Override
    LogFixture createFixture() {
        return new SimulatedFixture();
    }

    private static final class SimulatedFixture extends LogFixture {
        private final Scheduler scheduler = new Scheduler(1);
        private final SimulatedCluster cluster = new SimulatedCluster(scheduler);

        SimulatedFixture() {
            super("app");
            cluster.createTopics(topics, PARTITION_COUNT, 1 << 20);
        }

        @Override
        Log openLog() {
            return cluster.connect();
        }

        @Override
        void waitUntil(BooleanSupplier condition) {
            assertThat(scheduler.runUntil(condition, TIMEOUT_MS)).isTrue();
        }

        @Override
        Runnable beginForeignTransaction(ProducerRecord<byte[], byte[]> record) {
            SimulatedTransaction transaction = cluster.beginTransaction();
            transaction.append(record);
            return transaction::abort;
        }

        @Override
        public void close() {}
    }
}
