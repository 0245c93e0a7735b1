package dev.attest.faults.log;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TieredStorageIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final TopicPartition TIERED = new TopicPartition("tiered", 0);
    private static final int REQUEST_TIMEOUT_MS = 1_000;

    @TempDir
    private Path directory;

    @Test
    void localPartitionIsReadWhileATieredReadHangs() throws IOException {
        Path storage = Files.createDirectory(directory.resolve("storage"));
        try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), 1, createOptions(storage));
                KafkaFixture fixture = KafkaFixture.createWithTopics(cluster)) {
            fixture.settings.put("consumer.request.timeout.ms", REQUEST_TIMEOUT_MS);
            Log log = fixture.openLog();
            long lastOffset = offloadRecords(cluster, fixture, log);
            long localOffset = fixture.append(log, fixture.getInput(0), "local");
            Path hold = Files.createFile(storage.resolve("hold"));

            LogReader reader = log.openReader(LogReader.Purpose.INPUT);
            CursorProbe tiered = new CursorProbe(reader, TIERED, 0);
            CursorProbe local = new CursorProbe(reader, fixture.getInput(0), 0);

            await().atMost(TIMEOUT).until(() -> local.drain().offset() > localOffset);
            await().atMost(TIMEOUT)
                    .until(
                            tiered.cursor::getStall,
                            stall -> stall != null && stall.durationMs() > 3 * REQUEST_TIMEOUT_MS);
            assertThat(tiered.cursor.getStall())
                    .extracting(Cursor.Stall::cause)
                    .isEqualTo("no response from its tiered storage");

            Files.delete(hold);
            await().atMost(TIMEOUT).until(() -> tiered.drain().offset() > lastOffset);
            assertThat(tiered.values).hasSize((int) lastOffset + 1);
        }
    }

    /** Returns the last offset of {@link #TIERED}, whose first one is no longer local. */
    private static long offloadRecords(LocalCluster cluster, KafkaFixture fixture, Log log) {
        NewTopic topic = new NewTopic(TIERED.topic(), 1, (short) 1)
                .configs(Map.of("remote.storage.enable", "true", "local.retention.ms", "1", "segment.ms", "1"));
        getResult(cluster.getAdmin().createTopics(List.of(topic)).all());
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(500)).until(() -> {
            fixture.append(log, TIERED, "tiered");
            return getResult(cluster.getAdmin()
                                    .listOffsets(Map.of(TIERED, OffsetSpec.earliestLocal()))
                                    .partitionResult(TIERED))
                            .offset()
                    > 0;
        });
        return fixture.append(log, TIERED, "last");
    }

    /** The plugin is compiled here, because only the brokers' class path has its interface. */
    private BrokerOptions createOptions(Path storage) {
        BrokerOptions options = BrokerOptions.createForTests();
        Path classes = directory.resolve("classes");
        String libraries = String.join(":", listLibraries(options));
        String source =
                Path.of("src/test/resources/tiered/SlowRemoteStorage.java").toString();
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "--release",
                                "17",
                                "-cp",
                                libraries,
                                "-d",
                                classes.toString(),
                                source))
                .isZero();
        return options.withClassPath(classes + ":" + options.classPath())
                .withProperty("remote.log.storage.system.enable", "true")
                .withProperty("remote.log.storage.manager.class.name", "SlowRemoteStorage")
                .withProperty("rsm.config.directory", storage.toString())
                .withProperty("remote.log.metadata.manager.listener.name", "PLAINTEXT")
                .withProperty("rlmm.config.remote.log.metadata.topic.replication.factor", "1")
                .withProperty("rlmm.config.remote.log.metadata.topic.min.isr", "1")
                .withProperty("rlmm.config.remote.log.metadata.topic.num.partitions", "1")
                .withProperty("remote.log.manager.task.interval.ms", "200")
                .withProperty("log.retention.check.interval.ms", "200")
                .withProperty("log.initial.task.delay.ms", "0")
                .withProperty("remote.fetch.max.wait.ms", Long.toString(2 * TIMEOUT.toMillis()));
    }

    private static List<String> listLibraries(BrokerOptions options) {
        try (var files = Files.list(Path.of(options.classPath()).getParent())) {
            return files.map(Path::toString).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
