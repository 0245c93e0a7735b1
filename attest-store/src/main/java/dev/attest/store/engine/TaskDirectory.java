package dev.attest.store.engine;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.io.FileReference;
import dev.attest.store.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one task. It owns the order of file-system operations that keeps the manifest true: a file is durable
 * before a manifest names it, and is deleted only when no manifest that names it can return after a power loss.
 */
final class TaskDirectory {
    /** Holds the <em>offer</em>: the manifest of an unfinished transfer, whose complete files a restart keeps. */
    static final String OFFER_FILE_NAME = "TRANSFER";

    private final FileSystem fileSystem;
    private final Path parent;
    private final Path path;
    private final int partition;
    private final Set<Integer> syncedPartitions;
    private volatile boolean isCreated;

    TaskDirectory(FileSystem fileSystem, Path applicationDirectory, int partition) {
        this(fileSystem, applicationDirectory, partition, ConcurrentHashMap.newKeySet());
    }

    /** {@code syncedPartitions} has the tasks whose visible manifest, or its absence, this process has made durable. */
    TaskDirectory(FileSystem fileSystem, Path applicationDirectory, int partition, Set<Integer> syncedPartitions) {
        this.partition = partition;
        this.syncedPartitions = syncedPartitions;
        this.fileSystem = fileSystem;
        parent = applicationDirectory;
        path = applicationDirectory.resolve(Integer.toString(partition));
    }

    /** Returns the partitions whose directories contain a file whose name satisfies {@code isMatch}. */
    static List<Integer> listPartitions(FileSystem fileSystem, Path applicationDirectory, Predicate<String> isMatch) {
        List<Integer> partitions = new ArrayList<>();
        try {
            for (String name : fileSystem.listDirectory(applicationDirectory)) {
                if (name.matches("0|[1-9][0-9]{0,8}")
                        && fileSystem.listDirectory(applicationDirectory.resolve(name)).stream()
                                .anyMatch(isMatch)) {
                    partitions.add(Integer.parseInt(name));
                }
            }
        } catch (IOException e) {
            throw new StoreException("cannot list " + applicationDirectory + ": " + e, e);
        }
        Collections.sort(partitions);
        return partitions;
    }

    @Nullable
    Manifest readManifest() {
        try {
            byte[] bytes = SmallFiles.readFile(fileSystem, path.resolve(Manifest.FILE_NAME));
            return bytes == null ? null : Manifest.decode(bytes);
        } catch (IOException e) {
            throw describeFailure("read the manifest", e);
        }
    }

    FileSystem getFileSystem() {
        return fileSystem;
    }

    BlockFile openFile(FileReference reference) {
        return BlockFile.open(fileSystem, path, reference);
    }

    BlockFileWriter createFile(long id, Runnable cancellationCheck) {
        try {
            createDirectory();
        } catch (IOException e) {
            throw describeFailure("create the directory", e);
        }
        return new BlockFileWriter(fileSystem, path, id, cancellationCheck);
    }

    /** Fills {@code target} with bytes as the disk holds them, with their checksums. */
    void readRawBytes(FileReference reference, long position, ByteBuffer target) {
        try (FileSystem.ReadableFile file = fileSystem.openFile(path.resolve(reference.getFileName()))) {
            file.read(target, position);
        } catch (IOException e) {
            throw describeFailure("read " + reference.getFileName(), e);
        }
    }

    long getFreeBytes() {
        return fileSystem.getFreeBytes(parent);
    }

    List<FileReference> selectMissingFiles(List<FileReference> files) {
        try {
            Set<String> names = Set.copyOf(fileSystem.listDirectory(path));
            return files.stream()
                    .filter(file -> !names.contains(file.getFileName()))
                    .toList();
        } catch (IOException e) {
            throw describeFailure("list the files", e);
        }
    }

    /** Returns those of {@code files} that exist and that the manifest names. A damaged manifest names none. */
    Set<FileReference> selectPublishedFiles(List<FileReference> files) {
        try {
            Set<FileReference> published = new LinkedHashSet<>(listNamedFiles());
            published.retainAll(files);
            if (!published.isEmpty()) {
                selectMissingFiles(files).forEach(published::remove);
            }
            return published;
        } catch (CorruptionException e) {
            deleteManifest();
            return Set.of();
        }
    }

    /** Moves {@code files} to this directory, which has an offer that names them. */
    void takeFiles(TaskDirectory source, Set<FileReference> files) {
        try {
            for (FileReference file : files) {
                fileSystem.rename(source.path.resolve(file.getFileName()), path.resolve(file.getFileName()));
            }
        } catch (IOException e) {
            throw describeFailure("take the files of " + source.path, e);
        }
    }

    /** Keeps the files of a peer's {@code manifest} from now on, instead of those of an earlier offer. */
    void writeOffer(byte[] manifest) {
        try {
            createDirectory();
            SmallFiles.replaceFile(fileSystem, path, OFFER_FILE_NAME, manifest);
        } catch (IOException e) {
            throw describeFailure("write " + OFFER_FILE_NAME, e);
        }
        deleteUnnamedFiles(listNamedFiles());
    }

    /** Creates a temporary file for the results of another copy's {@link #readRawBytes}. */
    FileSystem.WritableFile createReceivedFile(FileReference reference) throws IOException {
        return fileSystem.createFile(resolveTemporaryFile(reference));
    }

