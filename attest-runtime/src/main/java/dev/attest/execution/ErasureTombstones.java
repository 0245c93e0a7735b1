package dev.attest.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.program.Erasure;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import dev.attest.store.io.RecordCodec;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@link StoreDefinition#ERASURES} of one task. A key is the subject's hash and the erasure's ID, and its value the {@link Erasure}. */
public final class ErasureTombstones {
    private static final RecordCodec<Erasure> CODEC = new RecordCodec<>(Erasure.class);

    private final KeyValueBuffer entries;

    /** Null until the next lookup. */
    private @Nullable Set<String> formerApplicationIds;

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

    /** Also finds a tombstone that a cut-over has copied from another application than {@code applicationId}. */
    boolean hasSubject(String applicationId, byte[] subject) {
        if (formerApplicationIds == null) {
            formerApplicationIds = entries.scan(new byte[0], null, Integer.MAX_VALUE, Integer.MAX_VALUE).stream()
                    .flatMap(entry -> CODEC.decode(entry.getValue()).applicationId().stream())
                    .collect(Collectors.toSet());
        }
        return hasHash(Erasure.hashSubject(applicationId, subject))
                || formerApplicationIds.stream().anyMatch(id -> hasHash(Erasure.hashSubject(id, subject)));
    }

    private boolean hasHash(String subjectHash) {
        byte[] prefix = subjectHash.getBytes(UTF_8);
        return !entries.scan(prefix, Scans.getPrefixEnd(prefix), 1, 0).isEmpty();
    }

    void addTombstone(Erasure tombstone) {
        entries.put(encodeKey(tombstone), CODEC.encode(tombstone));
        formerApplicationIds = tombstone.applicationId().isPresent() ? null : formerApplicationIds;
    }

    private static byte[] encodeKey(Erasure erasure) {
        return (erasure.subjectHash() + erasure.id()).getBytes(UTF_8);
    }
}
