package dev.attest.faults.log;

import static dev.attest.faults.log.LogFixture.PARTITION_COUNT;
import static dev.attest.faults.log.LogFixture.createRecord;
import static dev.attest.faults.log.LogFixture.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.GapCheck;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.PositionLostException;
import dev.attest.log.PublishedOffset;
import dev.attest.log.SessionIds;
import dev.attest.log.TaskOutputs;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter;
import dev.attest.log.WriteReceipt;
import dev.attest.store.InputPosition;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behaviour that the runtime expects of every {@link Log}. It holds the simulated log to the real one. */
abstract class LogContract {
    private LogFixture fixture;
    private Log log;
    private LogReader reader;

    abstract LogFixture createFixture();

    @BeforeEach
    void openLog() {
        fixture = createFixture();
        log = fixture.openLog();
        reader = log.openReader(LogReader.Purpose.INPUT);
    }

    @AfterEach
    void closeLog() {
        fixture.close();
    }

    @Test
    void appendReturnsTheOffsetAtWhichTheRecordIsRead() {
        TopicPartition control = fixture.topics.getControl();
        assertThat(fixture.append(log, control, "a")).isZero();
        assertThat(fixture.waitFor(log.append(control, encode("other"), null))).isEqualTo(1);
        CursorProbe probe = new CursorProbe(reader, control, 0);
        fixture.waitUntil(() -> probe.drain().offset() == 2);
        assertThat(probe.values).containsExactly("a", null);
        assertThat(probe.drain().leaderEpoch()).isNotNegative();
        assertThat(probe.cursor.getEndOffset()).isEqualTo(2);
        assertThat(fixture.waitFor(log.getOffsets(control))).isEqualTo(new OffsetRange(0, 2));
    }

    @Test
    void emptyPartitionReportsItsPositionAndEndOffset() {
        CursorProbe probe = new CursorProbe(reader, fixture.getInput(0), LogReader.EARLIEST);
        fixture.waitUntil(() -> probe.drain().offset() == 0);
        assertThat(probe.cursor.getEndOffset()).isZero();
        assertThat(probe.values).isEmpty();
    }

