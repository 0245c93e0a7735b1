package dev.attest.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.commit.MetadataCommits;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The history behind the fixtures in {@code src/test/resources/formats}: a task directory, and a changelog with one part
 * on each line, in hexadecimal. A new format version adds a directory, written by {@link #main}, and keeps the old ones.
 */
final class FormatFixture {
    static final TaskIdentity IDENTITY = new TaskIdentity("fixture-cluster", new UUID(1, 2), 7);
    static final List<StoreDefinition> DEFINITIONS = List.of(
            new StoreDefinition("totals", StoreDefinition.Kind.KEY_VALUE, 0),
            new StoreDefinition("seen", StoreDefinition.Kind.WINDOWED_SET, 20));
    static final int COMMIT_COUNT = 30;
    private static final UUID SESSION_ID = new UUID(3, 4);

    private FormatFixture() {}

    public static void main(String[] arguments) throws IOException {
        writeFixture(Path.of(arguments[0]), FormatVersion.valueOf(arguments[1]));
    }

    static void writeFixture(Path output, FormatVersion version) throws IOException {
        List<String> lines = new ArrayList<>();
        Consumer<CommitRecord> changelog = record ->
                record.encodeParts(400).forEach(part -> lines.add(HexFormat.of().formatHex(part)));
        try (StateDirectory directory = openDirectory(output.resolve("state"))) {
            TaskStore store = directory.openTask(IDENTITY);
            store.setFeatureLevel(version == FormatVersion.V1 ? FeatureLevel.LEVEL_1 : FeatureLevel.LEVEL_3);
            WriteBuffer buffer = store.openWriteBuffer(DEFINITIONS);
            for (int index = 1; index <= COMMIT_COUNT; index++) {
                buffer.getKeyValueStore("totals").put(createKey(index), createValue(index));
                buffer.getKeyValueStore("totals").delete(createKey(index % 5 == 0 ? index - 4 : 0));
                buffer.getWindowedSet("seen").add(createKey(index % 2), createMember(index), index);
                CommittedRecord record =
                        new CommittedRecord(buffer.seal(SESSION_ID, 5, createProgress(index)), lines.size());
                changelog.accept(record.record());
                store.apply(record);
                store.runMaintenance(100L * index);
            }
            store.requestCheckpoint();
            store.runMaintenance(100L * COMMIT_COUNT);
            List<CommitRecord> export = new ArrayList<>();
            store.exportState(
                    new CommitChain(store.getLastCommit().header(), lines.size(), SESSION_ID, 6),
                    createProgress(COMMIT_COUNT),
                    500,
                    export::add);
            export.forEach(changelog);
            changelog.accept(MetadataCommits.createProgressCommit(
                    new CommitChain(export.get(export.size() - 1).getHeader(), lines.size(), SESSION_ID, 6),
                    createProgress(COMMIT_COUNT)));
        }
        Files.delete(output.resolve("state/LOCK"));
        Files.write(output.resolve("changelog.txt"), lines);
    }

    static StateDirectory openDirectory(Path path) {
        return StateDirectories.open(
                new LocalFileSystem(),
                path,
                StoreOptions.forTests().withCheckpointIntervalMs(300),
                Runnable::run,
                new SecureRandom());
    }

    static InputProgress createProgress(int index) {
        return new InputProgress(
                new TreeMap<>(Map.of("payments", new InputPosition(1000L * index, 2))),
                1000L * index,
                new TreeMap<>(Map.of("payments", new UUID(5, 6))),
                new TreeMap<>(Map.of("partitioner", index < 20 ? "unknown" : "murmur2")));
    }

    static void assertFinalState(StateReader state) {
        for (int index = 1; index <= COMMIT_COUNT; index++) {
            assertThat(state.getKeyValueStore("totals").get(createKey(index)))
                    .isEqualTo(index % 5 == 1 ? null : createValue(index));
            assertThat(state.getWindowedSet("seen").contains(createKey(index % 2), createMember(index), COMMIT_COUNT))
                    .as("member %d", index)
                    .isEqualTo(index >= 10);
        }
    }

    private static byte[] createKey(int index) {
        return ("merchant-" + index).getBytes(StandardCharsets.UTF_8);
    }

    private static byte[] createValue(int index) {
        return (index + ";").repeat(index == 29 ? 1500 : index % 7).getBytes(StandardCharsets.UTF_8);
    }

    private static byte[] createMember(int index) {
        String uuid = new UUID(0xABCDEF0123456789L, index).toString();
        return List.of(uuid, uuid.toUpperCase(Locale.ROOT), "order-" + index)
                .get(index % 3)
                .getBytes(StandardCharsets.UTF_8);
    }
}
