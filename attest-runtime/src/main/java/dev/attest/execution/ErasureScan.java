package dev.attest.execution;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.StateLifecycle;
import dev.attest.program.Erasure;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds and deletes the entries of some subjects in the erasable stores of one task, a page at a time. Nothing else may write meanwhile. */
final class ErasureScan {
    private static final int PAGE_SIZE = 256;

    /** An estimate of the heap that a deletion needs besides its key, until its commit. */
    private static final int MATCH_OVERHEAD_BYTES = 256;

    /** The key of an entry, and the store that has it. */
    @SuppressWarnings("ArrayRecordComponent") // These records are never compared.
    private record Match(KeyValueBuffer store, byte[] key) {}

    private final TaskScope scope;
    private final Set<String> applicationIds;
    private final Deque<StateLifecycle.Erasure<?>> unscannedStores;
    private final Set<String> subjectHashes;
    private final Set<String> matchedHashes = new HashSet<>();
    private final List<Match> matches = new ArrayList<>();
    private long matchBytes;
    private long entryCount;

    /** Adjacent keys often have one subject. */
    private byte @Nullable [] lastSubject;

    private boolean isLastSubjectErased;

    private byte[] nextKey = Scans.FIRST_KEY;

    ErasureScan(TaskScope scope, String applicationId, List<StateLifecycle.Erasure<?>> stores, List<Erasure> erasures) {
        this.scope = scope;
        applicationIds = erasures.stream()
                .map(erasure -> erasure.applicationId().orElse(applicationId))
                .collect(Collectors.toSet());
        unscannedStores = new ArrayDeque<>(stores);
        subjectHashes = erasures.stream().map(Erasure::subjectHash).collect(Collectors.toSet());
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

    private <K> ScanPage matchPage(StateLifecycle.Erasure<K> erasable) {
        KeyValueBuffer store = scope.getEntries(StoreLayout.getName(erasable.store()));
        StoreCodec<K> keys = scope.getStores().bind(erasable.store(), erasable.keySerde());
        ScanPage page = store.scanPage(nextKey, null, PAGE_SIZE, 0);
        for (Map.Entry<byte[], byte[]> entry : page.entries()) {
            byte[] key = entry.getKey();
            byte[] subject = erasable.toSubject()
                    .apply(keys.decode(
                            erasable.store() instanceof KeyValueSpec ? key.clone() : TimePrefix.getPayload(key)));
            if (subject != null && isErased(subject)) {
                matches.add(new Match(store, key));
                matchBytes += key.length + MATCH_OVERHEAD_BYTES;
            }
        }
        return page;
    }

    private boolean isErased(byte[] subject) {
        if (!Arrays.equals(subject, lastSubject)) {
            lastSubject = subject.clone();
            isLastSubjectErased = false;
            for (String applicationId : applicationIds) {
                String hash = Erasure.hashSubject(applicationId, subject);
                if (subjectHashes.contains(hash)) {
                    matchedHashes.add(hash);
                    isLastSubjectErased = true;
                }
            }
        }
        return isLastSubjectErased;
    }

    /** Returns the number of entries that it has read. */
    long getEntryCount() {
        return entryCount;
    }

    /** Returns whether the scan has found an entry of the subject so far. */
    boolean hasMatched(String subjectHash) {
        return matchedHashes.contains(subjectHash);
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
