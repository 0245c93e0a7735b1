package dev.attest.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.program.Erasure;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import dev.attest.store.io.RecordCodec;
import java.util.List;

/** The {@link StoreDefinition#ERASURES} of one task. A key is the subject's hash and the erasure's ID, and its value the {@link Erasure}. */
public final class ErasureTombstones {
    private static final RecordCodec<Erasure> CODEC = new RecordCodec<>(Erasure.class);

    private final KeyValueBuffer entries;

    ErasureTombstones(KeyValueBuffer entries) {
        this.entries = entries;
    }

    /** Returns the tombstones of a task's {@code state}. */
    public static List<Erasure> listTombstones(StateReader state) {
        return state
                .getKeyValueStore(StoreDefinition.ERASURES.name())
                .scan(new byte[0], null, Integer.MAX_VALUE)
                .stream()
                .map(entry -> CODEC.decode(entry.getValue()))
                .toList();
    }

    boolean hasErasure(Erasure erasure) {
        return entries.get(encodeKey(erasure)) != null;
    }

    boolean hasSubject(String subjectHash) {
        byte[] prefix = subjectHash.getBytes(UTF_8);
        return !entries.scan(prefix, Scans.getPrefixEnd(prefix), 1, 0).isEmpty();
    }

    void addTombstone(Erasure tombstone) {
        entries.put(encodeKey(tombstone), CODEC.encode(tombstone));
    }

    private static byte[] encodeKey(Erasure erasure) {
        return (erasure.subjectHash() + erasure.id()).getBytes(UTF_8);
    }
}
