package dev.attest.execution;

import dev.attest.api.StateLifecycle;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Finds and deletes the entries of some subjects in the erasable stores of one task, a page at a time. Nothing else may write meanwhile. */
final class ErasureScan {
    private static final int PAGE_SIZE = 256;

    /** An estimate of the heap that a deletion needs besides its key, until its commit. */
    private static final int MATCH_OVERHEAD_BYTES = 256;

    /** The key of an entry, and the store that has it. */
    @SuppressWarnings("ArrayRecordComponent") // These records are never compared.
    private record Match(KeyValueBuffer store, byte[] key) {}

    private final TaskScope scope;
    private final ErasureSubjects subjects;
    private final Deque<StateLifecycle.Erasure<?>> unscannedStores;

    private final List<Match> matches = new ArrayList<>();
    private long matchBytes;
    private long entryCount;

    private byte[] nextKey = Scans.FIRST_KEY;

    ErasureScan(TaskScope scope, List<StateLifecycle.Erasure<?>> stores, ErasureSubjects subjects) {
        this.scope = scope;
        this.subjects = subjects;
        unscannedStores = new ArrayDeque<>(stores);
    }

    boolean isComplete() {
        return unscannedStores.isEmpty();
    }

    /** Returns the units of work. */
    long scanPage() {
        StateLifecycle.Erasure<?> store = unscannedStores.element();
        ScanPage page = scope.callReadOnly(
                () -> matchPage(store),
                () -> "finding the subjects of store " + store.store().name());
        nextKey = Objects.requireNonNullElse(page.nextKey(), Scans.FIRST_KEY);
        if (page.nextKey() == null) {
            unscannedStores.remove();
        }
        entryCount += page.entries().size();
        return 1L + page.entries().size();
    }

    private ScanPage matchPage(StateLifecycle.Erasure<?> erasable) {
        KeyValueBuffer store = scope.getEntries(StoreLayout.getName(erasable.store()));
        Predicate<byte[]> isErased = subjects.createKeyTest(erasable);
        ScanPage page = store.scanPage(nextKey, null, PAGE_SIZE, 0);
        for (Map.Entry<byte[], byte[]> entry : page.entries()) {
            byte[] key = entry.getKey();
            if (isErased.test(key)) {
                matches.add(new Match(store, key));
                matchBytes += key.length + MATCH_OVERHEAD_BYTES;
            }
        }
        return page;
    }

    /** Returns the number of entries that it has read. */
    long getEntryCount() {
        return entryCount;
    }

    /** Returns whether the scan has found an entry of the subject so far. */
    boolean hasMatched(String subjectHash) {
        return subjects.hasMatched(subjectHash);
    }

    /** Returns an estimate of the heap that {@link #deleteMatches} would need. */
    long getMatchBytes() {
        return matchBytes;
    }

    /** Stages the deletion of the entries that it has found since the last call, and returns their count. */
    int deleteMatches() {
        int count = matches.size();
        for (Match match : matches) {
            // One transaction for all of them could exceed its limit.
            scope.getTransaction().begin();
            match.store().delete(match.key());
            scope.getTransaction().commit();
        }
        matches.clear();
        matchBytes = 0;
        return count;
    }
}
