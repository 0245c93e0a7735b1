package dev.attest.objectstore;

import java.io.IOException;
import java.io.InputStream;
import java.util.SortedMap;
import java.util.function.Predicate;

/**
 * Named objects below one URI. A key is a relative path with {@code /} as its separator, and a prefix is empty or ends with
 * one. Every call blocks, and sees each call that has returned before it. Thread-safe.
 */
public interface ObjectStore extends AutoCloseable {
    /** Creates or replaces an object, atomically and durably. After a failure it can still appear. */
    void putObject(String key, ObjectContent content) throws IOException;

    /**
     * Opens an object at {@code position}. The caller reads at most {@code length} bytes, and gets fewer if it ends earlier.
     *
     * @throws MissingObjectException if the store is reachable and has no such object
     */
    InputStream openObject(String key, long position, long length) throws IOException;

    /** Returns the length of each object below {@code prefix}, by its key. */
    SortedMap<String, Long> listObjects(String prefix) throws IOException;

    /** Deletes an object if it exists. */
    void deleteObject(String key) throws IOException;

    /** Deletes what the interrupted uploads of the selected keys have left, as far as {@link #listObjects} omits it. */
    default void abortUploads(String prefix, Predicate<String> isSelected) throws IOException {}

    /** Throws unless the store keeps the objects below {@code prefix} readable until they are deleted. */
    default void checkExpiryRules(String prefix) throws IOException {}

    @Override
    default void close() {}
}
