package dev.attest.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ImportAuditTest {
    private static final ImportRun.File FIRST = createFile("first", 1, true);
    private static final ImportRun.File CORRECTED = createFile("first", 2, true);
    private static final ImportRun.File SECOND = createFile("second", 3, true);
    private static final ImportRun.File IDS = createFile("ids", 4, false);

    @Test
    void listsTheRunsThatEndAfterTheBackup() {
        ImportAudit audit =
                auditTruncatedTopic(15, 30, createRun(FIRST, 0, 10), createRun(SECOND, 10, 20), createRun(IDS, 20, 30));

        assertThat(audit.listFiles()).containsExactly(SECOND, IDS);
        assertThat(audit.describeUnknownRows()).isNull();
    }

    @Test
    void reportsOffsetsThatNoRunExplains() {
        assertThat(auditTruncatedTopic(0, 30, createRun(FIRST, 0, 10), createRun(SECOND, 11, 30))
                        .describeUnknownRows())
                .contains("from offset 10");
        assertThat(auditTruncatedTopic(0, 11, createRun(FIRST, 0, 10)).describeUnknownRows())
                .contains("from offset 10");
    }

    @Test
    void killedRunIsUnknownUntilAFileOfItsNameSucceeds() {
        ImportRun killed = new ImportRun("", List.of(FIRST), false, false, List.of(2L), List.of());

        assertThat(auditTruncatedTopic(0, 10, killed, createRun(SECOND, 0, 10)).describeUnknownRows())
                .contains("with file first");
        ImportAudit audit = auditTruncatedTopic(2, 20, killed, createRun(CORRECTED, 10, 20));
        assertThat(audit.describeUnknownRows()).isNull();
        assertThat(audit.listFiles()).containsOnly(CORRECTED);
    }

    @Test
    void onlyTotalsMustBeRepeatedInOrder() {
        List<ImportRun.File> expected = List.of(FIRST, IDS, SECOND);

        assertThat(ImportAudit.listMissingFiles(expected, List.of(FIRST, SECOND, IDS)))
                .isEmpty();
        assertThat(ImportAudit.listMissingFiles(expected, List.of(IDS, SECOND, FIRST)))
                .containsExactly(SECOND);
        assertThat(ImportAudit.listMissingFiles(expected, List.of(CORRECTED, SECOND)))
                .isEqualTo(expected);
    }

    @Test
    void fileFromBeforeTheBackupRequiresItsCorrections() {
        List<ImportRun.File> history = List.of(FIRST, IDS, SECOND);
        List<ImportRun.File> actual = List.of(SECOND, FIRST);

        assertThat(ImportAudit.listMissingFiles(ImportAudit.listRevertedFiles(history, actual), actual))
                .containsExactly(SECOND);
        assertThat(ImportAudit.listRevertedFiles(history, List.of(IDS, CORRECTED)))
                .isEmpty();
    }

    private static ImportAudit auditTruncatedTopic(long backupOffset, long endOffset, ImportRun... runs) {
        return new ImportAudit(
                List.of(runs), List.of(backupOffset), List.of(endOffset), false, (partition, range) -> true);
    }

    private static ImportRun createRun(ImportRun.File file, long startOffset, long endOffset) {
        return new ImportRun("", List.of(file), false, true, List.of(startOffset), List.of(endOffset));
    }

    private static ImportRun.File createFile(String name, long checksum, boolean hasTotals) {
        return new ImportRun.File(name, new UUID(0, checksum), "murmur2", hasTotals);
    }
}
