package dev.attest.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.CommittedRecord;
import dev.attest.store.Evidence;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreDefinition;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.Bytes;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs on the real file system and real threads. */
class LockedStateDirectoryTest {
    private static final List<StoreDefinition> DEFINITIONS =
            List.of(new StoreDefinition("counts", StoreDefinition.Kind.KEY_VALUE, 0));
    private static final TaskIdentity IDENTITY = new TaskIdentity("cluster", new UUID(1, 2), 0);

    @TempDir
    Path path;

    @Test
    void lockExcludesASecondOpenAndTheIdSurvives() {
        UUID directoryId;
        try (StateDirectory directory = openDirectory(Runnable::run)) {
            directoryId = directory.getDirectoryId();
            assertThatThrownBy(() -> openDirectory(Runnable::run))
                    .isInstanceOf(StoreException.class)
                    .hasMessageContaining("locked");
            directory.openTask(IDENTITY);
            assertThatThrownBy(() -> directory.openTask(IDENTITY)).hasMessageContaining("already open");
        }
        try (StateDirectory directory = openDirectory(Runnable::run)) {
            assertThat(directory.getDirectoryId()).isEqualTo(directoryId);
            assertThat(directory.listPartitions()).isEmpty();
        }
    }

    @Test
    void deletedDirectoryHasFreeSpaceAndIsLockedAgain() throws IOException {
        Path applicationDirectory = path.resolve("state/application");
        UUID directoryId;
        try (StateDirectory directory = openDirectory(Runnable::run)) {
            directoryId = directory.getDirectoryId();
            for (String name : List.of("LOCK", "DIRECTORY_ID", "")) {
                Files.delete(applicationDirectory.resolve(name));
            }

            assertThat(directory.getFreeBytes()).isPositive();
            countCommits(directory.openTask(IDENTITY));
            assertThat(applicationDirectory.resolve("LOCK")).exists();
        }
        try (StateDirectory directory = openDirectory(Runnable::run)) {
            assertThat(directory.getDirectoryId()).isEqualTo(directoryId);
        }
    }

    @Test
    void closeAndWipeRaceWithBackgroundJobs() {
        ExecutorService executor = Executors.newFixedThreadPool(3);
        try {
            for (int round = 0; round < 25; round++) {
                try (StateDirectory directory = openDirectory(executor)) {
                    TaskStore store = directory.openTask(IDENTITY);
                    assertThat(store.getEvidence().kind())
                            .as(store.getEvidence().detail())
                            .isIn(Evidence.Kind.INTACT, Evidence.Kind.ABSENT);
                    countCommits(store);
                    if (round % 8 == 7) {
                        store.wipe();
                        countCommits(store);
                    }
                }
            }
        } finally {
            executor.shutdown();
        }
    }

    /** Keeps the invariant that the values of the store add up to the sequence number. */
    private static void countCommits(TaskStore store) {
        WriteBuffer buffer = store.openWriteBuffer(DEFINITIONS);
        KeyValueBuffer counts = buffer.getKeyValueStore("counts");
        long sequence = store.getLastCommit() == null
                ? 0
                : store.getLastCommit().header().sequence();
        assertThat(counts.scan(Bytes.EMPTY, null, 1000).stream()
                        .mapToLong(entry -> entry.getValue().length)
                        .sum())
                .isEqualTo(sequence);
        for (long end = sequence + 300; sequence < end; sequence++) {
            byte[] key = {(byte) sequence};
            byte[] value = counts.get(key);
            counts.put(key, new byte[value == null ? 1 : value.length + 1]);
            store.apply(new CommittedRecord(buffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL), sequence));
            do {
                store.runMaintenance(sequence * 100);
                Thread.onSpinWait();
            } while (store.isBackpressured());
        }
    }

    private StateDirectory openDirectory(Executor executor) {
        return StateDirectories.open(
                new LocalFileSystem(),
                path.resolve("state/application"),
                StoreOptions.forTests(),
                executor,
                new SecureRandom());
    }
}
