package dev.attest.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.objectstore.ObjectContent;
import dev.attest.objectstore.ObjectStores;
import dev.attest.snapshot.SnapshotManifest.StoredFile;
import dev.attest.store.RebuildStart;
import dev.attest.store.SnapshotCatalog.Entry;
import dev.attest.store.io.FileReference;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules that matter once the changelog has lost commits that named snapshots. */
class UploadPlanTest {
    private final List<Entry> entries = new ArrayList<>();
    private TaskObjects objects;

    /** Each of four snapshots has one file of its own, and retains all earlier ones. */
    @BeforeEach
    void writeSnapshots(@TempDir Path directory) throws IOException {
        objects = new TaskObjects(ObjectStores.openStore(directory.toUri()), "task/");
        for (int count = 0; count < 4; count++) {
            entries.add(writeSnapshot(getNamed(), Long.MIN_VALUE));
            objects.writeEntry(ObjectKind.CONFIRMED, entries.get(count));
        }
    }

    private List<Entry> getNamed() {
        return List.copyOf(entries.subList(Math.max(0, entries.size() - 2), entries.size()));
    }

    private Entry writeSnapshot(List<Entry> named, long retiredTimeMs) throws IOException {
        UploadPlan plan = UploadPlan.fetchPlan(objects, named);
        long number = plan.number();
        StoredFile file = new StoredFile(new FileReference(number, 1, 0), formatFileName(number), "", number);
        putObject(file.name(), new byte[(int) file.file().getDiskBytes()]);
        byte[] bytes = TaskObjects.encodeManifest(plan.createManifest(
                objects.prefix(),
                new UUID(0, 0),
                1,
                List.of(),
                new byte[0],
                List.of(file),
                new TreeMap<>(),
                List.of(),
                retiredTimeMs));
        Entry entry = new Entry(
                number,
                new RebuildStart(number, number),
                number,
                TaskObjects.computeHash(new ByteArrayInputStream(bytes)));
        putObject(ObjectKind.MANIFEST.formatName(entry), bytes);
        return entry;
    }

    private static String formatFileName(long number) {
        return TaskObjects.formatNumber(number) + "file.run";
    }

    private void putObject(String name, byte[] bytes) throws IOException {
        objects.store().putObject(objects.prefix() + name, ObjectContent.fromBytes(bytes));
    }

    private List<Long> listGarbageNumbers(Entry latest) throws IOException {
        return objects.listObjects().keySet().stream()
                .filter(objects.readManifest(latest).selectGarbage(latest))
                .map(TaskObjects::parseNumber)
                .distinct()
                .toList();
    }

    @Test
    void successorOfALostCommitUsesNothingThatItsWriterDeletes() throws IOException {
        Entry lost = writeSnapshot(getNamed(), Long.MAX_VALUE);
        UploadPlan plan = UploadPlan.fetchPlan(objects, getNamed());
        putObject(formatFileName(plan.number()), new byte[1]);

        assertThat(listGarbageNumbers(lost)).containsExactly(1L, 2L);
        assertThat(plan.streamReusableFiles().map(StoredFile::lastNumber)).containsExactly(4L, 3L);
        assertThat(plan.number()).isEqualTo(6);
    }

    @Test
    void confirmationOfALostCommitEndsAllReuse() throws IOException {
        assertThat(UploadPlan.fetchPlan(objects, entries.subList(1, 3)).streamReusableFiles())
                .isEmpty();
    }

    @Test
    void unknownSnapshotsAreKeptUntilTheFirstKnownOneIsRetired() throws IOException {
        putObject("notes.txt", new byte[1]);
        entries.clear();
        for (int count = 0; count < 3; count++) {
            entries.add(writeSnapshot(getNamed(), Long.MAX_VALUE));
            assertThat(listGarbageNumbers(entries.get(count))).isEmpty();
        }

        assertThat(listGarbageNumbers(writeSnapshot(getNamed(), Long.MAX_VALUE)))
                .containsExactly(1L, 2L, 3L, 4L, 5L);
    }
}
