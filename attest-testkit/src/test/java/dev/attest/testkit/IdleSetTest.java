package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An untimed input writes a set once, so that its entry never expires, while another input overwrites one key. */
class IdleSetTest {
    private static final Topic<String, String> DOCUMENTS = Fixtures.createTopic("documents");
    private static final KeyValueSpec<String, String> LATEST =
            KeyValueSpec.of("versions", Serdes.String(), Serdes.String());
    private static final WindowedSetSpec<String, String> SET =
            WindowedSetSpec.of("set", Serdes.String(), Serdes.String(), Duration.ofSeconds(5));
    private static final Application APPLICATION = Application.builder()
            .addStore(SET)
            .addStore(TABLE)
            .addStore(LATEST)
            .addOutput(OUTPUT)
            .addInput(DOCUMENTS, task -> record -> task.getKeyValueStore(LATEST).put("document", record.requireValue()))
            .addInput(INPUT, InputMode.UNTIMED, task -> record -> {
                boolean isNew = task.getWindowedSet(SET).add("key", "member", record.getTimestampMs());
                task.getOutput(OUTPUT)
                        .emit(
                                record.getKey(),
                                isNew + "," + task.getKeyValueStore(TABLE).get("key"));
                task.getKeyValueStore(TABLE).put("key", record.requireValue());
            })
            .build();

    private final Deployment deployment = new Deployment(1, "input", "documents", "output");
    private final SimulatedPartition changelog =
            deployment.cluster.getPartition(new TopicPartition(Deployment.INTERNAL_TOPICS.getChangelog(), 0));
    private final SplittableRandom random = new SplittableRandom(1);
    private final CommitRecordDecoder decoder = new CommitRecordDecoder();
    private int workerIndex;
    private int snapshotCommitCount;
    private long nextOffset;

    /** The snapshot has one commit for each of the three stores. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, Integer.MAX_VALUE})
    void snapshotLetsTheChangelogBeTruncated(int snapshotCommitsBeforeCrash) {
        deployment.deploy(APPLICATION, workerIndex);
        sendRecord("input", "first");
        deployment.settle();
        // 42 documents start a snapshot, and no owner commits that many.
        for (int index = 0; index < 48 && snapshotCommitCount < snapshotCommitsBeforeCrash; index++) {
            if (index == 24) {
                replaceWorker();
            }
            sendDocument();
            deployment.scheduler.runUntil(() -> countSnapshotCommits() >= snapshotCommitsBeforeCrash, 2_000);
        }
        // Rebuilds end inside and after the interrupted snapshot. The saved count of bytes is three documents behind at
        // most.
        for (int count = 0; count < 2; count++) {
            replaceWorker();
            for (int index = 0; index <= 2 * count; index++) {
                sendDocument();
                deployment.settle();
            }
        }
        assertThat(sumChangelogBytes()).as("bytes in the changelog").isLessThan(16 << 20);

        replaceWorker();
        sendRecord("input", "second");
        deployment.settle();
        assertThat(deployment.readValues("output", 0)).containsExactly("true,null", "false,first");
    }

    /** The entry gets the brokers' time, which the stream time of a replay does not reach. */
    @Test
    void entryWithAnInvalidTimestampDoesNotRetainTheChangelogOfAReplay() {
        Application application = Application.builder()
                .addStore(SET)
                .addStore(LATEST)
                .addOutput(OUTPUT)
                .addInput(DOCUMENTS, task -> record -> {
                    task.getKeyValueStore(LATEST).put("document", record.requireValue());
                    task.getOutput(OUTPUT)
                            .emit(
                                    record.getKey(),
                                    Boolean.toString(task.getWindowedSet(SET).add("key", "member")));
                })
                .build();
        deployment.deploy(application, 0);
        deployment.cluster.append(new ProducerRecord<>("documents", 0, Long.MAX_VALUE, null, new byte[0]));

        for (int index = 0; index < 48; index++) {
            sendDocument();
            deployment.scheduler.runFor(2_000);
        }
        deployment.settle();
        assertThat(sumChangelogBytes()).as("bytes in the changelog").isLessThan(16 << 20);

        deployment.killWorker(0);
        deployment.deploy(application, 1);
        sendDocument();
        deployment.settle();
        assertThat(deployment.readValues("output", 0)).hasSize(50).containsOnlyOnce("true");
    }

    private long sumChangelogBytes() {
        return changelog.readCommitted(changelog.getOffsets().start()).stream()
                .mapToLong(record -> record.value() == null ? 0 : record.value().length)
                .sum();
    }

    /** Counts all but the last commit of each snapshot. */
    private int countSnapshotCommits() {
        for (var record : changelog.readCommitted(nextOffset)) {
            nextOffset = record.offset() + 1;
            var decoded = record.key() == null && record.value() != null
                    ? decoder.addPart(record.offset(), record.value())
                    : null;
            snapshotCommitCount += decoded != null && decoded.record().isInsideRewrite() ? 1 : 0;
        }
        return snapshotCommitCount;
    }

    /** The next worker has an empty disk. */
    private void replaceWorker() {
        deployment.killWorker(workerIndex);
        deployment.deploy(APPLICATION, ++workerIndex);
        assertThat(deployment.scheduler.runUntil(
                        () -> deployment.countRunningTasks(workerIndex) == Deployment.TASK_COUNT, 120_000))
                .as("all tasks run")
                .isTrue();
        deployment.settle();
        deployment.getWorker(workerIndex).throwNextHalt();
    }

    private void sendDocument() {
        byte[] document = new byte[600_000];
        random.nextBytes(document);
        sendRecord("documents", Base64.getEncoder().encodeToString(document));
    }

    private void sendRecord(String topic, String value) {
        deployment.cluster.append(new ProducerRecord<>(topic, 0, 1_000L, null, value.getBytes(StandardCharsets.UTF_8)));
    }
}
