package dev.attest.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.io.Bytes;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens the files and commit records of each format version. */
@ParameterizedClass
@EnumSource(FormatVersion.class)
class FormatFixtureTest {
    private final FormatVersion version;
    private final Path fixture;

    private final List<CommittedRecord> records = new ArrayList<>();

    @TempDir
    Path path;

    FormatFixtureTest(FormatVersion version) {
        this.version = version;
        fixture = Path.of("src/test/resources/formats/" + version.getNumber());
    }

    @BeforeEach
    void decodeChangelog() throws IOException {
        CommitRecordDecoder decoder = new CommitRecordDecoder();
        List<String> lines = Files.readAllLines(fixture.resolve("changelog.txt"));
        for (int offset = 0; offset < lines.size(); offset++) {
            CommitRecordDecoder.Decoded decoded =
                    decoder.addPart(offset, HexFormat.of().parseHex(lines.get(offset)));
            if (decoded != null) {
                records.add(new CommittedRecord(decoded.record(), decoded.offset()));
            }
        }
    }

    @Test
    void taskDirectoryOpensAndPassesTheAudit() throws IOException {
        try (Stream<Path> files = Files.walk(fixture.resolve("state"))) {
            for (Path file : files.toList()) {
                Files.copy(file, path.resolve(fixture.relativize(file)));
            }
        }
        Evidence audit = new TaskInspector(new LocalFileSystem(), path.resolve("state"))
                .verifyTaskContent(FormatFixture.IDENTITY)
                .evidence();
        assertThat(audit.kind()).as(audit.detail()).isEqualTo(Evidence.Kind.INTACT);
        try (StateDirectory directory = FormatFixture.openDirectory(path.resolve("state"))) {
            assertThat(directory.getDirectoryId().toString())
                    .isEqualTo(Files.readString(fixture.resolve("state/DIRECTORY_ID"))
                            .strip());
            TaskStore store = directory.openTask(FormatFixture.IDENTITY);
            CommittedRecord last = records.get(FormatFixture.COMMIT_COUNT - 1);
            assertThat(store.getLastCommit())
                    .isEqualTo(new CommitPoint(last.record().getHeader(), last.offset()));
            InputProgress progress = FormatFixture.createProgress(FormatFixture.COMMIT_COUNT);
            assertThat(store.getLastCommit().header().progress())
                    .isEqualTo(
                            version == FormatVersion.V1
                                    ? new InputProgress(progress.positions(), progress.streamTimeMs())
                                    : progress);
            store.verifyLastCommit(last.record());
            FormatFixture.assertFinalState(store.openWriteBuffer(FormatFixture.DEFINITIONS));
        }
    }

    @Test
    void changelogRebuildsTheStateBeforeAndAfterTheExport() {
        long startSequence = records.get(FormatFixture.COMMIT_COUNT - 1)
                .record()
                .getHeader()
                .rebuildStart()
                .sequence();
        assertThat(startSequence).isGreaterThan(1);
        try (StateDirectory directory = FormatFixture.openDirectory(path)) {
            TaskStore store = directory.openTask(FormatFixture.IDENTITY);
            records.subList((int) startSequence - 1, FormatFixture.COMMIT_COUNT).forEach(store::apply);
            FormatFixture.assertFinalState(store.openWriteBuffer(FormatFixture.DEFINITIONS));
            store.apply(records.get(FormatFixture.COMMIT_COUNT));
            assertThat(store.isComplete()).isFalse();
            records.subList(FormatFixture.COMMIT_COUNT + 1, records.size()).forEach(store::apply);
            FormatFixture.assertFinalState(store.openWriteBuffer(FormatFixture.DEFINITIONS));
        }
    }

    /** A rollback depends on it. Files and exports depend on random IDs and on merges, so their bytes can differ. */
    @Test
    void thisReleaseWritesTheSameFormat() throws IOException {
        FormatFixture.writeFixture(path, version);

        int exportOffset = (int) records.get(FormatFixture.COMMIT_COUNT).offset();
        assertThat(Files.readAllLines(path.resolve("changelog.txt")).subList(0, exportOffset))
                .isEqualTo(Files.readAllLines(fixture.resolve("changelog.txt")).subList(0, exportOffset));

        try (Stream<Path> files = Files.list(path.resolve("state/7"))) {
            for (Path file : files.toList()) {
                byte[] bytes = Files.readAllBytes(file);
                assertThat(Bytes.getInt(bytes, file.endsWith("MANIFEST") ? 4 : bytes.length - 24))
                        .isEqualTo(version.getNumber());
            }
        }
    }
}
