package dev.attest.faults.log;

import static dev.attest.faults.log.SecuredBroker.LOGIN_MODULE;
import static dev.attest.faults.log.SecuredBroker.PASSWORD;
import static dev.attest.faults.log.SecuredBroker.SCRAM_MODULE;
import static dev.attest.faults.log.SecuredBroker.createLogin;
import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.config.AttestConfig;
import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.log.kafka.Preflight;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.internals.SecurityUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A worker on a SASL_SSL listener, with the ACLs that {@code docs/configuration.md} lists. The test's own clients use a
 * plaintext listener, as a super user.
 */
class SecuredBrokerIT {
    private static SecuredBroker broker;
    private static Path directory;
    private static LocalCluster cluster;
    private static Map<String, Object> clientSettings;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        broker = SecuredBroker.start(
                directory,
                BrokerOptions.createForTests()
                        .withProperty(
                                "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
                        .withProperty("super.users", "User:ANONYMOUS"));
        cluster = broker.cluster();
        clientSettings = broker.clientSettings();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void workerRunsAndRecoversWithTheDocumentedAclsAndPublishesItsOffsets() throws IOException {

        try (PaymentsJob job =
                new PaymentsJob(cluster, directory, "secured", 4, Duration.ofDays(7), Workload.DEFAULT)) {
            createAcls(readDocumentedAcls("secured", job.getInputTopic(), job.getOutputTopic()));
            checkPartitionCountWithoutAlterAcl(job);
            // The first start sees another application whose control topic it may not read.
            Topics.createInternal("visible").listAll().forEach(topic -> cluster.createTopic(topic, 1));
            createAcls(List.of(new AclBinding(
                    new ResourcePattern(ResourceType.TOPIC, "visible-", PatternType.PREFIXED),
                    new AccessControlEntry("User:worker", "*", AclOperation.DESCRIBE, AclPermissionType.ALLOW))));
            ChildProcess worker = cluster.startProcess("worker", createCommand(job, clientSettings), Map.of());
            job.sendEvents(2_000);
            job.checkResults();
            worker.restart();
            job.resendAndCheck();

            // The query of kafka-consumer-groups --describe. The input is not transactional, so offsets count events.
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(getResult(cluster.getAdmin()
                                            .listConsumerGroupOffsets("secured")
                                            .partitionsToOffsetAndMetadata())
                                    .entrySet()
                                    .stream()
                                    .filter(entry -> entry.getKey().topic().equals(job.getInputTopic()))
                                    .mapToLong(entry -> entry.getValue().offset())
                                    .sum())
                            .isEqualTo(4_000));
            assertThat(worker.readLog())
                    .contains("'visible' is not compared")
                    .doesNotContain(PASSWORD, "Authorization");

            Map<String, Object> wrongPassword = new HashMap<>(clientSettings);
            wrongPassword.put("sasl.jaas.config", createLogin("wrong-" + PASSWORD));
            worker.kill();
            assertThat(CommandResult.runCommand("", createCommand(job, wrongPassword))
                            .requireExitCode(2))
                    .contains("Authentication failed")
                    .doesNotContain(PASSWORD);
        }
    }

    /** The second worker gets tasks only if the first one reads the control and heartbeat topics again. */
    @ParameterizedTest
    @ValueSource(strings = {"denied", "unauthenticated"})
    void workerRecoversByItselfAfterLosingAccessToEveryTopic(String fault) throws Exception {
        broker.setScramPassword(PASSWORD);
        Map<String, Object> settings = new HashMap<>(clientSettings);
        settings.put("sasl.mechanism", "SCRAM-SHA-256");
        settings.put("sasl.jaas.config", createLogin(PASSWORD).replace(LOGIN_MODULE, SCRAM_MODULE));

        try (PaymentsJob job = new PaymentsJob(cluster, directory, fault, 4, Duration.ofDays(7), Workload.DEFAULT)) {
            createAcls(readDocumentedAcls(fault, job.getInputTopic(), job.getOutputTopic()));
            List<String> command = new ArrayList<>(createCommand(job, settings));
            command.set(command.size() - 1, "--state-directory=" + directory.resolve(fault));
            try (ChildProcess worker = cluster.startProcess(fault, command, Map.of())) {
                job.sendEvents(2_000);
                job.checkResults();
                AclBinding denial = new AclBinding(
                        new ResourcePattern(ResourceType.TOPIC, "denied-", PatternType.PREFIXED),
                        new AccessControlEntry("User:worker", "*", AclOperation.ALL, AclPermissionType.DENY));
                if (fault.equals("denied")) {
                    createAcls(List.of(denial));
                } else {
                    broker.setScramPassword("changed-" + PASSWORD);
                    await().atMost(Duration.ofMinutes(1))
                            .until(() -> worker.readLog().contains("uthentication"));
                }
                job.sendEvents(2_000);
                Thread.sleep(4_000);
                broker.setScramPassword(PASSWORD);
                getResult(cluster.getAdmin()
                        .deleteAcls(List.of(denial.toFilter()))
                        .all());
                job.resendAndCheck();
                job.startWorker();
                job.waitForRunningTasks(status -> status.workers().size() == 2
                        && status.workers().stream().allMatch(row -> row.runningCount() > 0));
                worker.requireAlive();
            }
        }
    }

