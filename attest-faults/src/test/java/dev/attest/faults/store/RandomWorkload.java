package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.CopyRole;
import dev.attest.store.DigestMigration;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StateReader;
import dev.attest.store.WindowedSetBuffer;
import dev.attest.store.WriteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;

/** Random reads, writes and pipelined commits on a running task. Every read is compared with the model. */
final class RandomWorkload {
    private final StoreProcess process;
    private final ModelLog log;
    private final SplittableRandom random;
    private final int keyCount;
    private final WriteBuffer buffer;
    private ModelState current;
    private ModelState sealedState;
    private CommitRecord sealedRecord;
    private DigestMigration migration;

    /** Catches up with {@code log} and opens a write buffer. */
    RandomWorkload(StoreProcess process, ModelLog log, long seed, int keyCount) {
        this.process = process;
        this.log = log;
        this.keyCount = keyCount;
        random = new SplittableRandom(seed);
        process.catchUp(log);
        process.store.setRole(CopyRole.OWNER);
        buffer = process.store.openWriteBuffer(ModelState.DEFINITIONS);
        sealedState = log.getLastState();
        current = sealedState.copy();
    }

    /** Commits {@code commitCount} records. A sealed and an open layer can remain. */
    void runCommits(int commitCount) {
        for (int count = 0; count < commitCount; count++) {
            if (sealedRecord == null) {
                seal();
            }
            runOperations();
            CommittedRecord committed = log.append(sealedRecord, sealedState);
            sealedRecord = null;
            process.store.apply(committed);
            if (random.nextInt(4) == 0) {
                advanceMigration();
            }
            runOperations();
            if (random.nextBoolean()) {
                seal();
            }
        }
    }

    /** Commits continue between the start of a migration and its end. */
    private void advanceMigration() {
        if (migration != null) {
            log.completeMigration(migration);
        }
        migration = process.store.startDigestMigration();
    }

    private void seal() {
        sealedState = current.copy();
        SortedMap<String, InputPosition> positions =
                new TreeMap<>(Map.of("input", new InputPosition(log.getEndOffset(), -1)));
        sealedRecord = buffer.seal(
                new UUID(0, 0), random.nextLong(), new InputProgress(positions, current.timeSeconds * 1000));
    }

    private void runOperations() {
        for (int count = random.nextInt(16); count > 0; count--) {
            runOperation();
        }
        process.runMaintenance(random.nextInt(3));
    }

    private void runOperation() {
        String name = ModelState.KEY_VALUE_NAMES.get(random.nextInt(2));
        KeyValueBuffer store = buffer.getKeyValueStore(name);
        NavigableMap<String, String> entries = current.getEntries(name);
        String key = drawKey();
        int choice = random.nextInt(100);
        if (choice % 7 == 0) {
            entries.keySet().stream().limit(choice).forEach(announced -> store.prefetch(ModelState.encode(announced)));
            // This one can be absent or deleted, and announced twice.
            store.prefetch(ModelState.encode(key));
        }
        if (choice < 25) {
            String value = Long.toString(random.nextLong(1000))
                    .repeat(random.nextInt(60) == 0 ? random.nextInt(7000) : random.nextInt(4));
            store.put(ModelState.encode(key), ModelState.encode(value));
            entries.put(key, value);
        } else if (choice < 37) {
            // Deleting the first key makes the store a queue, as timers do.
            String deletedKey = choice < 31 && !entries.isEmpty() ? entries.firstKey() : key;
            store.delete(ModelState.encode(deletedKey));
            entries.remove(deletedKey);
        } else if (choice < 52) {
            assertThat(ModelState.decode(store.get(ModelState.encode(key))))
                    .as("%s in %s", key, name)
                    .isEqualTo(entries.get(key));
        } else if (choice < 62) {
            current.assertScanMatches(
                    buffer,
                    name,
                    random.nextBoolean() ? "" : key,
                    random.nextBoolean() ? null : drawKey(),
                    random.nextInt(5));
        } else if (choice < 66) {
            StateReader committed = process.store.readCommitted();
            assertThat(ModelState.decode(committed.getKeyValueStore(name).get(ModelState.encode(key))))
                    .isEqualTo(log.getLastState().getEntries(name).get(key));
            log.getLastState().assertScanMatches(committed, name, key, null, 3);
        } else if (choice < 67) {
            buffer.discardOpenLayer();
            current = sealedState.copy();
        } else if (choice < 74) {
            current.timeSeconds += random.nextInt(4);
        } else {
            deduplicate("id" + random.nextInt(4 * keyCount));
        }
    }

    private void deduplicate(String member) {
        WindowedSetBuffer set = buffer.getWindowedSet(ModelState.SET_NAME);
        boolean isDuplicate =
                set.contains(ModelState.getSetKey(member), ModelState.encode(member), current.timeSeconds);
        assertThat(isDuplicate).as(member).isEqualTo(current.contains(member));
        if (!isDuplicate) {
            set.add(ModelState.getSetKey(member), ModelState.encode(member), current.timeSeconds);
            current.timestamps.put(member, current.timeSeconds);
        }
    }

    private String drawKey() {
        int index = random.nextInt(keyCount);
        return index == 0 ? "" : (char) (index * 37 % 256) + "k".repeat(index % 3) + index / 256;
    }
}