    void renameReceivedFile(FileReference reference) throws IOException {
        fileSystem.rename(resolveTemporaryFile(reference), path.resolve(reference.getFileName()));
    }

    private Path resolveTemporaryFile(FileReference reference) {
        return path.resolve(reference.getFileName() + SmallFiles.TEMPORARY_SUFFIX);
    }

    /** Deletes the offer and the files that only it names. The task may be open, since it uses none of them. */
    void deleteOffer() {
        try {
            if (!fileSystem.listDirectory(path).contains(OFFER_FILE_NAME)) {
                return;
            }
            List<FileReference> files = new ArrayList<>(listOfferedFiles());
            files.removeAll(listNamedFiles());
            if (!files.isEmpty()) {
                // An earlier manifest that names them must not return.
                fileSystem.syncDirectory(path);
                files.forEach(this::deleteFile);
            }
            fileSystem.delete(path.resolve(OFFER_FILE_NAME));
        } catch (IOException e) {
            throw describeFailure("delete " + OFFER_FILE_NAME, e);
        }
    }

    private List<FileReference> listNamedFiles() {
        Manifest manifest = readManifest();
        return manifest == null ? List.of() : manifest.listFiles();
    }

    /** An offer is no evidence, so a damaged one counts as absent. */
    private List<FileReference> listOfferedFiles() throws IOException {
        try {
            byte[] bytes = SmallFiles.readFile(fileSystem, path.resolve(OFFER_FILE_NAME));
            return bytes == null ? List.of() : Manifest.decode(bytes).listFiles();
        } catch (CorruptionException | UnsupportedFormatException e) {
            return List.of();
        }
    }

    /** Publishes a manifest, all of whose files have synced content. */
    void publishManifest(byte[] manifest) {
        syncedPartitions.remove(partition);
        try {
            createDirectory();
            fileSystem.syncDirectory(path);
            SmallFiles.replaceFile(fileSystem, path, Manifest.FILE_NAME, manifest);
        } catch (IOException e) {
            throw describeFailure("publish the manifest", e);
        }
        syncedPartitions.add(partition);
    }

    /** Deletes a file that the durable manifest does not name. */
    void deleteFile(FileReference reference) {
        try {
            fileSystem.delete(path.resolve(reference.getFileName()));
        } catch (IOException e) {
            throw describeFailure("delete " + reference.getFileName(), e);
        }
    }

    /** The deletion is not durable before {@link #wipe} or the next open. */
    void deleteManifest() {
        // The damage can be that the directory was deleted.
        isCreated = false;
        syncedPartitions.remove(partition);
        try {
            fileSystem.delete(path.resolve(Manifest.FILE_NAME));
        } catch (IOException e) {
            throw describeFailure("revoke the manifest", e);
        }
    }

    /** The new parent, two levels below the old one, is durable first, so that a power loss leaves one of the two names. */
    void moveTo(Path newParent) {
        syncedPartitions.remove(partition);
        try {
            fileSystem.createDirectories(newParent);
            fileSystem.syncDirectory(Objects.requireNonNull(newParent.getParent()));
            fileSystem.syncDirectory(parent);
            fileSystem.rename(path, newParent.resolve(path.getFileName()));
            fileSystem.syncDirectory(newParent);
            fileSystem.syncDirectory(parent);
        } catch (IOException e) {
            throw describeFailure("set the files aside", e);
        }
    }

    /** Deletes the manifest, makes that durable, and then deletes all files. */
    void wipe() {
        deleteManifest();
        deleteFilesExcept(List.of(), true);
        deleteOffer();
    }

    /** Deletes what an earlier process left behind, given the files of the manifest that is visible now. */
    void deleteUnnamedFiles(List<FileReference> namedFiles) {
        deleteFilesExcept(namedFiles, false);
    }

    private void deleteFilesExcept(List<FileReference> namedFiles, boolean isManifestRevoked) {
        Set<String> keptNames =
                namedFiles.stream().map(FileReference::getFileName).collect(Collectors.toCollection(HashSet::new));
        try {
            List<String> names = fileSystem.listDirectory(path);
            // The last rename or deletion of the manifest may be visible but not yet durable.
            if ((!names.isEmpty() && !syncedPartitions.contains(partition))
                    || (isManifestRevoked
                            && fileSystem
                                    .listDirectory(parent)
                                    .contains(path.getFileName().toString()))) {
                fileSystem.syncDirectory(path);
                syncedPartitions.add(partition);
            }
            if (names.contains(OFFER_FILE_NAME)) {
                listOfferedFiles().forEach(file -> keptNames.add(file.getFileName()));
            }
            for (String name : names) {
                if ((name.endsWith(FileReference.SUFFIX) || name.endsWith(SmallFiles.TEMPORARY_SUFFIX))
                        && !keptNames.contains(name)) {
                    fileSystem.delete(path.resolve(name));
                }
            }
        } catch (IOException e) {
            throw describeFailure("delete unused files", e);
        }
    }

    private void createDirectory() throws IOException {
        if (!isCreated) {
            fileSystem.createDirectories(path);
            fileSystem.syncDirectory(parent);
            isCreated = true;
        }
    }

    private StoreException describeFailure(String action, IOException cause) {
        return new StoreException("cannot " + action + " in " + path + ": " + cause, cause);
    }
}
