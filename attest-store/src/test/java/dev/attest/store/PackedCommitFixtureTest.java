package dev.attest.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.store.io.ByteWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Pins the packed encodings of format version 2, which {@link FormatFixture} has too few entries to select. Each line of
 * the fixture is one commit in hexadecimal, and the bits of its index select the encodings.
 */
class PackedCommitFixtureTest {
    private static final Path FIXTURE = Path.of("src/test/resources/formats/2/packed-commits.txt");
    private static final int RANDOM_UUIDS = 1;
    private static final int VARINT_COLUMNS = 2;
    private static final int HEXADECIMAL_KEYS = 4;
    private static final int COMMIT_COUNT = 8;
    private static final int ENTRY_COUNT = 12;

    @TempDir
    Path path;

    @Test
    void fixtureYieldsEveryEntry() throws IOException {
        List<String> lines = Files.readAllLines(FIXTURE);
        CommitRecordDecoder decoder = new CommitRecordDecoder();
        try (StateDirectory directory = FormatFixture.openDirectory(path)) {
            TaskStore store = directory.openTask(FormatFixture.IDENTITY);
            for (int commit = 0; commit < COMMIT_COUNT; commit++) {
                byte[] part = HexFormat.of().parseHex(lines.get(commit));
                store.apply(new CommittedRecord(decoder.addPart(commit, part).record(), commit));

                StateReader state = store.readCommitted();
                for (int entry = 0; entry < ENTRY_COUNT; entry++) {
                    assertThat(state.getWindowedSet("seen")
                                    .contains(encode(createSetKey(commit, entry)), createMember(commit, entry), commit))
                            .as("member %d of commit %d", entry, commit)
                            .isTrue();
                    assertThat(state.getKeyValueStore("totals").get(createTotalKey(commit, entry)))
                            .isEqualTo(createValue(commit, entry));
                }
            }
        }
    }

    @Test
    void thisReleaseWritesTheSameBytes() throws IOException {
        List<String> lines = new ArrayList<>();
        try (StateDirectory directory = FormatFixture.openDirectory(path)) {
            TaskStore store = directory.openTask(FormatFixture.IDENTITY);
            store.setFeatureLevel(FeatureLevel.LATEST);
            WriteBuffer buffer = store.openWriteBuffer(FormatFixture.DEFINITIONS);
            for (int commit = 0; commit < COMMIT_COUNT; commit++) {
                for (int entry = 0; entry < ENTRY_COUNT; entry++) {
                    buffer.getWindowedSet("seen")
                            .add(encode(createSetKey(commit, entry)), createMember(commit, entry), commit + entry / 8);
                    buffer.getKeyValueStore("totals").put(createTotalKey(commit, entry), createValue(commit, entry));
                }
                CommitRecord record = buffer.seal(new UUID(1, 1), 0, FormatFixture.createProgress(commit));
                store.apply(new CommittedRecord(record, commit));
                lines.add(HexFormat.of().formatHex(record.encodeParts(1 << 20).get(0)));
            }
        }
        assertThat(lines).isEqualTo(Files.readAllLines(FIXTURE));
    }

    private static String createSetKey(int commit, int entry) {
        return "merchant-" + Integer.toString(97 * entry * entry, (commit & HEXADECIMAL_KEYS) != 0 ? 16 : 36);
    }

    private static byte[] createMember(int commit, int entry) {
        long bits = 0x9E37_79B9_7F4A_7C15L * (1 + commit * ENTRY_COUNT + entry);
        long version = (commit & RANDOM_UUIDS) != 0 ? 0x4000 : 0x7000;
        return encode(new UUID((bits & ~0xF000L) | version, Long.reverse(bits) >>> 2 | Long.MIN_VALUE).toString());
    }

    /** Covers a literal key, and affixes that are new, repeated and abbreviated. */
    private static byte[] createTotalKey(int commit, int entry) {
        String key = createSetKey(commit, entry);
        return encode(
                entry == 5
                        ? "unrelated"
                        : (char) key.length() + key + List.of("EUR", "USD", "").get(entry % 3));
    }

    private static byte[] createValue(int commit, int entry) {
        if ((commit & VARINT_COLUMNS) == 0) {
            return encode((commit + ";").repeat(entry));
        }
        ByteWriter value = new ByteWriter(16);
        value.writeVarLong((12_345L + commit) << (3 * entry));
        value.writeVarLong(entry);
        return value.toByteArray();
    }

    private static byte[] encode(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
