package dev.attest.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.migration.ImportLineage.Candidate;
import dev.attest.migration.ImportLineage.Importer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ImportLineageTest {
    private static final ImportLineage BACKUP = new ImportLineage(List.of(10L), "exported", false);
    private static final ImportLineage ANONYMOUS = new ImportLineage(List.of(10L), null, false);
    private static final ImportLineage FOREIGN = new ImportLineage(List.of(10L), null, true);

    @Test
    void ordersImportersBySuccession() {
        assertThat(BACKUP.listImporters(List.of(
                        createCandidate("restore-10", true, 10, 30),
                        createCandidate("restore-9", true, 10, 20, "restore-10"),
                        createCandidate("exported", false, 0, 10, "restore-9", "restore-10"))))
                .containsExactly(
                        new Importer("exported", true),
                        new Importer("restore-9", true),
                        new Importer("restore-10", true));
    }

    @Test
    void omitsAnApplicationThatEndedBeforeTheSnapshot() {
        assertThat(FOREIGN.listImporters(List.of(createCandidate("old", false, 0, 10))))
                .isEmpty();
        assertThat(BACKUP.listImporters(List.of(createCandidate("old", false, 0, 9))))
                .isEmpty();
    }

    @Test
    void orderIsUnknownForAPossibleSourceOfTheSnapshot() {
        assertThat(ANONYMOUS.listImporters(List.of(createCandidate("old", false, 0, 10))))
                .containsExactly(new Importer("old", false));
        assertThat(FOREIGN.listImporters(List.of(new Candidate("damaged", Set.of(), false, List.of(), List.of()))))
                .containsExactly(new Importer("damaged", false));
    }

    @Test
    void filesOfAnotherSnapshotAreNotRequested() {
        assertThat(FOREIGN.listImporters(List.of(createCandidate("later", false, 15, 20))))
                .containsExactly(new Importer("later", false));
        assertThat(FOREIGN.listImporters(List.of(createCandidate("same", false, 10, 10))))
                .containsExactly(new Importer("same", true));
    }

    private static Candidate createCandidate(
            String id, boolean hasBackup, long startOffset, long endOffset, String... successorIds) {
        return new Candidate(id, Set.of(successorIds), hasBackup, List.of(startOffset), List.of(endOffset));
    }
}