    @Test
    void libraryJobIsRefusedWhileTheAclsHideOtherTransactionalIds() throws IOException {
        Stream.of("library-input", "library-output").forEach(topic -> cluster.createTopic(topic, 1));
        createAcls(readDocumentedAcls("hidden", "library-input", "library-output"));
        Topic<String, String> output = Topic.of("library-output", Serdes.String(), Serdes.String());
        Application application = Application.builder()
                .addOutput(output)
                .addInput(Topic.of("library-input", Serdes.String(), Serdes.String()), Processors.forward(output))
                .build();
        try (KafkaFixture fixture = new KafkaFixture(cluster.getBootstrapServers())) {
            fixture.settings.putAll(clientSettings);
            fixture.settings.put("application.id", "hidden");
            fixture.settings.put(
                    AttestConfig.STATE_DIR, directory.resolve("hidden").toString());
            assertThatThrownBy(() -> Attest.start(application, AttestConfig.of(fixture.settings)))
                    .hasMessageContaining("Describe on all transactional IDs");
            assertThat(Attest.checkCluster(application, AttestConfig.of(fixture.settings))
                            .problems())
                    .singleElement()
                    .asString()
                    .contains("Describe on all transactional IDs");

            assertThat(Attest.checkCluster(application, AttestConfig.of(fixture.settings))
                            .problems())
                    .singleElement()
                    .asString()
                    .contains("Describe on all transactional IDs");

            fixture.settings.put(AttestConfig.TRANSACTIONAL_IDS_HIDDEN, "true");
            Attest.start(application, AttestConfig.of(fixture.settings)).close();
        }
    }

    @Test
    void everyDocumentedAclIsNeeded() throws IOException {
        int aclCount = readDocumentedAcls("any", "input", "output").size();
        assertThat(aclCount).isGreaterThan(5);
        for (int omitted = 0; omitted <= aclCount; omitted++) {
            try (KafkaFixture fixture = new KafkaFixture(cluster.getBootstrapServers())) {
                String id = fixture.topics.applicationId();
                Topics topics = new Topics(id, List.of("input-of-" + id), List.of("output-of-" + id), List.of());
                Stream.concat(topics.inputs().stream(), topics.outputs().stream())
                        .forEach(topic -> cluster.createTopic(topic, 1));
                List<AclBinding> acls = readDocumentedAcls(
                        id, topics.inputs().get(0), topics.outputs().get(0));
                AclBinding removed = omitted < aclCount ? acls.remove(omitted) : null;
                createAcls(acls);
                if (removed != null) {
                    // The transaction log has the same name for every application.
                    getResult(cluster.getAdmin()
                            .deleteAcls(List.of(removed.toFilter()))
                            .all());
                    MetadataBarrier.waitForBrokers(cluster.getAdmin());
                }
                fixture.settings.putAll(clientSettings);
                checkPreflight(fixture, topics, removed);
                if (removed == null) {
                    useEveryOperation(fixture, topics);
                } else if (removed.pattern().resourceType() != ResourceType.GROUP) {
                    // Without the group's ACL, only the copy of the offsets is lost.
                    assertThatThrownBy(() -> useEveryOperation(fixture, topics), "without %s", removed)
                            .hasMessageContaining("AuthorizationException");
                }
            }
        }
    }

    private static void checkPreflight(KafkaFixture fixture, Topics topics, AclBinding removed) {
        List<String> problems = Preflight.checkCluster(
                        AttestConfig.of(fixture.settings), topics, (log, description, absentTopics) -> List.of())
                .problems();
        if (removed == null) {
            assertThat(problems).isEmpty();
        } else {
            assertThat(problems)
                    .as("without %s", removed)
                    .isNotEmpty()
                    .allSatisfy(problem -> assertThat(problem)
                            .startsWith("The ACL "
                                    + SecurityUtils.operationName(
                                            removed.entry().operation()) + " on ")
                            .contains(removed.pattern().name()));
        }
    }

    @Test
    void preflightListsEveryProblemAtOnceAndChangesNothing() throws IOException {
        getResult(cluster.getAdmin()
                .createTopics(
                        List.of(new NewTopic("compacted", 1, (short) 1).configs(Map.of("cleanup.policy", "compact"))))
                .all());
        List<AclBinding> acls = readDocumentedAcls("new", "compacted", "absent");
        acls.removeIf(acl -> acl.pattern().resourceType() != ResourceType.TOPIC);
        createAcls(acls);
        MetadataBarrier.waitForBrokers(cluster.getAdmin());
        Set<String> topicNames = getResult(cluster.getAdmin().listTopics().names());

        String output = CommandResult.runAttest(
                        "preflight",
                        "--config=" + writeSettings(clientSettings),
                        "--application-id=new",
                        "--input=compacted",
                        "--output=absent")
                .requireExitCode(1);

        assertThat(output)
                .contains(
                        "The ACL Write on transactional IDs with the prefix new- is missing",
                        "The ACL Read on group new is missing",
                        "Output topic absent does not exist",
                        "Topic compacted has cleanup.policy=compact",
                        "FAILED: 4 problem(s)");
        assertThat(getResult(cluster.getAdmin().listTopics().names())).isEqualTo(topicNames);
    }

