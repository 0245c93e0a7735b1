package dev.attest.faults.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the chart with Helm, and its rules and dashboard with a Prometheus that scrapes workers. {@code .ci/run} installs both. */
class DeploymentFilesIT {
    private static final Path HELM = Path.of(System.getProperty("user.home"), ".cache/attest/helm/bin/helm");
    private static final Path PROMETHEUS = Path.of("/usr/bin/prometheus");
    private static final Path CHART = Path.of("../packaging/helm").toAbsolutePath();
    private static final Path ALERTS = CHART.resolve("files/alerts.yaml");
    private static final String ALL_FEATURES =
            "--set=image=attest,autoscaling.enabled=true,monitoring.prometheusOperator=true";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final ObjectMapper JSON = new ObjectMapper();

    private int prometheusPort;

    @BeforeAll
    static void requirePrograms() {
        assumeTrue(
                Stream.of(HELM, PROMETHEUS).allMatch(Files::isExecutable)
                        || Boolean.getBoolean("deployment.isRequired"),
                HELM + " and " + PROMETHEUS + " exist");
    }

    @Test
    void chartRendersWithAndWithoutItsOptionalResources() {
        runProgram(HELM, "lint", "--strict", CHART, ALL_FEATURES).requireExitCode(0);

        assertThat(renderChart("--set=image=attest"))
                .contains("replicas: 3")
                .doesNotContain("HorizontalPodAutoscaler", "monitoring.coreos.com");
        assertThat(renderChart(ALL_FEATURES))
                .contains("HorizontalPodAutoscaler", "PodMonitor", "alert: AttestTaskHalted", "attest.json")
                .doesNotContain("  replicas:");
        assertThat(runProgram(HELM, "template", CHART).requireExitCode(1)).contains("image must name");
        assertThat(runProgram(HELM, "template", CHART, "--set=image=attest,applicationId=20270110")
                        .requireExitCode(1))
                .contains("applicationId");
    }

    @Test
    void alertsFireAtTheirThresholds() {
        runProgram("promtool", "test", "rules", "src/test/resources/alert-tests.yaml")
                .requireExitCode(0);
    }

    @Test
    void everyQueryHasDataFromWorkersWithTheArgumentsOfTheChart(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "chart", 4, Duration.ofDays(7), Workload.DEFAULT)) {
            List<Integer> ports = List.of(FreePorts.choosePort(), FreePorts.choosePort());
            Files.writeString(
                    directory.resolve("worker.properties"), "bootstrap.servers=" + cluster.getBootstrapServers());
            List<ChildProcess> workers = ports.stream()
                    .map(port -> cluster.startProcess("worker-" + port, createCommand(job, directory, port), Map.of()))
                    .toList();
            startPrometheus(cluster, directory, ports);
            job.startLoad(settings -> settings.setRate(500));

            String dashboard = Files.readString(CHART.resolve("files/dashboard.json"));
            List<String> queries = new ArrayList<>(JSON.readTree(dashboard).findValuesAsText("expr"));
            Pattern.compile("\\b(attest|disk)_\\w+")
                    .matcher(Files.readString(ALERTS))
                    .results()
                    .map(MatchResult::group)
                    .forEach(queries::add);
            assertThat(queries).hasSizeGreaterThan(30);
            queries.add("0 < rate(attest_busy_seconds_total[10s]) < 1");
            queries.forEach(this::waitForData);
            assertThat(requestJson("rules").findValuesAsText("health")).containsOnly("ok");

            workers.get(0).kill();
            waitForData("ALERTS{alertname='AttestStandbyMissing', application='chart'}");
            job.stopLoad();
            job.checkResults();
            assertThat(runQuery("ALERTS{severity='critical', alertstate='firing'}"))
                    .isEmpty();
            workers.get(1).kill();
            waitForData("ALERTS{alertname='AttestWorkersAbsent', application='chart'}");
        }
    }

    /** Replaces what Kubernetes would provide: the volumes, the pod's name and its own ports. */
    private static List<String> createCommand(PaymentsJob job, Path directory, int httpPort) {
        String manifest = renderChart("--set=image=attest,applicationId=%s,input=%s,output=%s,extraArguments={%s}"
                .formatted(
                        job.getApplicationId(),
                        job.getInputTopic(),
                        job.getOutputTopic(),
                        "--snapshot-store=" + directory.resolve("snapshots").toUri()));
        Stream<String> arguments = manifest.substring(manifest.indexOf("args:"), manifest.indexOf(" env:"))
                .lines()
                .map(String::strip)
                .filter(line -> line.startsWith("- "))
                .map(line -> line.substring(2)
                        .replace("\"", "")
                        .replace("/etc/attest", directory.toString())
                        .replace("/var/lib/attest", directory + "/$(POD_NAME)")
                        .replace("$(POD_NAME)", "pod-" + httpPort)
                        .replace("$(ZONE)", "")
                        .replace("=0.0.0.0", "=127.0.0.1")
                        .replace("=7400", "=0")
                        .replace("=9404", "=" + httpPort));
        return Stream.concat(Stream.of(Installation.getLauncher().toString()), arguments)
                .toList();
    }

    private void startPrometheus(LocalCluster cluster, Path directory, List<Integer> workerPorts) throws IOException {
        prometheusPort = FreePorts.choosePort();
        Path config = Files.writeString(directory.resolve("prometheus.yaml"), """
                global: { scrape_interval: 1s, evaluation_interval: 1s }
                rule_files: ["%s"]
                scrape_configs:
                  - job_name: workers
                    static_configs: [{ targets: %s, labels: { application: chart } }]
                """.formatted(
                ALERTS,
                workerPorts.stream().map(port -> "'127.0.0.1:" + port + "'").toList()));
        cluster.startProcess(
                "prometheus",
                List.of(
                        PROMETHEUS.toString(),
                        "--config.file=" + config,
                        "--storage.tsdb.path=" + directory.resolve("prometheus"),
                        "--web.listen-address=127.0.0.1:" + prometheusPort),
                Map.of());
    }

    private void waitForData(String query) {
        await(query)
                .atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> !runQuery(query).isEmpty());
    }

    private JsonNode runQuery(String query) throws IOException {
        String expanded = query.replace("$application", "chart").replace("$__rate_interval", "10s");
        return requestJson("query?query=" + URLEncoder.encode(expanded, StandardCharsets.UTF_8))
                .at("/data/result");
    }

    private JsonNode requestJson(String path) throws IOException {
        try (var response = URI.create("http://127.0.0.1:" + prometheusPort + "/api/v1/" + path)
                .toURL()
                .openStream()) {
            return JSON.readTree(response);
        }
    }

    private static String renderChart(String values) {
        return runProgram(HELM, "template", "payments", CHART, values).requireExitCode(0);
    }

    private static CommandResult runProgram(Object... command) {
        return CommandResult.runCommand(
                "", Stream.of(command).map(Object::toString).toList());
    }
}
