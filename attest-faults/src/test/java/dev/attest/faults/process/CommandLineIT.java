package dev.attest.faults.process;

import static dev.attest.faults.process.CommandResult.runAttest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Directories;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.cluster.Installation;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses only the commands, a non-Java client and HTTP, as an operator would. */
class CommandLineIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int PORT = 10 * FreePorts.choosePortPrefix();
    private static final String SERVER = "127.0.0.1:" + PORT;
    private static final String SERVER_OPTION = "--bootstrap-server=" + SERVER;

    @TempDir
    static Path directory;

    @BeforeAll
    static void startCluster() {
        // The cluster is detached, so it must also be stopped when the tests are interrupted.
        Runtime.getRuntime()
                .addShutdownHook(new Thread(() -> runAttest("cluster", "stop", "--directory=" + directory)));
        runAttest(
                        "cluster",
                        "start",
                        "--directory=" + directory,
                        "--brokers=1",
                        "--workers=1",
                        "--partitions=2",
                        "--port=" + PORT)
                .requireExitCode(0);
    }

    @AfterAll
    static void stopCluster() {
        runAttest("cluster", "stop", "--directory=" + directory).requireExitCode(0);
        assertThat(runAttest("cluster", "status", "--directory=" + directory).requireExitCode(1))
                .doesNotContain("running");
        assertThat(FreePorts.isFree(PORT)).isTrue();
    }

    @Test
    void servesANonJavaClientAndRejectsMalformedPayments() throws IOException {
        assumeTrue(
                CommandResult.runCommand("", List.of("sh", "-c", "command -v kcat"))
                                .exitCode()
                        == 0,
                "needs kcat");
        String payments = """
                shop|{"payment_id":"a","amount_minor":1250,"currency":"eur"}
                shop|{"payment_id":"b","currency":"EUR"}
                shop|not JSON
                shop|{"payment_id":"a","amount_minor":1,"currency":"EUR"}
                shop|{"payment_id":"b","amount_minor":-250,"currency":"EUR"}
                """;
        CommandResult.runCommand(payments, List.of("kcat", "-b", SERVER, "-P", "-t", "payments", "-K", "|"))
                .requireExitCode(0);
        runAttest("check", SERVER_OPTION).requireExitCode(0);

        List<String> consume = List.of(
                "kcat",
                "-b",
                SERVER,
                "-C",
                "-t",
                "merchant-totals",
                "-eq",
                "-K",
                "|",
                "-X",
                "isolation.level=read_committed");
        List<JsonNode> results = new ArrayList<>();
        for (String line : CommandResult.runCommand("", consume)
                .output()
                .lines()
                .filter(line -> line.startsWith("shop|"))
                .toList()) {
            results.add(new ObjectMapper().readTree(line.substring("shop|".length())));
        }
        assertThat(results)
                .extracting(result -> result.get("status").asText())
                .containsExactly("accepted", "rejected", "rejected", "duplicate", "accepted");
        assertThat(results.get(1).get("reason").asText()).contains("amount_minor");
        assertThat(results.get(4).get("total_minor").asLong()).isEqualTo(1000);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(runAttest("get", SERVER_OPTION, "--search", "shop")
                                .requireExitCode(0))
                        .contains("\"totals\":[{\"currency\":\"EUR\",\"total_minor\":1000,\"payment_count\":2}]"));
    }

    @Test
    void loadsChecksAndReportsStatus() throws IOException {
        runAttest(
                        "load",
                        SERVER_OPTION,
                        "--count=5000",
                        "--malformed=0.05",
                        "--ids=mixed",
                        "--transaction-size=100",
                        "--aborts=0.2")
                .requireExitCode(0);
        assertThat(runAttest("check", SERVER_OPTION).requireExitCode(0)).contains("PASSED");
        JsonNode tasks = new ObjectMapper()
                .readTree(runAttest("status", SERVER_OPTION, "--json").output())
                .get("tasks");
        assertThat(tasks).extracting(task -> task.get("phase").asText()).containsExactly("RUNNING", "RUNNING");
        assertThat(runAttest("get", SERVER_OPTION, "merchant-0").requireExitCode(0))
                .contains("total_minor");
        assertThat(runAttest("get", SERVER_OPTION, "unknown").requireExitCode(1))
                .contains("no accepted payment");
        runAttest("cluster", "status", "--directory=" + directory).requireExitCode(0);

        runAttest("cluster", "create-topics", SERVER_OPTION, "--output=unwritten", "--partitions=2")
                .requireExitCode(0);
        assertThat(runAttest("check", SERVER_OPTION, "--output=unwritten", "--timeout=2s")
                        .requireExitCode(1))
                .contains("MISSING");
    }

    /** A fence gives the producer a fatal error, as a paused broker can. */
    @Test
    void loadCommitsEachEventOnceAfterAFailedTransaction() {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", SERVER));
                var consumer = new KafkaConsumer<>(
                        Map.<String, Object>of("bootstrap.servers", SERVER, "isolation.level", "read_committed"),
                        new StringDeserializer(),
                        new StringDeserializer())) {
            ClusterAdmin.createTopic(admin, "fenced", 1, Map.of());
            TopicPartition partition = new TopicPartition("fenced", 0);
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            var load = CompletableFuture.supplyAsync(
                    () -> runAttest(
                            "load",
                            SERVER_OPTION,
                            "--input=fenced",
                            "--count=500",
                            "--rate=100",
                            "--duplicates=0",
                            "--transaction-size=10"),
                    task -> new Thread(task).start());
            await().atMost(TIMEOUT)
                    .pollInSameThread()
                    .until(() -> consumer.endOffsets(List.of(partition)).get(partition) > 0);
            List<String> loadIds = ClusterAdmin.listAllTransactions(admin).stream()
                    .map(TransactionListing::transactionalId)
                    .filter(id -> id.startsWith("load-"))
                    .toList();
            ClusterAdmin.getResult(admin.fenceProducers(loadIds).all());

            assertThat(load.join().requireExitCode(0)).contains("Committed 500 events");
            long endOffset = ClusterAdmin.getResult(admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                            .partitionResult(partition))
                    .offset();
            List<String> values = new ArrayList<>();
            await().atMost(TIMEOUT).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                return consumer.position(partition) >= endOffset;
            });
            assertThat(values).hasSize(500).doesNotHaveDuplicates();
        }
    }

    @Test
    void namesTheCauseOfBadConfiguration() throws IOException {
        String stateOption = "--state-directory=" + directory.resolve("unused");
        Path config = Files.writeString(directory.resolve("bad.properties"), "\uFEFFproducer.acks=1\r\n");
        assertThat(runAttest("payments", SERVER_OPTION, stateOption, "--config=" + config)
                        .requireExitCode(2))
                .contains("producer.acks");
        Files.writeString(config, "memory.budget.bytes=8000000000000000");
        assertThat(runAttest("payments", SERVER_OPTION, stateOption, "--config=" + config)
                        .requireExitCode(2))
                .contains("memory.budget.bytes", "exceeds the memory");
        assertThat(runAttest("payments", SERVER_OPTION, stateOption, "--application-id=other", "--input=absent")
                        .requireExitCode(2))
                .contains("absent");
        assertThat(runAttest("payments", SERVER_OPTION, "--state-directory=" + directory.resolve("worker-0"))
                        .requireExitCode(2))
                .contains("lock");
        assertThat(runAttest("cluster", "start", "--directory=" + directory).requireExitCode(2))
                .contains("is running");
    }

    @Test
    void servesHealthAndMetricsThenResetsOnlyWhenStopped() throws IOException, InterruptedException {
        String applicationOption = "--application-id=second";
        runAttest("cluster", "create-topics", SERVER_OPTION, "--input=in", "--output=out", "--partitions=2")
                .requireExitCode(0);
        runAttest("load", SERVER_OPTION, "--input=in", "--count=100").requireExitCode(0);
        int httpPort = FreePorts.choosePort();
        Path stateDirectory = directory.resolve("second");
        List<String> command = List.of(
                Installation.getLauncher().toString(),
                "payments",
                SERVER_OPTION,
                applicationOption,
                "--input=in",
                "--output=out",
                "--state-directory=" + stateDirectory,
                "--http-port=" + httpPort);
        try (ChildProcess worker = new ChildProcess(
                        command, Map.of(), directory.resolve("second.log"), ChildProcess.Lifetime.ATTACHED)
                .start()) {
            runAttest("check", SERVER_OPTION, "--input=in", "--output=out").requireExitCode(0);
            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(sendRequest(httpPort, "/metrics").body())
                                    .contains(
                                            "attest_outputs_committed_total 100.0",
                                            "attest_tasks{phase=\"RUNNING\"} 2.0",
                                            "attest_task_input_lag{task=\"1\"} 0.0",
                                            "attest_commit_latency_seconds_bucket",
                                            "attest_verdicts_total{",
                                            "attest_disk_bytes",
                                            "disk_free_bytes",
                                            "jvm_memory_used_bytes"));
            assertThat(sendRequest(httpPort, "/live").statusCode()).isEqualTo(200);
            assertThat(sendRequest(httpPort, "/ready").statusCode()).isEqualTo(200);

            assertThat(runAttest("reset", SERVER_OPTION, applicationOption, "--execute")
                            .requireExitCode(1))
                    .contains("is running");
            assertThat(worker.stop()).isZero();
            assertThat(runAttest("reset", SERVER_OPTION, applicationOption, "--dry-run")
                            .requireExitCode(0))
                    .contains("Would delete topic second-changelog");
            runAttest("verify", SERVER_OPTION, applicationOption, "--state-directory=" + stateDirectory)
                    .requireExitCode(0);
            runAttest("reset", SERVER_OPTION, applicationOption, "--execute").requireExitCode(0);

            Directories.deleteRecursively(stateDirectory);
            worker.start();
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(
                            () -> assertThat(sendRequest(httpPort, "/metrics").body())
                                    .contains("attest_outputs_committed_total 100.0"));
            assertThat(runAttest("check", SERVER_OPTION, "--input=in", "--output=out")
                            .requireExitCode(1))
                    .contains("REPEATED");
        }
    }

    private static HttpResponse<String> sendRequest(int port, String path) throws IOException, InterruptedException {
        return HttpClient.newHttpClient()
                .send(
                        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
    }
}
