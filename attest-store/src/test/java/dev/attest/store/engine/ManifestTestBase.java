package dev.attest.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CheckpointReceiver;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FileChunk;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.FileReference;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;

/** One task on a real disk, whose manifest a test rewrites and transfers. */
abstract class ManifestTestBase {
    static final TaskIdentity IDENTITY = new TaskIdentity("cluster", new UUID(1, 1), 0);

    final List<CommittedRecord> log = new ArrayList<>();

    final SplittableRandom random = new SplittableRandom(1);
    long nowSeconds = 1_800_000_000;

    @TempDir
    Path path;

    /** Offers the manifest to an empty directory, and returns whether that has published it. */
    boolean tryTransfer() throws IOException {
        try (StateDirectory target = openDirectory(path.resolve("target"))) {
            try (CheckpointReceiver receiver =
                    target.receiveCheckpoint(IDENTITY, readManifest().encode(), () -> {})) {
                for (FileChunk chunk : receiver.listMissingChunks()) {
                    Path file = path.resolve("0").resolve(FileReference.formatFileName(chunk.fileId()));
                    receiver.writeChunks(List.of(ByteBuffer.wrap(Files.readAllBytes(file))));
                }
                receiver.verifyAndPublish(log.get(log.size() - 1).record());
                return receiver.pollIdle();
            } catch (CorruptionException e) {
                assertThat(target.listPartitions()).isEmpty();
                return false;
            }
        }
    }

    static void writeCheckpoint(TaskStore store) {
        store.requestCheckpoint();
        store.runMaintenance(0);
        assertThat(store.getDurableCommit()).isEqualTo(store.getLastCommit());
    }

    /** In {@code types}, {@code v} is a varint and {@code 8} has 8 bytes. */
    static byte[] readFields(ByteReader input, String types) {
        int start = input.getPosition();
        types.chars().forEach(type -> {
            if (type == 'v') {
                input.readVarLong();
            } else {
                input.readLong();
            }
        });
        return Arrays.copyOfRange(input.getArray(), start, input.getPosition());
    }

    void replaceStore(int storeIndex, Manifest.TableEntry table) throws IOException {
        Manifest manifest = readManifest();
        List<Manifest.TableEntry> tables = new ArrayList<>(manifest.tables());
        tables.set(storeIndex, table);
        writeManifest(new Manifest(IDENTITY, manifest.range(), tables));
    }

    Manifest readManifest() throws IOException {
        return Manifest.decode(Files.readAllBytes(path.resolve("0/MANIFEST")));
    }

    void writeManifest(Manifest manifest) throws IOException {
        Files.write(path.resolve("0/MANIFEST"), manifest.encode());
    }

    StateDirectory openDirectory() {
        return openDirectory(path);
    }

    StateDirectory openDirectory(Path directory) {
        return StateDirectories.open(
                new LocalFileSystem(), directory, StoreOptions.forMemoryBudget(64 << 20), Runnable::run, random);
    }

    void commitBuffer(TaskStore store, WriteBuffer buffer) {
        log.add(new CommittedRecord(
                buffer.seal(new UUID(2, 2), 0, new InputProgress(new TreeMap<>(), 1000 * nowSeconds)), log.size()));
        store.apply(log.get(log.size() - 1));
    }
}
