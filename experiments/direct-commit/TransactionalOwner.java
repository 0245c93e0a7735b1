import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The baseline: commit records and outputs in one Kafka transaction, on two transactional IDs in turn. */
final class TransactionalOwner implements Owner {
    private final CommitLog log;
    private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
    private Map<Integer, Long> claimOffsets;
    private int commitCount;

    TransactionalOwner(CommitLog log) {
        this.log = log;
        for (int index = 0; index < 2; index++) {
            Map<String, Object> config = Map.of("bootstrap.servers", log.run.bootstrap(), "linger.ms", "1000",
                    "retry.backoff.ms", "5", "batch.size", "65536", "enable.metrics.push", "false", "transaction.timeout.ms", "10000",
                    "transactional.id", "direct-commit-" + log.run.startMs() + "-" + log.tasks.get(0) + "-" + index);
            var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
            producer.partitionsFor(log.run.commitTopic());
            producer.partitionsFor(log.run.outputTopic());
            producers.add(producer);
        }
    }

    @Override
    public void acquireTasks() throws IOException {
        var secondFence = CompletableFuture.runAsync(producers.get(1)::initTransactions);
        producers.get(0).initTransactions();
        secondFence.join();
        claimOffsets = log.claimTasks(System.currentTimeMillis());
    }

    @Override
    public void commitEvents(int endIndex) {
        Map<Integer, Commit> commits = log.processEvents(endIndex, claimOffsets);
        var producer = producers.get(commitCount++ % producers.size());
        producer.beginTransaction();
        commits.forEach((task, commit) -> {
            producer.send(new ProducerRecord<>(log.run.commitTopic(), task, log.run.getKey(), commit.encodeRecord(false)));
            commit.outputs().forEach(output -> producer.send(new ProducerRecord<>(log.run.outputTopic(), task, log.run.getKey(), output)));
        });
        producer.commitTransaction();
        log.lastCommits.putAll(commits);
    }
}
