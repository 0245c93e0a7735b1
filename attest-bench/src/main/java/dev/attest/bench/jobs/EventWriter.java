package dev.attest.bench.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.harness.load.Mixer;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;

/** Writes a job's input and feeds its model. A backlog is one transaction, so all of it becomes visible at once. */
final class EventWriter implements AutoCloseable {
    private static final long EARLIEST_TIME_MS = 1_600_000_000_000L;

    /** A backlog ends this long after a window does, so its last results are those of that window. */
    private static final long WINDOW_OFFSET_MS = 500;

    private static final int EVENTS_PER_TABLE_UPDATE = 5;

    private final JobSpec spec;
    private final InputShape shape;
    private final int partitionCount;
    private final SplittableRandom random;
    private final JobModel model;
    private final KafkaProducer<String, String> producer;
    private long timeMs;
    private boolean isTableFilled;

    EventWriter(String bootstrapServers, JobSpec spec, InputShape shape, int partitionCount, long seed) {
        this.spec = spec;
        this.shape = shape;
        this.partitionCount = partitionCount;
        random = new SplittableRandom(seed);
        model = new JobModel(spec);
        timeMs = EARLIEST_TIME_MS / spec.windowMs() * spec.windowMs() + WINDOW_OFFSET_MS;
        producer = createBacklogProducer(bootstrapServers, spec);
    }

    static KafkaProducer<String, String> createBacklogProducer(String bootstrapServers, JobSpec spec) {
        Map<String, Object> properties = Map.ofEntries(
                Map.entry("bootstrap.servers", bootstrapServers),
                Map.entry("transactional.id", "input-of-" + spec.applicationId()),
                Map.entry("transaction.timeout.ms", 600_000),
                Map.entry("compression.type", "lz4"),
                Map.entry("batch.size", 64 << 10),
                Map.entry("linger.ms", 100));
        var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        return producer;
    }

    ResultDigest getExpectedResults() {
        return model.getResults();
    }

    /** Writes events that stay invisible until {@link #commitBacklog}. */
    void writeBacklog(long eventCount) {
        producer.beginTransaction();
        boolean hasTable = spec.kind() == JobKind.JOINS;
        for (int index = 0; hasTable && !isTableFilled && index < shape.keyCount(); index++) {
            updateTable(index);
        }
        isTableFilled = true;
        for (long index = 0; index < eventCount; index++) {
            timeMs++;
            if (hasTable && index % EVENTS_PER_TABLE_UPDATE == 0) {
                updateTable(shape.drawKeyIndex(random));
            } else {
                String card = formatKey("card-", shape.drawKeyIndex(random));
                String merchant = formatKey("merchant-", shape.drawKeyIndex(random));
                int amount = random.nextInt(100_000);
                int partition = sendRecord(spec.getEventTopic(), card, amount + "," + merchant);
                model.addEvent(partition, timeMs, card, amount, merchant);
            }
        }
        producer.flush();
    }

    void commitBacklog() {
        producer.commitTransaction();
    }

    /** Keeps the owner, because a worker can see the commit on one of the two topics first. */
    private void updateTable(int keyIndex) {
        String card = formatKey("card-", keyIndex);
        String owner = formatKey("owner-", ~keyIndex);
        model.setOwner(card, owner);
        sendRecord(spec.getTableTopic(), card, owner + "," + timeMs);
    }

    /** Returns the partition. */
    private int sendRecord(String topic, String key, String value) {
        int partition = Utils.toPositive(Utils.murmur2(key.getBytes(UTF_8))) % partitionCount;
        // A failure surfaces in commitTransaction().
        var unused = producer.send(new ProducerRecord<>(topic, partition, timeMs, key, value));
        return partition;
    }

    private static String formatKey(String prefix, int index) {
        return prefix + HexFormat.of().toHexDigits(Mixer.mix(index));
    }

    @Override
    public void close() {
        producer.close();
    }
}
