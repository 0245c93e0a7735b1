package dev.attest.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.log.Topics;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreDefinition;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.TaggedFields;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ControlCodecTest {
    private static final WorkerId WORKER = new WorkerId(new UUID(1, 2), new UUID(3, 4));
    private static final List<ControlRecord> RECORDS = List.of(
            new ControlRecord.Claim(7, new UUID(5, 6), new UUID(7, 8), WORKER, 300),
            new ControlRecord.Placement(2047, WORKER, List.of(WORKER), List.of(5L, 1L << 40)),
            new ControlRecord.Placement(0, null, List.of(), List.of()),
            new ControlRecord.Halt(3, "the disk is ahead of the log", new HaltCause.LostCommits()),
            new ControlRecord.LeaderHeartbeatRecord(new byte[] {1, 2, 3}),
            new ControlRecord.Identity(
                    "cluster",
                    new TreeMap<>(Map.of("payments", new ControlRecord.PinnedTopic(new UUID(9, 10), 16))),
                    new TreeMap<>(Map.of(
                            "seen",
                            new StoreDefinition("seen", StoreDefinition.Kind.WINDOWED_SET, 60),
                            "totals",
                            new StoreDefinition("totals", StoreDefinition.Kind.KEY_VALUE, 0)))));

    /** The fixture has one line for each of {@link #RECORDS}: its key, and its value in hexadecimal. */
    @Test
    void formatVersion1OpensAndAnIdentityKeepsItsKey() throws IOException {
        List<String> lines = Files.readAllLines(Path.of("src/test/resources/control-records-v1.txt"));
        assertThat(lines).endsWith(formatRecord(RECORDS.get(RECORDS.size() - 1)));
        assertThat(lines.stream()
                        .map(line -> ControlCodec.decodeValue(HexFormat.of().parseHex(line.split(" ", -1)[1])))
                        .toList())
                .usingRecursiveComparison()
                .isEqualTo(RECORDS);
    }

    @Test
    void candidateResetHasItsOwnOptionalType() {
        var reset = new ControlRecord.CandidateUpdate(
                new UUID(5, 6), 1, ControlRecord.CandidateUpdate.Kind.RESET, 2, FeatureLevel.LEVEL_3, List.of());
        byte[] value = ControlCodec.encodeValue(reset);
        WireReader content = new WireReader("reset", value, 2);

        assertThat(content.readCount()).as("record type").isEqualTo(37);
        assertThat(ControlCodec.decodeValue(value)).isEqualTo(reset);
    }

    @Test
    void wrappedRecordsOfOlderReleasesOpen() {
        Definition definition = Definition.create(
                new Topics("app", List.of("in", "both"), List.of("out", "both"), List.of()),
                List.of(new StoreDefinition("seen", StoreDefinition.Kind.WINDOWED_SET, 60)));
        for (ControlRecord record : List.of(
                new ControlRecord.LevelHold(),
                new ControlRecord.Member(WORKER, "name", 3, definition),
                new ControlRecord.Proposal(4, new UUID(5, 6), definition))) {
            byte[] value = ControlCodec.encodeValue(record);
            byte[] wrapped = new WireWriter(1)
                    .writeLong(3)
                    .writeLong(Integer.MAX_VALUE)
                    .writeString(Base64.getEncoder().encodeToString(value))
                    .toByteArray();
            assertThat(ControlCodec.decodeValue(wrapped)).isEqualTo(record);
            assertThat(ControlCodec.decodeValue(value)).isEqualTo(record);
        }
    }

    @Test
    void recordsOfLevel2AreDecodedUnchanged() {
        assertThat(RECORDS.stream()
                        .map(record -> ControlCodec.decodeValue(ControlCodec.encodeValue(record)))
                        .toList())
                .usingRecursiveComparison()
                .isEqualTo(RECORDS);
    }

    @Test
    void unknownTypesAndTagsAreSkippedOnlyIfOptional() {
        assertThat(ControlCodec.decodeValue(
                        new WireWriter(2).writeLong(999).writeString("later").toByteArray()))
                .isEqualTo(new ControlRecord.Unknown(999));
        assertThat(decodeLevel(2, TaggedFields.Tag.createOptional(9)))
                .isEqualTo(new ControlRecord.Level(FeatureLevel.LEVEL_2));
        assertThatThrownBy(() ->
                        ControlCodec.decodeValue(new WireWriter(2).writeLong(31).toByteArray()))
                .hasMessageContaining("unknown type 31");
        assertThatThrownBy(() -> decodeLevel(2, TaggedFields.Tag.createRequired(9)))
                .hasMessageContaining("required tag 9");
        assertThatThrownBy(() -> decodeLevel(6, TaggedFields.Tag.createOptional(9)))
                .hasMessageContaining("feature level 6");
    }

    private static ControlRecord decodeLevel(int number, TaggedFields.Tag tag) {
        return ControlCodec.decodeValue(new WireWriter(2)
                .writeLong(6)
                .writeLong(number)
                .writeTagged(tag, field -> field.writeString("later"))
                .toByteArray());
    }

    @Test
    void newerFormatIsNamed() {
        byte[] value = ControlCodec.encodeValue(RECORDS.get(0));
        value[0] = 3;
        assertThatThrownBy(() -> ControlCodec.decodeValue(value))
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContaining("format version 3");
    }

    @Test
    void damagedValuesGiveACleanError() {
        SplittableRandom random = new SplittableRandom(1);
        int errorCount = 0;
        for (int round = 0; round < 100_000; round++) {
            byte[] original = ControlCodec.encodeValue(RECORDS.get(random.nextInt(RECORDS.size())));
            byte[] value =
                    random.nextBoolean() ? original : Arrays.copyOf(original, 1 + random.nextInt(original.length + 8));
            for (int count = random.nextInt(4); count > 0; count--) {
                value[random.nextInt(value.length)] = (byte) (random.nextBoolean() ? 0xff : random.nextInt());
            }
            try {
                ControlCodec.decodeValue(value);
            } catch (CorruptionException | UnsupportedFormatException e) {
                errorCount++;
            }
        }
        assertThat(errorCount).isBetween(50_000, 95_000);
    }

    private static String formatRecord(ControlRecord record) {
        return new String(ControlCodec.encodeKey(record), StandardCharsets.UTF_8) + " "
                + HexFormat.of().formatHex(ControlCodec.encodeValue(record));
    }
}
