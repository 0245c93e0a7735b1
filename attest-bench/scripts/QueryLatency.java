import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Alternates periods with and without queries to random workers. A query's latency counts from its scheduled time, and
 * no query waits for another. Arguments: BOOTSTRAP FIRST_PORT WORKER_COUNT PERIOD_PAIRS SECONDS_PER_PERIOD.
 */
public final class QueryLatency {
    private static final int QUERIES_PER_SECOND = 200;
    private static final int SAMPLED_RESULT_COUNT = 50_000;
    private static final ExecutorService EXECUTOR = Executors.newCachedThreadPool();

    public static void main(String[] args) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            System.exit(1);
        });
        int firstPort = Integer.parseInt(args[1]);
        int workerCount = Integer.parseInt(args[2]);
        int periodSeconds = Integer.parseInt(args[4]);
        Map<String, Object> config = Map.of("bootstrap.servers", args[0], "isolation.level", "read_committed");
        var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
        consumer.assign(consumer.partitionsFor("merchant-totals").stream()
                .map(info -> new TopicPartition(info.topic(), info.partition()))
                .toList());
        List<String> merchants = new ArrayList<>();
        while (merchants.size() < SAMPLED_RESULT_COUNT) {
            consumer.poll(Duration.ofSeconds(1)).forEach(result -> merchants.add(result.key()));
        }
        Recorder waitsMs = new Recorder(3);
        EXECUTOR.execute(() -> {
            while (true) {
                consumer.poll(Duration.ofSeconds(1))
                        .forEach(result -> waitsMs.recordValue(System.currentTimeMillis() - result.timestamp()));
            }
        });
        // A result can be visible a moment before its commit.
        Thread.sleep(1_000);
        for (int pairIndex = 0; pairIndex < Integer.parseInt(args[3]); pairIndex++) {
            waitsMs.reset();
            Histogram latenciesUs = runQueries(merchants, firstPort, workerCount, periodSeconds);
            String waitsWithQueries = formatPercentiles(waitsMs.getIntervalHistogram(), 1);
            Thread.sleep(periodSeconds * 1_000L);
            System.out.println("p50/p99/max in ms: queries " + formatPercentiles(latenciesUs, 1_000) + ", results "
                    + waitsWithQueries + ", without queries " + formatPercentiles(waitsMs.getIntervalHistogram(), 1));
        }
        System.exit(0);
    }

    private static Histogram runQueries(List<String> merchants, int firstPort, int workerCount, int seconds)
            throws Exception {
        Recorder latenciesUs = new Recorder(3);
        List<Future<?>> queries = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (long index = 0; index < (long) seconds * QUERIES_PER_SECOND; index++) {
            long dueNanos = startNanos + index * 1_000_000_000 / QUERIES_PER_SECOND;
            while (System.nanoTime() < dueNanos) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            queries.add(EXECUTOR.submit(() -> {
                var random = ThreadLocalRandom.current();
                requestTotals(firstPort + random.nextInt(workerCount), merchants.get(random.nextInt(merchants.size())));
                latenciesUs.recordValue((System.nanoTime() - dueNanos) / 1_000);
                return null;
            }));
        }
        for (Future<?> query : queries) {
            query.get();
        }
        return latenciesUs.getIntervalHistogram();
    }

    /** Throws unless the response has the merchant's totals. */
    private static void requestTotals(int port, String merchant) throws IOException {
        URI uri = URI.create("http://127.0.0.1:" + port + "/totals?merchant=" + merchant);
        var connection = (HttpURLConnection) uri.toURL().openConnection();
        try (var input = connection.getResponseCode() == 200 ? connection.getInputStream() : connection.getErrorStream()) {
            String body = new String(input.readAllBytes(), StandardCharsets.UTF_8);
            if (!body.startsWith("{\"merchant\":\"" + merchant + "\",\"totals\":[{")) {
                throw new IOException(uri + " returned " + body);
            }
        }
    }

    private static String formatPercentiles(Histogram histogram, double unitsPerMs) {
        return String.format(
                "%.1f/%.1f/%.1f",
                histogram.getValueAtPercentile(50) / unitsPerMs,
                histogram.getValueAtPercentile(99) / unitsPerMs,
                histogram.getMaxValue() / unitsPerMs);
    }
}
