package dev.attest.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputIndexTest {
    private static final TopicPartition CHANGELOG = new TopicPartition("app-changelog", 3);
    private static final TopicPartition OUTPUT = new TopicPartition("out", 5);
    private static final byte[] KEY = "outputs".getBytes(StandardCharsets.UTF_8);

    private final OutputIndexer indexer = new OutputIndexer(100);

    @Test
    void version1StaysReadable() {
        byte[] value = HexFormat.of().parseHex("010801e80702036f757405ac0204090006000001");
        OutputIndex expected = new OutputIndex(
                7,
                List.of(new TransactionId(1_000, 2)),
                List.of(
                        new OutputIndex.Range(OUTPUT, 300, 4, 9),
                        new OutputIndex.Range(new TopicPartition("out", 6), 0, 0, 1)));
        assertThat(OutputIndex.decodeRecord(CHANGELOG, KEY, value)).isEqualTo(expected);
        assertThat(expected.encodeRecord(CHANGELOG).value()).isEqualTo(value);
    }

    @ParameterizedTest
    @CsvSource({"020800, format version 2", "010801, malformed"})
    void unreadableIndexIsRefused(String value, String expectedMessage) {
        assertThatThrownBy(() ->
                        OutputIndex.decodeRecord(CHANGELOG, KEY, HexFormat.of().parseHex(value)))
                .isInstanceOf(LogException.class)
                .hasMessageContainingAll("app-changelog-3", expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"5000, false", "5100, false", "5101, true"})
    void firstWriteIsSearchedFromTheAcknowledgedEnd(long firstOffset, boolean isCorrected) {
        List<TaskOutputs> tasks =
                List.of(new TaskOutputs(CHANGELOG, Map.of(OUTPUT, 2), List.of(), null, Map.of(OUTPUT, 5_000L)));

        byte[] index = indexer.createIndexes(tasks, 0).get(0).value();

        assertThat(OutputIndex.decodeRecord(CHANGELOG, KEY, index))
                .isEqualTo(new OutputIndex(0, List.of(), List.of(new OutputIndex.Range(OUTPUT, 5_000, 0, 2))));
        assertThat(indexer.createCorrections(tasks, 0, Map.of(OUTPUT, firstOffset)))
                .hasSize(isCorrected ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"999, true", "1000, false", "1100, false", "1101, true"})
    void searchOffsetThatIsTooHighOrDistantIsCorrected(long firstOffset, boolean isCorrected) {
        List<TaskOutputs> tasks = List.of(new TaskOutputs(CHANGELOG, Map.of(OUTPUT, 2), List.of(), null));
        indexer.createCorrections(tasks, 0, Map.of(OUTPUT, 1_000L));

        assertThat(listRanges(indexer.createIndexes(tasks, 0)))
                .containsExactly(new OutputIndex.Range(OUTPUT, 1_000, 0, 2));
        assertThat(listRanges(indexer.createCorrections(tasks, 0, Map.of(OUTPUT, firstOffset))))
                .isEqualTo(isCorrected ? List.of(new OutputIndex.Range(OUTPUT, firstOffset, 0, 2)) : List.of());
    }

    @Test
    void indexOfEachTaskHasTheTotalRecordCountOfASharedPartition() {
        var records = indexer.createIndexes(
                List.of(
                        new TaskOutputs(CHANGELOG, Map.of(OUTPUT, 2), List.of(), null),
                        new TaskOutputs(new TopicPartition(CHANGELOG.topic(), 4), Map.of(OUTPUT, 3), List.of(), null)),
                0);

        assertThat(HexFormat.of().formatHex(records.get(0).value())).isEqualTo("010100036f7574050000000302");
        assertThat(listRanges(records))
                .extracting(OutputIndex.Range::getTotalRecordCount)
                .containsExactly(5L, 5L);
    }

    @Test
    void indexOfManyPartitionsIsSplitIntoSmallRecords() {
        Map<TopicPartition, Integer> counts = new HashMap<>();
        IntStream.range(0, 2_048).forEach(index -> counts.put(new TopicPartition("out", index), 1));

        var records = indexer.createIndexes(List.of(new TaskOutputs(CHANGELOG, counts, List.of(), null)), 0);

        assertThat(records).allMatch(record -> record.value().length < 500);
        assertThat(listRanges(records))
                .extracting(OutputIndex.Range::partition)
                .containsExactlyElementsOf(counts.keySet());
    }

    private static List<OutputIndex.Range> listRanges(List<ProducerRecord<byte[], byte[]>> records) {
        return records.stream()
                .flatMap(record ->
                        Objects.requireNonNull(OutputIndex.decodeRecord(CHANGELOG, record.key(), record.value()))
                                .ranges()
                                .stream())
                .toList();
    }
}
