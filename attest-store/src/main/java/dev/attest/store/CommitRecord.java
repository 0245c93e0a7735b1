package dev.attest.store;

import java.util.List;

/** One task's share of one transaction: a link of the hash chain that carries the changes of all its stores. */
public interface CommitRecord {
    CommitHeader getHeader();

    /** Returns the stores that have a section in this record. */
    List<StoreDefinition> listStores();

    /** Returns whether this is a record of a {@link Rewrite}, and not its last one. */
    default boolean isInsideRewrite() {
        return false;
    }

    /** Returns the changelog record values, in order, each of at most {@code maxPartBytes}. */
    List<byte[]> encodeParts(int maxPartBytes);
}
