package dev.attest.snapshot;

import dev.attest.objectstore.ObjectStore;
import dev.attest.snapshot.SnapshotManifest.StoredFile;
import dev.attest.store.CommitHeader;
import dev.attest.store.Evidence;
import dev.attest.store.SnapshotCatalog.Entry;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.io.FileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a store has of one task of one changelog, for readers without Kafka. Every method blocks.
 *
 * @param lengths of its objects, by name
 */
public record StoredTask(
        String applicationId, UUID changelogId, int partition, TaskObjects objects, SortedMap<String, Long> lengths) {
    static final String CHANGELOG_ID_PATTERN = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
    private static final Pattern KEY = Pattern.compile("(([^/]+)/(" + CHANGELOG_ID_PATTERN + ")/(\\d{1,9})/)([^/]+)");
    private static final int BUFFER_BYTES = 256 << 10;

    /** Lists the tasks of {@code applicationId}, or of every application if that is null. */
    public static List<StoredTask> listTasks(ObjectStore store, @Nullable String applicationId) throws IOException {
        Map<String, StoredTask> tasks = new TreeMap<>();
        store.listObjects(applicationId == null ? "" : applicationId + "/").forEach((key, length) -> {
            Matcher parts = KEY.matcher(key);
            if (parts.matches()) {
                tasks.computeIfAbsent(
                                parts.group(1),
                                prefix -> new StoredTask(
                                        parts.group(2),
                                        UUID.fromString(parts.group(3)),
                                        Integer.parseInt(parts.group(4)),
                                        new TaskObjects(store, prefix),
                                        new TreeMap<>()))
                        .lengths()
                        .put(parts.group(5), length);
            }
        });
        return tasks.values().stream()
                .sorted(Comparator.comparing(StoredTask::applicationId)
                        .thenComparing(StoredTask::changelogId)
                        .thenComparingInt(StoredTask::partition))
                .toList();
    }

    /** Returns the names of the confirmations, newest first. */
    public List<String> listConfirmations() {
        return lengths.keySet().stream()
                .filter(ObjectKind.CONFIRMED::matches)
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    public static long parseNumber(String confirmation) {
        return TaskObjects.parseNumber(confirmation);
    }

    /** Reads a confirmed snapshot, and throws {@link SnapshotDamageException} unless the listing has all its files. */
    public StoredSnapshot readSnapshot(String confirmation) throws IOException {
        StoredSnapshot snapshot = readManifest(objects.readConfirmation(confirmation));
        objects.requireFiles(snapshot.manifest(), lengths);
        return snapshot;
    }

    private StoredSnapshot readManifest(Entry entry) throws IOException {
        SnapshotManifest manifest = objects.readManifest(entry);
        return new StoredSnapshot(this, entry, manifest, TaskInspector.summarizeManifest(manifest.checkpoint()));
    }

    /** Returns the latest confirmed snapshot whose manifest is readable. Its files can be missing. */
    Optional<StoredSnapshot> findLatestManifest() throws IOException {
        for (String confirmation : listConfirmations()) {
            try {
                return Optional.of(readManifest(objects.readConfirmation(confirmation)));
            } catch (SnapshotDamageException e) {
                // A reader of this snapshot reports the damage.
            }
        }
        return Optional.empty();
    }

    /**
     * Returns the last commit that a manifest describes, even an unconfirmed one or one without its files. Returns nothing if
     * a later snapshot is confirmed, whose manifest is missing or damaged.
     */
    public Optional<CommitHeader> findLatestCommit() throws IOException {
        long minNumber = listConfirmations().stream()
                .mapToLong(StoredTask::parseNumber)
                .max()
                .orElse(0);
        CommitHeader latest = null;
        for (String name : lengths.keySet()) {
            try {
                if (ObjectKind.MANIFEST.matches(name) && parseNumber(name) >= minNumber) {
                    CommitHeader commit = TaskInspector.summarizeManifest(
                                    objects.readManifest(name).checkpoint())
                            .commit()
                            .header();
                    latest = latest == null || commit.sequence() > latest.sequence() ? commit : latest;
                }
            } catch (SnapshotDamageException e) {
                // Only a confirmed snapshot must have a manifest.
            }
        }
        return Optional.ofNullable(latest);
    }

    /** Returns the latest snapshot that {@link #readSnapshot} accepts. */
    public Optional<StoredSnapshot> findLatest() throws IOException {
        for (String confirmation : listConfirmations()) {
            try {
                return Optional.of(readSnapshot(confirmation));
            } catch (SnapshotDamageException e) {
                // A reader of this snapshot reports the damage.
            }
        }
        return Optional.empty();
    }

    /** Returns whether the owner has retired a snapshot since the listing, which explains missing objects. */
    public boolean isRetired(String confirmation) throws IOException {
        return !objects.listObjects().containsKey(confirmation);
    }

    /**
     * Writes {@code snapshot} as this task's directory in {@code applicationDirectory}, and recomputes its commit's digests from
     * every entry. The files are not synced.
     *
     * @throws SnapshotDamageException if an object is missing or damaged
     */
    public void downloadSnapshot(StoredSnapshot snapshot, FileSystem fileSystem, Path applicationDirectory)
            throws IOException {
        Path directory = applicationDirectory.resolve(Integer.toString(partition));
        fileSystem.createDirectories(directory);
        deleteDownload(fileSystem, applicationDirectory);
        byte[] buffer = new byte[BUFFER_BYTES];
        for (StoredFile file : snapshot.manifest().listFiles()) {
            try (InputStream input =
                            objects.openObject(file.name(), 0, file.file().getDiskBytes());
                    FileSystem.WritableFile output =
                            fileSystem.createFile(directory.resolve(file.file().getFileName()))) {
                for (int count; (count = input.readNBytes(buffer, 0, buffer.length)) > 0; ) {
                    output.append(ByteBuffer.wrap(buffer, 0, count));
                }
            }
        }
        try (FileSystem.WritableFile output = fileSystem.createFile(directory.resolve(TaskInspector.MANIFEST_NAME))) {
            output.append(ByteBuffer.wrap(snapshot.manifest().checkpoint()));
        }
        Evidence evidence = new TaskInspector(fileSystem, applicationDirectory)
                .verifyTaskContent(snapshot.checkpoint().identity())
                .evidence();
        if (evidence.kind() != Evidence.Kind.INTACT) {
            throw new SnapshotDamageException(
                    "the files of " + objects.prefix() + " do not match their commit: " + evidence.detail());
        }
    }

    /** Deletes the files of {@link #downloadSnapshot}. */
    public void deleteDownload(FileSystem fileSystem, Path applicationDirectory) throws IOException {
        Path directory = applicationDirectory.resolve(Integer.toString(partition));
        for (String name : fileSystem.listDirectory(directory)) {
            fileSystem.delete(directory.resolve(name));
        }
    }
}