    @Test
    void commitReturnsChangelogOffsetsAndAMarkerFollowsEachTransaction() {
        TransactionWriter writer = openWriter(UUID.randomUUID());
        assertThat(fixture.waitFor(fixture.commit(writer, "1"))).containsExactly(0);
        List<ProducerRecord<byte[], byte[]>> records = List.of(
                createRecord(fixture.getChangelog(0), "2"),
                createRecord(fixture.getChangelog(1), "x"),
                createRecord(fixture.getChangelog(0), "3"));
        assertThat(fixture.waitFor(writer.commit(List.of(), records))).containsExactly(2, 0, 3);
        CursorProbe probe = new CursorProbe(reader, fixture.getChangelog(0), 0);
        fixture.waitUntil(() -> probe.drain().offset() == 5);
        assertThat(probe.values).containsExactly("1", "2", "3");
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).containsExactly("1");
    }

    @Test
    void openTransactionHidesLaterRecordsAndAbortedRecordsAreSkipped() {
        TopicPartition input = fixture.getInput(0);
        fixture.append(log, input, "before");
        Runnable abort = fixture.beginForeignTransaction(createRecord(input, "aborted"));
        fixture.append(log, input, "after");
        CursorProbe probe = new CursorProbe(reader, input, 0);
        fixture.waitUntil(() -> probe.drain().offset() > 0);
        assertThat(probe.values).containsExactly("before");
        assertThat(probe.cursor.getEndOffset()).isEqualTo(1);
        assertThat(fixture.waitFor(log.getOffsets(input)).end()).isEqualTo(3);
        abort.run();
        fixture.waitUntil(() -> probe.drain().offset() == 4);
        assertThat(probe.values).containsExactly("before", "after");
    }

    @Test
    void publishedOffsetsAreReadBackWithTheirMetadata() {
        List<TopicPartition> inputs = List.of(fixture.getInput(0), fixture.getInput(1));
        assertThat(fixture.waitFor(log.fetchPublishedOffsets(inputs))).isEmpty();
        var expected = Map.of(fixture.getInput(1), new PublishedOffset(7, "metadata"));

        log.publishOffsets(expected);

        AtomicReference<CompletableFuture<?>> fetch = new AtomicReference<>(log.fetchPublishedOffsets(inputs));
        fixture.waitUntil(() -> fetch.get().isDone()
                && expected.equals(
                        fetch.getAndSet(log.fetchPublishedOffsets(inputs)).join()));
    }

    @Test
    void stateFlagHasTheLastWrittenValue() {
        assertThat(fixture.waitFor(log.isStateFlagCleared())).isFalse();
        assertThat(fixture.waitFor(log.fetchStateFlag())).isFalse();
        for (int round = 0; round < 2; round++) {
            fixture.waitFor(log.setStateFlag());
            assertThat(fixture.waitFor(log.fetchStateFlag())).isTrue();

            Stream.generate(log::setStateFlag).limit(4).toList().forEach(fixture::waitFor);
            assertThat(fixture.waitFor(log.fetchStateFlag())).isTrue();

            assertThat(fixture.waitFor(log.isStateFlagCleared())).isFalse();
            fixture.waitFor(log.clearStateFlag());
            assertThat(fixture.waitFor(log.isStateFlagCleared())).isTrue();
            assertThat(fixture.waitFor(log.fetchStateFlag())).isFalse();
        }
    }

    @Test
    void commitStoresItsWriteReceiptInTheGroup() {
        // The first offset commit of a cluster creates the offsets topic.
        publishedOffsetsAreReadBackWithTheirMetadata();
        TopicPartition changelog = fixture.getChangelog(0);
        TopicPartition output = fixture.getOutput(1);
        var origin =
                new WriteReceipt.Origin(UUID.randomUUID(), 3, 0, new WriteReceipt.Append(new TransactionId(5, 6), 7));
        TransactionWriter writer = openWriter(UUID.randomUUID());

        fixture.waitFor(writer.commit(
                List.of(createRecord(output, "result")),
                List.of(createRecord(changelog, "commit")),
                List.of(new TaskOutputs(changelog, Map.of(output, 1), List.of(), origin))));

        PublishedOffset published =
                fixture.waitFor(log.fetchPublishedOffsets(List.of(changelog))).get(changelog);
        BatchHeader index =
                fixture.waitFor(log.readBatches(changelog, 1)).batches().get(0);
        assertThat(published.offset()).isEqualTo(-1);
        assertThat(WriteReceipt.decodeOffset(published))
                .contains(new WriteReceipt(origin, index.getTransactionId(), 1));
        assertThat(writer.getLastTransactionId()).isEqualTo(index.getTransactionId());
        assertThat(writer.getLastEndOffset(changelog)).isEqualTo(2);
    }

    @Test
    void commitBelowItsMinOffsetFailsWithoutAWriteReceipt() {
        publishedOffsetsAreReadBackWithTheirMetadata();
        TopicPartition changelog = fixture.getChangelog(0);
        TopicPartition output = fixture.getOutput(1);
        var origin = new WriteReceipt.Origin(UUID.randomUUID(), 3, 1, null);

        var commit = openWriter(UUID.randomUUID())
                .commit(
                        List.of(createRecord(output, "result")),
                        List.of(createRecord(changelog, "commit")),
                        List.of(new TaskOutputs(changelog, Map.of(output, 1), List.of(), origin)));

        assertThatThrownBy(() -> fixture.waitFor(commit)).hasStackTraceContaining("offset 0; expected at least 1");
        assertThat(fixture.waitFor(log.fetchPublishedOffsets(List.of(changelog))))
                .isEmpty();
    }

    @Test
    void gapCheckAcceptsAnAbortedCommitAndRefusesACommittedOne() {
        TopicPartition changelog = fixture.getChangelog(0);
        GapCheck.Start start = appendGapStart(changelog);
        List<ProducerRecord<byte[], byte[]>> parts =
                List.of(new ProducerRecord<>(changelog.topic(), changelog.partition(), null, new byte[] {'c'}));
        fixture.beginForeignTransaction(parts.get(0)).run();
        fixture.readThroughBarrier(log, changelog);
        fixture.waitFor(openWriter(UUID.randomUUID()).commit(List.of(), parts, List.of(), Map.of(changelog, start)));
        UUID sessionId = UUID.randomUUID();

        var commit = openWriter(sessionId).commit(List.of(), parts, List.of(), Map.of(changelog, start));

        assertThatThrownBy(() -> fixture.waitFor(commit)).hasStackTraceContaining("another session's commit record");
        fixture.waitFor(log.fence(sessionId));
        assertThat(fixture.readThroughBarrier(log, changelog)).containsOnlyOnce("c");
    }

    @Test
    void gapCheckRefusesAnotherBarrierBeforeAnEmptyGap() {
        TopicPartition changelog = fixture.getChangelog(0);
        GapCheck.Start lost = GapCheck.Start.atBarrier(appendGapStart(changelog).offset(), new byte[] {'x'});
        List<ProducerRecord<byte[], byte[]>> parts =
                List.of(new ProducerRecord<>(changelog.topic(), changelog.partition(), null, new byte[] {'c'}));

        var commit = openWriter(UUID.randomUUID()).commit(List.of(), parts, List.of(), Map.of(changelog, lost));

        assertThatThrownBy(() -> fixture.waitFor(commit)).hasStackTraceContaining("has another record");
    }

    private GapCheck.Start appendGapStart(TopicPartition changelog) {
        byte[] value = {'b'};
        return GapCheck.Start.atBarrier(fixture.waitFor(log.append(changelog, value, value)), value);
    }

    @Test
    void gapCheckContinuesAtTheLogStart() {
        TopicPartition changelog = fixture.getChangelog(0);
        GapCheck.Start start = appendGapStart(changelog);
        List<ProducerRecord<byte[], byte[]>> parts =
                List.of(new ProducerRecord<>(changelog.topic(), changelog.partition(), null, new byte[] {'c'}));
        fixture.readThroughBarrier(log, changelog);
        fixture.waitFor(log.deleteRecords(changelog, 1));

        var commit = openWriter(UUID.randomUUID()).commit(List.of(), parts, List.of(), Map.of(changelog, start));

        assertThatCode(() -> fixture.waitFor(commit)).doesNotThrowAnyException();
    }

    @Test
    void batchHeadersIdentifyTransactionsAndTheirProducers() {
        TopicPartition output = fixture.getOutput(0);
        TransactionWriter writer = openWriter(UUID.randomUUID());
        fixture.waitFor(fixture.commit(writer, "1"));
        fixture.waitFor(fixture.commit(writer, "2"));
        // Otherwise it can commit a transaction that it has begun early, which adds a marker.
        writer.close();
        assertThat(writer.getLastEndOffset(output)).isEqualTo(3);
        assertThat(writer.getLastEndOffset(fixture.getOutput(1))).isEqualTo(-1);
        fixture.readThroughBarrier(log, output);
        fixture.beginForeignTransaction(createRecord(output, "foreign")).run();
        fixture.readThroughBarrier(log, output);

        List<BatchHeader> all = fixture.waitFor(log.readBatches(output, 0)).batches();
        List<BatchHeader> data = all.stream()
                .filter(batch -> batch.kind() == BatchHeader.Kind.TRANSACTIONAL)
                .toList();
        BatchHeader secondCommit = fixture.waitFor(log.readBatches(fixture.getChangelog(0), 2))
                .batches()
                .get(0);

        assertThat(all)
                .filteredOn(BatchHeader::isMarker)
                .extracting(BatchHeader::kind)
                .containsExactly(BatchHeader.Kind.COMMIT, BatchHeader.Kind.COMMIT, BatchHeader.Kind.ABORT);
        assertThat(data).extracting(secondCommit::hasSameTransaction).containsExactly(false, true, false);
        assertThat(data)
                .extracting(batch -> fixture.waitFor(log.isSessionProducer(batch.producerId())))
                .containsExactly(true, true, false);
        assertThat(data).noneMatch(batch -> fixture.waitFor(log.isForgottenProducer(batch.producerId())));
        assertThat(fixture.waitFor(log.isForgottenProducer(Long.MAX_VALUE))).isTrue();
        assertThat(fixture.waitFor(log.findOldestOpenProducer(output))).isEmpty();
        BatchPage pastEnd = fixture.waitFor(log.readBatches(output, 100));
        assertThat(pastEnd.batches()).isEmpty();
        assertThat(pastEnd.nextOffset()).isEqualTo(100);
        assertThat(pastEnd.highWatermark()).isEqualTo(all.get(all.size() - 1).lastOffset() + 1);
    }

    @Test
    void fencedSessionNeverCommitsAgain() {
        UUID sessionId = UUID.randomUUID();
        TransactionWriter writer = openWriter(sessionId);
        fixture.waitFor(fixture.commit(writer, "1"));
        Log successor = fixture.openLog();
        List.of(successor.fence(sessionId), successor.fence(sessionId), log.fence(sessionId))
                .forEach(fixture::waitFor);
        for (String value : List.of("2", "3")) {
            assertThatThrownBy(() -> fixture.waitFor(fixture.commit(writer, value)))
                    .isInstanceOf(LogException.class);
        }
        assertThat(fixture.readThroughBarrier(successor, fixture.getChangelog(0)))
                .containsExactly("1");
        assertThat(fixture.readThroughBarrier(successor, fixture.getOutput(0))).containsExactly("1");
    }

    @Test
    void listsTheTopicsAndEachSessionOnce() {
        UUID sessionId = SessionIds.createSessionId(UUID.randomUUID(), 3);
        log.openWriters(sessionId).forEach(fixture::waitFor);
        assertThat(fixture.waitFor(log.listSessionIds())).containsExactly(sessionId);
        assertThat(fixture.waitFor(log.listTopics()))
                .contains(fixture.getOutput(0).topic());
    }

    @Test
    void producersCommitInTurnAndOneFenceCoversAll() {
        UUID sessionId = SessionIds.createSessionId(UUID.randomUUID(), 3);
        List<TransactionWriter> writers =
                log.openWriters(sessionId).stream().map(fixture::waitFor).toList();
        List<String> values = List.of("0", "1", "2", "3", "4");
        for (int index = 0; index < values.size(); index++) {
            fixture.waitFor(fixture.commit(writers.get(index % 2), values.get(index)));
        }
        assertThat(fixture.waitFor(writers.get(0).measureMarkerDelayMs())).isNotNegative();
        writers.get(2).expectCommit(0);
        fixture.waitFor(fixture.openLog().fence(sessionId));
        for (TransactionWriter writer : writers) {
            assertThatThrownBy(() -> fixture.waitFor(fixture.commit(writer, "fenced")))
                    .isInstanceOf(LogException.class);
        }
        assertThat(fixture.readThroughBarrier(log, fixture.getChangelog(0))).isEqualTo(values);
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).isEqualTo(values);
    }

    @Test
    void expectedCommitNeedNotFollow() {
        TransactionWriter writer = fixture.waitFor(log.openWriter(UUID.randomUUID()));
        writer.expectCommit(0);
        writer.expectCommit(Integer.MAX_VALUE);
        assertThat(fixture.readThroughBarrier(log, fixture.getChangelog(0))).isEmpty();
        fixture.waitFor(fixture.commit(writer, "0"));
        writer.expectCommit(1);
        fixture.waitFor(fixture.commit(writer, "1"));
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).containsExactly("0", "1");
    }

    @Test
    void commitsOfThousandsOfTasksCanBeExpectedAtOnce() {
        TransactionWriter writer = fixture.waitFor(log.openWriter(UUID.randomUUID()));
        for (int index = 0; index < 20_000; index++) {
            writer.expectCommit(0);
        }
        fixture.waitFor(fixture.commit(writer, "0"));
        assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).containsExactly("0");
    }

    @Test
    void fenceDuringACommitDecidesItAtomically() {
        for (int round = 0; round < 10; round++) {
            UUID sessionId = UUID.randomUUID();
            String value = "round-" + round;
            CompletableFuture<long[]> commit = fixture.commit(openWriter(sessionId), value);
            for (int i = 0; i < round; i++) {
                fixture.waitFor(log.getOffsets(fixture.getInput(0)));
            }
            fixture.waitFor(log.fence(sessionId));
            List<String> changelog = fixture.readThroughBarrier(log, fixture.getChangelog(0));
            fixture.waitUntil(commit::isDone);
            assertThat(fixture.readThroughBarrier(log, fixture.getOutput(0))).isEqualTo(changelog);
            assertThat(changelog.contains(value) || commit.isCompletedExceptionally())
                    .isTrue();
        }
    }

    @Test
    void oversizedRecordFailsTheWholeCommit() {
        UUID sessionId = UUID.randomUUID();
        TransactionWriter writer = openWriter(sessionId);
        String output = fixture.getOutput(0).topic();
        int limitBytes = fixture.waitFor(log.describeTopics(List.of(output)))
                .topics()
                .get(output)
                .maxRecordBytes();
        Function<Integer, CompletableFuture<long[]>> commitRandomValue = sizeBytes -> {
            byte[] value = new byte[sizeBytes];
            new Random(1).nextBytes(value);
            return writer.commit(
                    List.of(new ProducerRecord<>(output, 0, null, value)),
                    List.of(createRecord(fixture.getChangelog(0), "size " + sizeBytes)));
        };
        fixture.waitFor(commitRandomValue.apply(limitBytes));
        assertThatThrownBy(() -> fixture.waitFor(commitRandomValue.apply(limitBytes * 2)))
                .isInstanceOf(LogException.class);
        fixture.waitFor(log.fence(sessionId));
        assertThat(fixture.readThroughBarrier(log, fixture.getChangelog(0))).containsExactly("size " + limitBytes);
    }

    @Test
    void positionOutsideTheLogFailsOnlyItsCursor() {
        for (int partition = 0; partition < 3; partition++) {
            fixture.append(log, fixture.getChangelog(partition), "a");
            fixture.append(log, fixture.getChangelog(partition), "b");
            fixture.waitFor(log.deleteRecords(fixture.getChangelog(partition), 1));
        }
        assertThat(fixture.waitFor(log.getOffsets(fixture.getChangelog(0)))).isEqualTo(new OffsetRange(1, 2));
        List<CursorProbe> lost = List.of(
                new CursorProbe(reader, fixture.getChangelog(0), 0),
                new CursorProbe(reader, fixture.getChangelog(1), 3),
                new CursorProbe(reader, fixture.getChangelog(3), new InputPosition(7, 0)));
        CursorProbe intact = new CursorProbe(reader, fixture.getChangelog(2), LogReader.EARLIEST);
        for (CursorProbe probe : lost) {
            assertThatThrownBy(() -> fixture.waitUntil(() -> probe.drain() == null))
                    .isInstanceOf(PositionLostException.class);
        }
        fixture.waitUntil(() -> intact.drain().offset() == 2);
        assertThat(intact.values).containsExactly("b");
    }

    @Test
    void reopenedCursorStartsAtItsOwnPosition() {
        TopicPartition input = fixture.getInput(0);
        List<String> values = List.of("a", "b", "c");
        values.forEach(value -> fixture.append(log, input, value));
        for (int start : List.of(2, 0, 1, 1)) {
            new CursorProbe(reader, input, 0).cursor.close();
            CursorProbe probe = new CursorProbe(reader, input, new InputPosition(start, start == 0 ? -1 : 0));
            fixture.waitUntil(() -> probe.drain().offset() == 3);
            assertThat(probe.values).isEqualTo(values.subList(start, 3));
            probe.cursor.close();
        }
    }

    @Test
    void cursorThatIsNotPolledDoesNotDelayOthersAndLosesNothing() {
        List<String> values =
                IntStream.range(0, 40).mapToObj(i -> i + "x".repeat(400_000)).toList();
        TransactionWriter writer = openWriter(UUID.randomUUID());
        fixture.waitFor(writer.commit(
                List.of(),
                values.stream()
                        .map(value -> createRecord(fixture.getChangelog(0), value))
                        .toList()));
        CursorProbe idle = new CursorProbe(reader, fixture.getChangelog(0), 0);
        CursorProbe active = new CursorProbe(reader, fixture.getChangelog(1), 0);
        for (int i = 0; i < 10; i++) {
            long offset = fixture.append(log, fixture.getChangelog(1), "a");
            fixture.waitUntil(() -> active.drain().offset() > offset);
        }
        fixture.waitUntil(() -> idle.drain().offset() > values.size());
        assertThat(idle.values.equals(values)).isTrue();
    }

    @Test
    void describeTopicsOmitsAbsentTopics() {
        String changelog = fixture.topics.getChangelog();
        LogDescription description = fixture.waitFor(log.describeTopics(List.of(changelog, "absent")));
        assertThat(description.topics()).containsOnlyKeys(changelog);
        assertThat(description.topics().get(changelog).getPartitionCount()).isEqualTo(PARTITION_COUNT);
        assertThat(fixture.waitFor(fixture.openLog().describeTopics(List.of(changelog))))
                .isEqualTo(description);
        assertThat(fixture.waitFor(log.findUnsafeSettings())).isEmpty();
    }

    @Test
    void closedWriterRefusesCommits() {
        TransactionWriter writer = openWriter(UUID.randomUUID());
        writer.close();
        assertThatThrownBy(() -> fixture.waitFor(fixture.commit(writer, "1"))).isInstanceOf(LogException.class);
        assertThat(fixture.readThroughBarrier(log, fixture.getChangelog(0))).isEmpty();
    }

    private TransactionWriter openWriter(UUID sessionId) {
        return fixture.waitFor(log.openWriter(sessionId));
    }
}
