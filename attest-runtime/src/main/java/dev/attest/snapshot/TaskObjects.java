package dev.attest.snapshot;

import dev.attest.objectstore.MissingObjectException;
import dev.attest.objectstore.ObjectContent;
import dev.attest.objectstore.ObjectStore;
import dev.attest.snapshot.SnapshotManifest.StoredFile;
import dev.attest.store.SnapshotCatalog.Entry;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The objects of one task, by their names below {@code prefix}. A name begins with the number of the snapshot that it was
 * uploaded for, and is never used for other bytes. Every method blocks.
 */
public record TaskObjects(ObjectStore store, String prefix) {
    private static final RecordCodec<SnapshotManifest> MANIFEST_CODEC = new RecordCodec<>(SnapshotManifest.class);
    private static final RecordCodec<Entry> ENTRY_CODEC = new RecordCodec<>(Entry.class);
    private static final Pattern NAME = Pattern.compile("(\\d{10})-[^/]+");
    private static final int MAX_MANIFEST_BYTES = 64 << 20;

    static String formatNumber(long number) {
        return String.format(Locale.ROOT, "%010d-", number);
    }

    /** Returns -1 for the name of a foreign object. */
    static long parseNumber(String name) {
        Matcher matcher = NAME.matcher(name);
        return matcher.matches() ? Long.parseLong(matcher.group(1)) : -1;
    }

    /** Returns the length of each object, by its name. */
    public SortedMap<String, Long> listObjects() throws IOException {
        SortedMap<String, Long> lengths = new TreeMap<>();
        store.listObjects(prefix).forEach((key, length) -> lengths.put(key.substring(prefix.length()), length));
        return lengths;
    }

    static byte[] encodeManifest(SnapshotManifest manifest) {
        return MANIFEST_CODEC.encode(manifest);
    }

    /** Throws {@link SnapshotDamageException} unless the store has the manifest that {@code entry} names, written for this task. */
    public SnapshotManifest readManifest(Entry entry) throws IOException {
        return readManifest(ObjectKind.MANIFEST.formatName(entry));
    }

    /** The {@code name} of a manifest has its number and its hash. */
    SnapshotManifest readManifest(String name) throws IOException {
        byte[] bytes = readObject(name);
        requireHash(
                name,
                computeHash(new ByteArrayInputStream(bytes)),
                name.substring(name.indexOf('-') + 1, name.lastIndexOf('.')));
        SnapshotManifest manifest = MANIFEST_CODEC.decode(bytes);
        if (!manifest.prefix().equals(prefix)) {
            throw new SnapshotDamageException(
                    prefix + name + " belongs to another application or task: it was written to " + manifest.prefix());
        }
        return manifest;
    }

    void writeEntry(ObjectKind kind, Entry entry) throws IOException {
        store.putObject(prefix + kind.formatName(entry), ObjectContent.fromBytes(ENTRY_CODEC.encode(entry)));
    }

    /** Reads the confirmation {@code name}, or throws {@link SnapshotDamageException}. */
    public Entry readConfirmation(String name) throws IOException {
        try {
            Entry entry = ENTRY_CODEC.decode(readObject(name));
            if (name.equals(ObjectKind.CONFIRMED.formatName(entry))) {
                return entry;
            }
            throw new CorruptionException("it names another snapshot");
        } catch (CorruptionException e) {
            throw new SnapshotDamageException(prefix + name + " is damaged: " + e.getMessage());
        }
    }

    private byte[] readObject(String name) throws IOException {
        try (InputStream input = openObject(name, 0, MAX_MANIFEST_BYTES)) {
            return input.readNBytes(MAX_MANIFEST_BYTES);
        }
    }

    /** Throws {@link SnapshotDamageException} if the object is missing. */
    public InputStream openObject(String name, long position, long length) throws IOException {
        try {
            return store.openObject(prefix + name, position, length);
        } catch (MissingObjectException e) {
            throw new SnapshotDamageException(String.valueOf(e.getMessage()));
        }
    }

    /** Throws {@link SnapshotDamageException} unless {@code lengths} has each file of {@code manifest} with its length. */
    public void requireFiles(SnapshotManifest manifest, Map<String, Long> lengths) throws SnapshotDamageException {
        for (StoredFile file : manifest.listFiles()) {
            if (!isListed(file, lengths)) {
                throw new SnapshotDamageException(prefix
                        + file.name()
                        + (lengths.containsKey(file.name())
                                ? " has " + lengths.get(file.name()) + " bytes, expected "
                                        + file.file().getDiskBytes()
                                : " does not exist"));
            }
        }
    }

    static boolean isListed(StoredFile file, Map<String, Long> lengths) {
        return lengths.getOrDefault(file.name(), -1L) == file.file().getDiskBytes();
    }

    /** Reads the whole object, and throws {@link SnapshotDamageException} unless it has its hash. */
    public void verifyFile(StoredFile file) throws IOException {
        requireHash(
                file.name(), computeHash(openObject(file.name(), 0, file.file().getDiskBytes())), file.sha256());
    }

    private void requireHash(String name, String actual, String expected) throws SnapshotDamageException {
        if (!actual.equals(expected)) {
            throw new SnapshotDamageException(prefix + name + " has the SHA-256 " + actual + ", expected " + expected);
        }
    }

    /** Reads and closes {@code input}. */
    static String computeHash(InputStream input) throws IOException {
        try (input) {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
