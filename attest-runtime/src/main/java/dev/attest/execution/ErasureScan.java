package dev.attest.execution;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.StateLifecycle;
import dev.attest.program.Erasure;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Finds the entries of some subjects in the erasable stores of one task, a page at a time. Nothing may write meanwhile. */
final class ErasureScan {
    private static final int PAGE_SIZE = 256;

    /** The key of an entry, and the store that has it. */
    @SuppressWarnings("ArrayRecordComponent") // These records are never compared.
    record Match(KeyValueBuffer store, byte[] key) {}

    private final TaskScope scope;
    private final String applicationId;
    private final Deque<StateLifecycle.Erasure<?>> unscannedStores;
    private final Map<String, List<Match>> matchesByHash = new HashMap<>();
    private byte[] nextKey = Scans.FIRST_KEY;

    ErasureScan(TaskScope scope, String applicationId, List<StateLifecycle.Erasure<?>> stores, List<Erasure> erasures) {
        this.scope = scope;
        this.applicationId = applicationId;
        unscannedStores = new ArrayDeque<>(stores);
        erasures.forEach(erasure -> matchesByHash.put(erasure.subjectHash(), new ArrayList<>()));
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
            List<Match> matches =
                    subject == null ? null : matchesByHash.get(Erasure.hashSubject(applicationId, subject));
            if (matches != null) {
                matches.add(new Match(store, key));
            }
        }
        return page;
    }

    List<Match> getMatches(Erasure erasure) {
        return Objects.requireNonNull(matchesByHash.get(erasure.subjectHash()));
    }
}
