package dev.attest.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.engine.TaskInspector;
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

/** Opens the files and commit records of format version 1. */
class FormatFixtureTest {
    private static final Path FIXTURE = Path.of("src/test/resources/formats/1");

    private final List<CommittedRecord> records = new ArrayList<>();

    @TempDir
    Path path;

    @BeforeEach
    void decodeChangelog() throws IOException {
        CommitRecordDecoder decoder = new CommitRecordDecoder();
        List<String> lines = Files.readAllLines(FIXTURE.resolve("changelog.txt"));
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
        try (Stream<Path> files = Files.walk(FIXTURE.resolve("state"))) {
            for (Path file : files.toList()) {
                Files.copy(file, path.resolve(FIXTURE.relativize(file)));
            }
        }
        Evidence audit = new TaskInspector(new LocalFileSystem(), path.resolve("state"))
                .verifyTaskContent(FormatFixture.IDENTITY)
                .evidence();
        assertThat(audit.kind()).as(audit.detail()).isEqualTo(Evidence.Kind.INTACT);
        try (StateDirectory directory = FormatFixture.openDirectory(path.resolve("state"))) {
            assertThat(directory.getDirectoryId().toString())
                    .isEqualTo(Files.readString(FIXTURE.resolve("state/DIRECTORY_ID"))
                            .strip());
            TaskStore store = directory.openTask(FormatFixture.IDENTITY);
            CommittedRecord last = records.get(FormatFixture.COMMIT_COUNT - 1);
            assertThat(store.getLastCommit())
                    .isEqualTo(new CommitPoint(last.record().getHeader(), last.offset()));
            assertThat(store.getLastCommit().header().progress())
                    .isEqualTo(FormatFixture.createProgress(FormatFixture.COMMIT_COUNT));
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
}
