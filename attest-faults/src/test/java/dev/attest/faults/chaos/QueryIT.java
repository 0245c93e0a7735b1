package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Partitioner;
import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.load.Workload;
import dev.attest.harness.proxy.ProxyRule;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every worker gives a merchant's current totals or an error. */
class QueryIT {
    private static final int PARTITION_COUNT = 6;
    private static final int MERCHANT_COUNT = 300;

    @TempDir
    static Path directory;

    @AutoClose
    static ProxiedCluster brokers;

    private final HttpClient http = HttpClient.newHttpClient();
    private final List<String> urls = new ArrayList<>();
    private final List<ChildProcess> workers = new ArrayList<>();
    private int paymentCount;

    @AutoClose
    private final KafkaProducer<String, String> producer = new KafkaProducer<>(
            Map.of("bootstrap.servers", brokers.cluster().getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer());

    @BeforeAll
    static void startBroker() {
        brokers = ProxiedCluster.start(directory, 1, BrokerOptions.createForTests());
    }

    @Test
    void everyWorkerFindsAMerchantWhereverItsProducerPutIt() {
        int foreignPartition = (selectPartition("pinned") + 1) % PARTITION_COUNT;
        try (PaymentsJob job = startJob("routing", foreignPartition, unchecked -> {
            sendPayment(unchecked, "pinned", foreignPartition);
            sendPayment(unchecked, "split", selectPartition("split"));
            sendPayment(unchecked, "split", (selectPartition("split") + 1) % PARTITION_COUNT);
        })) {
            sendPayment(job, "a b&c", selectPartition("a b&c"));
            for (int index = 0; index < MERCHANT_COUNT; index++) {
                sendPayment(job, "shop-" + index, selectPartition("shop-" + index));
            }
            producer.flush();
            // The checker would report the split merchant.
            for (int index = 0; index < MERCHANT_COUNT; index++) {
                String parameters = "merchant=shop-" + index;
                ClusterAdmin.waitUntil(
                        parameters, () -> sendRequest(0, parameters).startsWith("200"));
            }

            for (int worker = 0; worker < urls.size(); worker++) {
                for (int index = 0; index < MERCHANT_COUNT; index++) {
                    assertThat(waitForAnswer(worker, "merchant=shop-" + index)).contains(formatTotal(1));
                }
                assertThat(waitForAnswer(worker, "merchant=pinned"))
                        .contains(formatTotal(1), "\"partition\":" + foreignPartition);
                assertThat(waitForAnswer(worker, "merchant=split")).startsWith("409");
                assertThat(waitForAnswer(worker, "merchant=split&partition=" + selectPartition("split")))
                        .contains(formatTotal(1));
                assertThat(waitForAnswer(worker, "merchant=unknown")).startsWith("404");
            }
            for (String invalid : List.of("", "merchant=a&merchant=b", "merchant=a&partition=6", "merchant=a&x=1")) {
                assertThat(sendRequest(0, invalid)).startsWith("400");
            }
            assertThat(CommandResult.runAttest("get", "--url=" + urls.get(1), "a b&c")
                            .output())
                    .contains(formatTotal(1))
                    .isEqualTo(job.runCommand("get", "--search", "a b&c").output());
            assertThat(job.runCommand("get", "--search", "split").requireExitCode(1))
                    .contains("separate totals");
            assertThat(job.runCommand("get", "split").requireExitCode(1)).contains("separate totals");
        }
    }

    @Test
    void importThatContradictsALearnedPartitionerIsFoundByEveryWorker() throws IOException {
        int foreignPartition = 0;
        while (foreignPartition == selectPartition("pinned") || foreignPartition == selectPartition("shop-0")) {
            foreignPartition++;
        }
        try (PaymentsJob job = startJob("imported", foreignPartition + 1, unchecked -> {})) {
            for (int index = 0; index < MERCHANT_COUNT; index++) {
                sendPayment(job, "shop-" + index, selectPartition("shop-" + index));
            }
            producer.flush();
            job.checkResults();
            for (int worker = 0; worker < urls.size(); worker++) {
                assertThat(waitForAnswer(worker, "merchant=pinned")).startsWith("404");
            }

            Path totals = Files.write(
                    directory.resolve("totals.csv"),
                    List.of(
                            "merchant_id,currency,total_minor,payment_count,partition",
                            "pinned,EUR,700,7," + foreignPartition,
                            "shop-0,EUR,700,7," + foreignPartition));
            job.runCommand(
                            "import",
                            "--partitioner=crc32",
                            "--input=" + job.getInputTopic(),
                            "--progress-directory=" + directory,
                            totals.toString())
                    .requireExitCode(0);

            for (int worker = 0; worker < urls.size(); worker++) {
                assertThat(waitForAnswer(worker, "merchant=pinned"))
                        .contains(formatTotal(7), "\"partition\":" + foreignPartition);
                assertThat(waitForAnswer(worker, "merchant=shop-0")).startsWith("409");
            }
        }
    }

    @Test
    void replacedOwnerNeverAnswersFromItsOldState() {
        try (PaymentsJob job = startJob("replaced", 0, unchecked -> {})) {
            commitPayment(job);
            // A worker that loses the task just before it is cut off forwards the query, so that round shows nothing.
            int count = 1;
            while (!isQueryRefusedByCutOffOwner(job, ++count)) {
                assertThat(count)
                        .as("rounds in which the task moved before the cut")
                        .isLessThan(6);
            }

            int pausedOwner = findOwner(job);
            workers.get(pausedOwner).pause();
            commitPayment(job);
            workers.get(pausedOwner).resume();
            assertThat(waitForAnswer(pausedOwner, "merchant=shop&partition=0")).contains(formatTotal(count + 1));
        }
    }

    /** Commits payment number {@code count} while the owner is cut off. That worker must refuse, or include the payment. */
    private boolean isQueryRefusedByCutOffOwner(PaymentsJob job, int count) {
        job.waitForRunningTasks(status -> status.countTasksWithoutStandby() == 0
                && status.workers().stream().allMatch(row -> row.runningCount() == PARTITION_COUNT / workers.size()));
        for (int index = 0; index < workers.size(); index++) {
            assertThat(waitForAnswer(index, "merchant=shop")).contains(formatTotal(count - 1));
        }
        int owner = findOwner(job);
        boolean isRefused;

        // The owner can neither send heartbeats nor read of its replacement, but still reaches its peers.
        try (ProxyRule unused = brokers.proxy()
                .addRule(
                        ProxyRule.Action.HOLD_REQUEST,
                        request -> request.isFrom(PaymentsJob.getWorkerName(owner + 1)))) {
            commitPayment(job);
            String response = sendRequest(owner, "merchant=shop&partition=0");
            isRefused = response.startsWith("503");
            if (!isRefused) {
                assertThat(response).contains(formatTotal(count));
            }
            assertThat(waitForAnswer((owner + 1) % urls.size(), "merchant=shop"))
                    .contains(formatTotal(count));
        }
        assertThat(waitForAnswer(owner, "merchant=shop")).contains(formatTotal(count));
        return isRefused;
    }

    /** Starts workers with the default partitioner on a state whose merchants in {@code customPartition} fit no hash. */
    private PaymentsJob startJob(String applicationId, int customPartition, Consumer<PaymentsJob> sendUnchecked) {
        PaymentsJob job = new PaymentsJob(
                brokers.cluster(), directory, applicationId, PARTITION_COUNT, Duration.ofDays(7), Workload.DEFAULT);
        job.setCheckedPartitioner("any");
        ChildProcess uncheckedWorker = job.startWorker("--partitioner=any");
        for (int index = 0; index < 20; index++) {
            sendPayment(job, "custom-" + index, customPartition);
        }
        sendUnchecked.accept(job);
        producer.flush();
        job.checkResults();
        uncheckedWorker.kill();
        while (workers.size() < 3) {
            int port = FreePorts.choosePort();
            urls.add("http://127.0.0.1:" + port);
            workers.add(job.startWorker("--query-port=" + port));
        }
        job.waitForRunningTasks(status ->
                status.workers().stream().filter(row -> row.runningCount() > 0).count() == workers.size());
        return job;
    }

    /** Returns the index in {@link #workers}, which lacks the job's first worker. */
    private static int findOwner(PaymentsJob job) {
        return Integer.parseInt(job.waitForRunningTasks(status -> true)
                        .tasks()
                        .get(0)
                        .worker()
                        .replace("worker-", ""))
                - 1;
    }

    private static int selectPartition(String merchant) {
        return Partitioner.CRC32.selectPartition(merchant.getBytes(StandardCharsets.UTF_8), PARTITION_COUNT);
    }

    private void commitPayment(PaymentsJob job) {
        sendPayment(job, "shop", 0);
        producer.flush();
        job.checkResults();
    }

    private void sendPayment(PaymentsJob job, String merchant, int partition) {
        String value = "{\"payment_id\":\"p-" + paymentCount++ + "\",\"amount_minor\":100,\"currency\":\"EUR\"}";
        var unused = producer.send(new ProducerRecord<>(job.getInputTopic(), partition, merchant, value));
    }

    private static String formatTotal(int count) {
        return "\"total_minor\":" + 100 * count + ",\"payment_count\":" + count + "}";
    }

    /** Returns the first response that is not 503. */
    private String waitForAnswer(int worker, String parameters) {
        AtomicReference<String> response = new AtomicReference<>();
        ClusterAdmin.waitUntil("an answer to " + parameters, () -> {
            response.set(sendRequest(worker, parameters));
            return !response.get().startsWith("503");
        });
        return response.get();
    }

    /** Returns the status code and the body. */
    private String sendRequest(int worker, String parameters) {
        try {
            HttpResponse<String> response = http.send(
                    HttpRequest.newBuilder(URI.create(urls.get(worker) + "/totals?" + parameters))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            return response.statusCode() + " " + response.body();
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
