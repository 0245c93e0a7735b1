package dev.attest.store.set;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the keys of a set from its dictionaries. It reads a run's entries only if they can hold further keys. */
final class KeyIterator implements Iterator<byte[]> {
    private record EntryScan(Run run, RunCursor cursor) {}

    private final RunSet runs;
    private final PairHasher hasher;
    private final Queue<byte[]> pendingKeys = new ArrayDeque<>();
    private final Set<Run> openedRuns = new HashSet<>();
    private @Nullable EntryScan scan;

    KeyIterator(List<EntryLog> logs, RunSet runs, PairHasher hasher) {
        this.runs = runs;
        this.hasher = hasher;
        logs.forEach(log -> addKeys(log.getKeys()));
    }

    @Override
    public boolean hasNext() {
        while (pendingKeys.isEmpty()) {
            // If a merge has replaced the run, the merged run is read later.
            if (scan != null
                    && runs.getRuns().contains(scan.run())
                    && scan.cursor().advance()) {
                RunCursor entry = scan.cursor();
                pendingKeys.add(Arrays.copyOfRange(
                        entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyOffset() + entry.getKeyLength()));
            } else if (!openNextRun()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public byte[] next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return pendingKeys.remove();
    }

    private boolean openNextRun() {
        scan = null;
        for (Run run : runs.getRuns()) {
            if (openedRuns.add(run)) {
                RunCursor cursor = new RunCursor(run, hasher);
                addKeys(cursor.keys);
                if (RunWriter.isDictionaryFull(cursor.keys, run.getLayout().keyBits())) {
                    scan = new EntryScan(run, cursor);
                }
                return true;
            }
        }
        return false;
    }

    private void addKeys(KeyDictionary keys) {
        for (int code = 0; code < keys.getKeyCount(); code++) {
            pendingKeys.add(keys.copyKey(code));
        }
    }
}