    private static void checkPartitionCountWithoutAlterAcl(PaymentsJob job) {
        try (KafkaFixture fixture = new KafkaFixture(cluster.getBootstrapServers())) {
            fixture.settings.putAll(clientSettings);
            try (Log log = KafkaLog.connect(AttestConfig.of(fixture.settings), job.getApplicationId())) {
                assertThat(fixture.waitFor(log.describeTopics(List.of(job.getInputTopic())))
                                .topics())
                        .hasSize(1);
                assertThat(fixture.waitFor(log.isForgottenProducer(Long.MAX_VALUE)))
                        .as("a producer ID that the ACLs can hide")
                        .isFalse();
                await().atMost(Duration.ofMinutes(2))
                        .ignoreExceptions()
                        .until(() ->
                                log.hasMorePartitions(job.getInputTopic(), 3).join()
                                        && !log.hasMorePartitions(job.getInputTopic(), 4)
                                                .join());
            }
        }
    }

    private static void useEveryOperation(KafkaFixture fixture, Topics topics) {
        try (Log log = KafkaLog.open(AttestConfig.of(fixture.settings), topics)) {
            TopicPartition changelog = new TopicPartition(topics.getChangelog(), 0);
            UUID sessionId = UUID.randomUUID();
            fixture.waitFor(fixture.waitFor(log.openWriter(sessionId))
                    .commit(
                            List.of(LogFixture.createRecord(
                                    new TopicPartition(topics.outputs().get(0), 0), "output")),
                            List.of(LogFixture.createRecord(changelog, "commit"))));
            fixture.waitFor(log.fence(sessionId));
            assertThat(fixture.readThroughBarrier(log, changelog)).containsExactly("commit");
            fixture.waitFor(log.deleteRecords(changelog, 1));
            CursorProbe input = new CursorProbe(
                    log.openReader(LogReader.Purpose.INPUT),
                    new TopicPartition(topics.inputs().get(0), 0),
                    LogReader.EARLIEST);
            fixture.waitUntil(() -> input.drain().offset() == 0);
        }
    }

    /** Parses the rows of the manual's ACL table: resource type, name, operations. */
    private static List<AclBinding> readDocumentedAcls(String applicationId, String input, String output)
            throws IOException {
        String manual = Files.readString(Path.of("../docs/configuration.md"));
        List<AclBinding> acls = new ArrayList<>();
        manual.substring(manual.indexOf("### ACLs"))
                .lines()
                .dropWhile(line -> !line.startsWith("| ---"))
                .skip(1)
                .takeWhile(line -> line.startsWith("|"))
                .forEach(row -> {
                    List<String> cells = List.of(row.split("\\s*\\|\\s*"));
                    ResourceType type = ResourceType.fromString(cells.get(1).replace(' ', '_'));
                    ResourcePattern pattern = switch (cells.get(2)) {
                        case "each input" -> new ResourcePattern(type, input, PatternType.LITERAL);
                        case "each output" -> new ResourcePattern(type, output, PatternType.LITERAL);
                        case "`<application.id>`" -> new ResourcePattern(type, applicationId, PatternType.LITERAL);
                        case "`__transaction_state`" ->
                            new ResourcePattern(type, "__transaction_state", PatternType.LITERAL);
                        case "prefix `<application.id>-`" ->
                            new ResourcePattern(type, applicationId + "-", PatternType.PREFIXED);
                        default -> throw new AssertionError(row);
                    };
                    for (String operation : List.of(cells.get(3).split(", "))) {
                        AclOperation parsed = AclOperation.fromString(operation.replaceAll("(?<=.)[A-Z]", "_$0"));
                        acls.add(new AclBinding(
                                pattern, new AccessControlEntry("User:worker", "*", parsed, AclPermissionType.ALLOW)));
                    }
                });
        return acls;
    }

    private static void createAcls(List<AclBinding> acls) {
        getResult(cluster.getAdmin().createAcls(acls).all());
        await().pollDelay(Duration.ZERO)
                .atMost(Duration.ofMinutes(2))
                .until(() -> getResult(cluster.getAdmin()
                                .describeAcls(AclBindingFilter.ANY)
                                .values())
                        .containsAll(acls));
    }

    private static Path writeSettings(Map<String, Object> settings) throws IOException {
        return Files.write(
                Files.createTempFile(directory, "worker", ".properties"),
                settings.entrySet().stream().map(Object::toString).toList());
    }

    private static List<String> createCommand(PaymentsJob job, Map<String, Object> settings) throws IOException {
        return List.of(
                Installation.getLauncher().toString(),
                "payments",
                "--config=" + writeSettings(settings),
                "--application-id=" + job.getApplicationId(),
                "--input=" + job.getInputTopic(),
                "--output=" + job.getOutputTopic(),
                "--state-directory=" + job.getStateDirectory(0));
    }
}
