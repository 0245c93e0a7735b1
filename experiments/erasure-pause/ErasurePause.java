import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringSerializer;

/** Fills one task, and measures the longest gap between its probe records during each of three erasures. */
public final class ErasurePause {
    private static final Topic<String, String> INPUT = Topic.of("payments", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, byte[]> ITEMS =
            KeyValueSpec.of("items", Serdes.String(), Serdes.ByteArray());
    private static final int ITEMS_PER_RECORD = 100;
    private static final int VALUE_BYTES = 36;
    private static final String PROBE = "probe";

    private static final AtomicLong lastProbeNs = new AtomicLong();
    private static final AtomicLong maxGapNs = new AtomicLong();

    public static void main(String[] arguments) throws Exception {
        String server = arguments[0];
        Path directory = Path.of(arguments[1]);
        long entryCount = Long.parseLong(arguments[2]);
        long largeCount = Long.parseLong(arguments[3]);
        Path settings = Files.writeString(
                directory.resolve("worker.properties"),
                "bootstrap.servers=" + server + "\napplication.id=erasure-pause\nreplication.factor=1\nstate.dir="
                        + directory.resolve("state"));
        var prober = Executors.newSingleThreadScheduledExecutor();
        try (RunningWorker worker = Attest.start(createApplication(), AttestConfig.load(settings));
                var producer = new KafkaProducer<>(
                        Map.<String, Object>of("bootstrap.servers", server),
                        new StringSerializer(),
                        new StringSerializer())) {
            for (long first = 0; first < entryCount; first += ITEMS_PER_RECORD) {
                String subject = first < largeCount ? "large" : "customer-" + first;
                producer.send(new ProducerRecord<>("payments", subject, Long.toString(first)));
            }
            prober.scheduleAtFixedRate(
                    () -> producer.send(new ProducerRecord<>("payments", PROBE, "")), 0, 50, TimeUnit.MILLISECONDS);
            while (lastProbeNs.get() == 0) {
                Thread.sleep(100);
            }
            Thread.sleep(10_000);
            System.out.printf(
                    "%,d entries, %,d MB on disk, heap of %,d MB%n",
                    entryCount, measureBytes(directory.resolve("state")) >> 20, Runtime.getRuntime().maxMemory() >> 20);
            // A task's first tombstone costs a second pass.
            for (String subject : new String[] {"unknown", "customer-" + largeCount, "large"}) {
                maxGapNs.set(0);
                long startNs = System.nanoTime();
                worker.eraseSubject(subject.getBytes(UTF_8)).join();
                long durationNs = System.nanoTime() - startNs;
                Thread.sleep(2_000);
                requireCount(worker, subject, 0);
                System.out.printf(
                        "%s: the call took %.1f s, and the task paused for %.1f s%n",
                        subject, durationNs / 1e9, maxGapNs.get() / 1e9);
            }
            requireCount(worker, "customer-" + (largeCount + ITEMS_PER_RECORD), ITEMS_PER_RECORD);
            System.out.println("The erased entries are gone, and those of another subject remain.");
        } finally {
            prober.shutdownNow();
        }
    }

    private static Application createApplication() {
        return Application.builder()
                .addStore(ITEMS)
                .addErasure(ITEMS, key -> key.substring(0, key.indexOf('/')).getBytes(UTF_8))
                .addInput(INPUT, task -> record -> {
                    if (record.requireKey().equals(PROBE)) {
                        long nowNs = System.nanoTime();
                        long previousNs = lastProbeNs.getAndSet(nowNs);
                        maxGapNs.accumulateAndGet(previousNs == 0 ? 0 : nowNs - previousNs, Math::max);
                        return;
                    }
                    long first = Long.parseLong(record.requireValue());
                    SplittableRandom random = new SplittableRandom(first);
                    for (long item = first; item < first + ITEMS_PER_RECORD; item++) {
                        byte[] value = new byte[VALUE_BYTES];
                        random.nextBytes(value);
                        task.getKeyValueStore(ITEMS).put(record.requireKey() + "/" + item, value);
                    }
                })
                .build();
    }

    private static void requireCount(RunningWorker worker, String subject, long expected) {
        long actual = worker.readCommitted(
                        0, state -> state.getKeyValueStore(ITEMS).scanPrefix(subject + "/").count())
                .join();
        if (actual != expected) {
            throw new IllegalStateException(subject + " has " + actual + " entries instead of " + expected);
        }
    }

    private static long measureBytes(Path directory) throws IOException {
        try (var files = Files.walk(directory)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
