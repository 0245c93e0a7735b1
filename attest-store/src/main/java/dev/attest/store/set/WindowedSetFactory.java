package dev.attest.store.set;

import dev.attest.store.FormatVersion;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.FileSystem;
import dev.attest.store.table.SharedKeys;
import dev.attest.store.table.Table;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.TableContext;
import dev.attest.store.table.TableSummary;
import dev.attest.store.table.WindowedSetTable;
import java.util.List;

/** Creates windowed sets. */
public final class WindowedSetFactory implements Table.Factory {
    private final FileSystem fileSystem;
    private final PairHasher hasher;

    /** {@code fileSystem} runs the reads of a batch of lookups. */
    public WindowedSetFactory(FileSystem fileSystem) {
        this(fileSystem, PairHasher.FULL);
    }

    WindowedSetFactory(FileSystem fileSystem, PairHasher hasher) {
        this.fileSystem = fileSystem;
        this.hasher = hasher;
    }

    /** Returns the count and digest that {@code section} states. */
    public static TableSummary readSummary(ByteReader section) {
        DigestSummary inserted = DigestSummary.readFrom(section);
        return new TableSummary(inserted.count(), inserted.digest());
    }

    /** Returns whether the state digest covers the live entries of the set with this section of a manifest. */
    public static boolean hasLoggedDigests(ByteReader section, FormatVersion version) {
        return SetState.readFrom(section, 0, version).hasDigests();
    }

    /** Reads only what {@code section} shares with the later sections of {@code commit}. */
    public static void readSharedKeys(ByteReader section, TableCommit commit) {
        SectionCodec.readKeyHeader(section, SetState.readFrom(section, 0, commit.version()), commit.keys());
    }

    /** Returns whether {@code section} has an entry with the 64-bit hash of {@code key} and {@code member}. */
    public static boolean hasPair(ByteReader section, FormatVersion version, byte[] key, byte[] member) {
        PairHasher hasher = PairHasher.FULL;
        byte[] packed = new byte[member.length];
        int shape = Members.pack(member, packed, 0);
        long hash = hasher.hashPair(hasher.hashKey(key, 0, key.length), shape, packed, 0);
        EntryLog entries = new EntryLog(hasher);
        SectionCodec.readEntries(section, SetState.readFrom(section, 0, version), entries, null, new SharedKeys());
        boolean isFound = false;
        for (int offset = 0; !isFound && offset < entries.getLength(); offset = entries.getNextOffset(offset)) {
            isFound = entries.computeHash(offset) == hash;
        }
        entries.releaseArray();
        return isFound;
    }

    @Override
    public WindowedSetTable createTable(TableContext context) {
        return new SetTable(context, hasher, fileSystem);
    }

    @Override
    public WindowedSetTable openTable(
            TableContext context, ByteReader section, List<BlockFile> files, FormatVersion version) {
        SetTable table = new SetTable(context, hasher, fileSystem);
        table.readManifest(section, files, version);
        return table;
    }
}
