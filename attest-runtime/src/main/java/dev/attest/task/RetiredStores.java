package dev.attest.task;

import dev.attest.control.Agreement;
import dev.attest.program.ProcessingException;
import dev.attest.program.Retirements;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.ScanPage;
import dev.attest.store.StoreDefinition;
import dev.attest.store.WriteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Empties a running task's dropped stores through its commits. A dropped windowed set expires by itself. */
final class RetiredStores {
    private static final int PAGE_SIZE = 1_024;

    private final WriteBuffer stored;
    private final Deque<String> droppedNames = new ArrayDeque<>();
    private final @Nullable String refusal;
    private byte[] nextKey = new byte[0];
    private boolean hasUnsealedWrites;

    /** {@code stored} has the stores under their stored names. */
    RetiredStores(WriteBuffer stored, Agreement agreement, Retirements declared) {
        this.stored = stored;
        agreement.listDroppedStores().stream()
                .filter(store -> store.kind() == StoreDefinition.Kind.KEY_VALUE)
                .forEach(store -> droppedNames.add(store.name()));
        refusal = agreement.listMigratedStores().stream()
                .filter(name -> !declared.successors().containsKey(name))
                .filter(name -> !stored.getKeyValueStore(agreement.getStoredName(name))
                        .scan(new byte[0], null, 1, 0)
                        .isEmpty())
                .map(name -> "the task has entries of the former store '" + name
                        + "', which this version of the application does not migrate."
                        + " Declare the migration from that definition again")
                .findFirst()
                .orElse(null);
    }

    /** Returns the stores that {@link dev.attest.program.Program#withStores} needs for its migrations. */
    static Stream<StoreDefinition> streamFormerStores(Agreement agreement) {
        return agreement.listMigratedStores().stream()
                .map(name ->
                        new StoreDefinition(Retirements.formatFormerName(name), StoreDefinition.Kind.KEY_VALUE, 0));
    }

    /**
     * Deletes one page of entries, and returns whether a store had to be read.
     *
     * @throws ProcessingException if the program would miss entries of an unfinished migration
     */
    boolean runSlice() {
        if (refusal != null) {
            throw ProcessingException.createRefusal(refusal);
        }
        if (droppedNames.isEmpty()) {
            return false;
        }
        KeyValueBuffer entries = stored.getKeyValueStore(droppedNames.element());
        ScanPage page = entries.scanPage(nextKey, null, PAGE_SIZE, 0);
        page.entries().forEach(entry -> entries.delete(entry.getKey()));
        hasUnsealedWrites |= !page.entries().isEmpty();
        nextKey = Objects.requireNonNullElse(page.nextKey(), new byte[0]);
        if (page.nextKey() == null) {
            droppedNames.remove();
        }
        return true;
    }

    boolean hasUnsealedWrites() {
        return hasUnsealedWrites;
    }

    void recordSeal() {
        hasUnsealedWrites = false;
    }
}
