package dev.attest.faults.process;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;

import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Observes an application's transactions from the brokers' side. */
public record Transactions(LocalCluster cluster, String applicationId) {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final long SETTLE_NANOS = Duration.ofMillis(150).toNanos();

    /** Sends SIGSTOP to {@code worker}, the only one, while a transaction of it is open, and returns that one's ID. */
    public String pauseInTransaction(ChildProcess worker, BooleanSupplier isSuitable) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (System.nanoTime() < deadlineNanos) {
            if (listTransactions(TransactionState.ONGOING).isEmpty()) {
                continue;
            }
            worker.pause();
            // A request to commit may already have been sent.
            LockSupport.parkNanos(SETTLE_NANOS);
            List<String> openIds = listTransactions(TransactionState.ONGOING);
            // The records of the session's other producer look uncommitted until their markers are written.
            if (!openIds.isEmpty()
                    && listTransactions(TransactionState.PREPARE_COMMIT).isEmpty()
                    && isSuitable.getAsBoolean()) {
                return openIds.get(0);
            }
            worker.resume();
            LockSupport.parkNanos(SETTLE_NANOS);
        }
        throw new AssertionError("no transaction of " + applicationId + " was open during a pause");
    }

    public TransactionState getState(String transactionalId) {
        return getResult(cluster.getAdmin()
                        .describeTransactions(List.of(transactionalId))
                        .description(transactionalId))
                .state();
    }

    public void fenceProducer(String transactionalId) {
        getResult(cluster.getAdmin().fenceProducers(List.of(transactionalId)).all());
    }

    /** Reads {@code topic} up to its high watermark or, for committed records, its last stable offset. */
    public List<ConsumerRecord<byte[], byte[]>> readTopic(String topic, IsolationLevel isolation) {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        forEachRecord(topic, isolation, records::add);
        return records;
    }

    /** Passes the records of {@link #readTopic} to {@code action} without retaining them. */
    public void forEachRecord(String topic, IsolationLevel isolation, Consumer<ConsumerRecord<byte[], byte[]>> action) {
        Map<String, Object> properties = Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "isolation.level",
                isolation.toString(),
                "fetch.max.wait.ms",
                10);
        try (var consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(consumer.partitionsFor(topic).stream()
                    .map(info -> new TopicPartition(topic, info.partition()))
                    .toList());
            consumer.seekToBeginning(consumer.assignment());
            Map<TopicPartition, Long> ends = consumer.endOffsets(consumer.assignment());
            while (ends.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                consumer.poll(Duration.ofMillis(100)).forEach(action);
            }
        }
    }

    /** Returns whether an open transaction has appended to a partition of {@code topic}. */
    public boolean hasUncommittedRecords(String topic) {
        List<TopicPartition> partitions = IntStream.range(0, ClusterAdmin.getPartitionCount(cluster.getAdmin(), topic))
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        return getResult(cluster.getAdmin().describeProducers(partitions).all()).values().stream()
                .flatMap(partition -> partition.activeProducers().stream())
                .anyMatch(producer -> producer.currentTransactionStartOffset().isPresent());
    }

    private List<String> listTransactions(TransactionState state) {
        ListTransactionsOptions options = new ListTransactionsOptions().filterStates(List.of(state));
        return getResult(cluster.getAdmin().listTransactions(options).all()).stream()
                .map(TransactionListing::transactionalId)
                .filter(id -> id.startsWith(applicationId + "-"))
                .toList();
    }
}
