package dev.attest.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.LocalFileSystem;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits of format version 2 are small, and yield the writer's entries whatever the keys have in common. */
class PackedCommitTest {
    /** A batch header, the framing of one record, and the batch of a transaction marker. */
    private static final int KAFKA_BYTES_PER_COMMIT = 61 + 9 + 78;

    @TempDir
    Path path;

    /** A task has 64 million events in a week. The commits span two sweeps. */
    @ParameterizedTest
    @ValueSource(longs = {0, 64_000_000})
    void twentyPaymentsPerCommitTakeAtMost40BytesEach(long earlierEventCount) {
        PaymentCommits payments = new PaymentCommits(1, earlierEventCount);
        long byteCount = 0;
        try (StateDirectory directory = StateDirectories.open(
                new LocalFileSystem(),
                path,
                StoreOptions.forMemoryBudget(64 << 20),
                Runnable::run,
                new SplittableRandom(1))) {
            TaskStore store = directory.openTask(FormatFixture.IDENTITY);
            store.setFeatureLevel(FeatureLevel.LATEST);
            WriteBuffer buffer = store.openWriteBuffer(PaymentCommits.DEFINITIONS);
            for (int index = 0; index < 50_000; index++) {
                payments.addEvents(buffer, 20);
                CommitRecord record = buffer.seal(new UUID(1, 1), 100_000, payments.getProgress());
                store.apply(new CommittedRecord(record, earlierEventCount / 10 + 2L * index));
                byteCount +=
                        KAFKA_BYTES_PER_COMMIT + record.encodeParts(1 << 20).get(0).length;
            }
        }
        assertThat(byteCount / 1e6).isLessThanOrEqualTo(40);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "0123456789", "0123456789abcdef", "09afAF", "/:`g", "a\u0000\u0080\u00ff"})
    void anotherCopyReadsTheSameEntries(String alphabet) {
        SplittableRandom random = new SplittableRandom(1);
        CommitRecordDecoder decoder = new CommitRecordDecoder();
        try (StateDirectory first = FormatFixture.openDirectory(path.resolve("first"));
                StateDirectory second = FormatFixture.openDirectory(path.resolve("second"))) {
            TaskStore owner = first.openTask(FormatFixture.IDENTITY);
            TaskStore standby = second.openTask(FormatFixture.IDENTITY);
            owner.setFeatureLevel(FeatureLevel.LATEST);
            WriteBuffer buffer = owner.openWriteBuffer(FormatFixture.DEFINITIONS);
            for (int offset = 0; offset < 400; offset++) {
                String prefix = drawText(random, "xy", 12);
                int maxLength = 1 << random.nextInt(7);
                boolean hasRandomUuids = random.nextBoolean();
                int columnCount = random.nextInt(-3, 6);
                List<Map.Entry<byte[], byte[]>> pairs = new ArrayList<>();
                for (int count = random.nextInt(1 << random.nextInt(11)); count > 0; count--) {
                    String key = prefix + drawText(random, alphabet, maxLength);
                    byte[] member = encode(
                            hasRandomUuids
                                    ? PaymentCommits.drawUuid(random).toString()
                                    : random.nextInt(8) == 0
                                            ? drawText(random, alphabet, 20)
                                            : new UUID(offset, count).toString());
                    pairs.add(Map.entry(encode(key), member));
                    buffer.getWindowedSet("seen").add(encode(key), member, random.nextInt(8) / 7);
                    byte[] totalKey = encode(drawText(random, alphabet, 6)
                            + (random.nextInt(8) == 0 ? "" : key)
                            + drawText(random, alphabet, 2));
                    if (columnCount > 0) {
                        buffer.getKeyValueStore("totals").put(totalKey, drawVarints(random, columnCount));
                    } else if (random.nextInt(8) == 0) {
                        buffer.getKeyValueStore("totals").delete(totalKey);
                    } else {
                        buffer.getKeyValueStore("totals").put(totalKey, encode(drawText(random, alphabet, 20)));
                    }
                }
                CommitRecord record = buffer.seal(new UUID(1, 1), 0, InputProgress.INITIAL);
                owner.apply(new CommittedRecord(record, offset));
                standby.apply(new CommittedRecord(
                        decoder.addPart(offset, record.encodeParts(1 << 24).get(0))
                                .record(),
                        offset));

                assertThat(pairs)
                        .allMatch(pair -> standby.readCommitted()
                                .getWindowedSet("seen")
                                .contains(pair.getKey(), pair.getValue(), 0));
            }
            assertThat(listTotals(standby)).hasSizeGreaterThan(100).isEqualTo(listTotals(owner));
        }
    }

    private static List<String> listTotals(TaskStore store) {
        return store.readCommitted().getKeyValueStore("totals").scan(new byte[0], null, Integer.MAX_VALUE).stream()
                .map(entry -> Arrays.toString(entry.getKey()) + Arrays.toString(entry.getValue()))
                .toList();
    }

    /** Rarely, a number has all 64 bits, or the last byte makes its varint longer than necessary or incomplete. */
    private static byte[] drawVarints(SplittableRandom random, int count) {
        ByteWriter output = new ByteWriter(16);
        for (int index = 0; index < count; index++) {
            output.writeVarLong(random.nextInt(200) == 0 ? -1 : random.nextLong() >>> random.nextInt(1, 64));
        }
        byte[] value = output.toByteArray();
        if (random.nextInt(50) == 0) {
            value[value.length - 1] = random.nextBoolean() ? 0 : Byte.MIN_VALUE;
        }
        return value;
    }

    private static String drawText(SplittableRandom random, String alphabet, int maxLength) {
        return random.ints(random.nextInt(maxLength + 1), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    private static byte[] encode(String text) {
        return text.getBytes(StandardCharsets.ISO_8859_1);
    }
}
