package dev.attest.store;

/**
 * One named store of a task.
 *
 * @param windowSeconds the window of a {@link Kind#WINDOWED_SET}; 0 for {@link Kind#KEY_VALUE}
 */
public record StoreDefinition(String name, Kind kind, long windowSeconds) {
    /** Has an entry for each erasure. A copy that gains one merges all runs of its key-value stores, which removes the deleted entries from its disk. */
    public static final StoreDefinition ERASURES = new StoreDefinition("#erasures", Kind.KEY_VALUE, 0);

    /** The data model of a store. */
    public enum Kind {
        KEY_VALUE,
        WINDOWED_SET
    }

    /** Returns whether the runtime owns this store. It is in no application's definition, and a state never loses it. */
    public boolean isInternal() {
        return name.startsWith("#");
    }

    /** The generated method is slow until it is compiled. */
    @Override
    public boolean equals(Object other) {
        return other instanceof StoreDefinition definition
                && name.equals(definition.name)
                && kind == definition.kind
                && windowSeconds == definition.windowSeconds;
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }
}
