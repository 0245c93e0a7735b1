package dev.attest.store.set;

import dev.attest.store.CommitRecord;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.TableSection;
import dev.attest.store.io.ByteReader;
import dev.attest.store.table.SharedKeys;
import java.util.Arrays;

/** Decodes the entries of a windowed set from commit records, for tools. */
public final class LiveMembers {
    /** Receives entries. */
    public interface Visitor {
        void visitMember(byte[] key, byte[] member, long timestampSeconds);
    }

    private LiveMembers() {}

    /** Visits the entries of the set {@code storeName} in {@code record} that are live at that commit. */
    public static void visitMembers(CommitRecord record, String storeName, Visitor visitor) {
        for (TableSection section : ((EncodedCommitRecord) record).getSections()) {
            if (section.definition().name().equals(storeName)) {
                ByteReader input = section.openReader();
                SetState state = SetState.readFrom(input, 0, record.getHeader().getVersion());
                EntryLog entries = new EntryLog(PairHasher.FULL);
                SectionCodec.readEntries(input, state, entries, null, new SharedKeys());
                visitEntries(entries, state.expiryFloor(), visitor);
                entries.releaseArray();
            }
        }
    }

    private static void visitEntries(EntryLog entries, long minTimestamp, Visitor visitor) {
        KeyDictionary keys = entries.getKeys();
        for (int offset = 0; offset < entries.getLength(); offset = entries.getNextOffset(offset)) {
            if (entries.getTimestamp(offset) >= minTimestamp) {
                int code = entries.getKeyCode(offset);
                visitor.visitMember(
                        Arrays.copyOfRange(
                                keys.getArray(), keys.getOffset(code), keys.getOffset(code) + keys.getLength(code)),
                        Members.unpack(entries.getShape(offset), entries.getArray(), EntryLog.getMemberOffset(offset)),
                        entries.getTimestamp(offset));
            }
        }
    }
}
