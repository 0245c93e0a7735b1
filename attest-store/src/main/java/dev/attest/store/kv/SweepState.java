package dev.attest.store.kv;

import dev.attest.store.RebuildStart;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.TableContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The content summary and the sweep of one store, as of one commit. A sweep writes every live entry to the changelog
 * again, in key order, so that a rebuild can start where the sweep did.
 */
final class SweepState {
    /** The bytes swept per byte of new changelog data. Above 1, so that a sweep overtakes appended keys. */
    private static final int SWEEP_RATE = 2;

    /** The new data between sweeps that free no changelog, as a multiple of the live size. */
    private static final int RARE_SWEEP_SPAN = 128;

    /** Bit 0 is set during a sweep, and the higher bits have {@link #purgeSweepCount}. */
    private static final int MAX_FLAGS = 5;

    final ContentSummary content;

    /** The start of the last complete sweep; sequence number 0 before the store's first commit. */
    private RebuildStart rebuildStart;

    /** New changelog bytes since the last sweep ended. */
    private long idleBytes;

    private @Nullable ActiveSweep active;

    /** The sweeps that must still end, the active one included, until the rebuild start is past the last erasure. */
    private int purgeSweepCount;

    /** Whether this copy has swept all entries of the active sweep itself. Not stored. */
    private boolean isSweepLocal;

    /** {@code swept} summarizes the current entries whose key is below {@code cursor}. */
    @SuppressWarnings("ArrayRecordComponent")
    private record ActiveSweep(RebuildStart start, byte[] cursor, ContentSummary swept) {}

    SweepState(ContentSummary content, RebuildStart rebuildStart) {
        this.content = content;
        this.rebuildStart = rebuildStart;
    }

    /** Reads a state whose sequence numbers were written relative to {@code sequence}. */
    static SweepState readFrom(ByteReader input, long sequence) {
        SweepState state = new SweepState(ContentSummary.readFrom(input), readStart(input, sequence));
        int flags = input.readVarIntAtMost(MAX_FLAGS);
        state.purgeSweepCount = flags >> 1;
        if ((flags & 1) == 0) {
            state.idleBytes = input.readVarLong();
        } else {
            state.active =
                    new ActiveSweep(readStart(input, sequence), input.readSizedBytes(), ContentSummary.readFrom(input));
        }
        return state;
    }

    void writeTo(ByteWriter output, long sequence) {
        content.writeTo(output);
        writeStart(output, rebuildStart, sequence);
        output.writeByte(purgeSweepCount << 1 | (active == null ? 0 : 1));
        if (active == null) {
            output.writeVarLong(idleBytes);
        } else {
            writeStart(output, active.start(), sequence);
            output.writeSizedBytes(active.cursor());
            active.swept().writeTo(output);
        }
    }

    SweepState copy() {
        SweepState copy = new SweepState(content.copy(), rebuildStart);
        copy.idleBytes = idleBytes;
        copy.purgeSweepCount = purgeSweepCount;
        copy.isSweepLocal = isSweepLocal;
        copy.active = active == null
                ? null
                : new ActiveSweep(
                        active.start(), active.cursor(), active.swept().copy());
        return copy;
    }

    RebuildStart getRebuildStart() {
        return rebuildStart;
    }

    boolean isSweeping() {
        return active != null;
    }

    /** Makes sweeps due until one that starts after this commit has ended. */
    void requestPurge() {
        purgeSweepCount = active == null ? 1 : 2;
    }

    boolean isPurging() {
        return purgeSweepCount > 0;
    }

    boolean hasSameEncoding(SweepState other) {
        return Arrays.equals(encodeState(), other.encodeState());
    }

    private byte[] encodeState() {
        ByteWriter output = new ByteWriter(64);
        writeTo(output, 0);
        return output.toByteArray();
    }

    /** Returns whether no sweep has begun after {@code start}. */
    boolean isIdleSince(RebuildStart start) {
        return active == null && rebuildStart.sequence() <= start.sequence() && rebuildStart.offset() <= start.offset();
    }

    /** Adds the entry of a version if {@code sign} is 1, and removes it if -1. A tombstone is no entry. */
    void addVersion(VersionLog log, long address, long keyHash, int sign) {
        int valueLength = log.getValueLength(address);
        if (valueLength >= 0) {
            int byteCount = log.getKeyLength(address) + valueLength;
            long digest =
                    Entries.computeDigest(keyHash, log.getSegment(address), log.getValueStart(address), valueLength);
            content.addEntry(byteCount, digest, sign);
            if (active != null && log.compareKey(address, active.cursor(), 0, active.cursor().length) < 0) {
                active.swept().addEntry(byteCount, digest, sign);
            }
        }
    }

    /** Removes an entry that has no version in memory. */
    void removeEntry(byte[] key, long keyHash, byte[] value) {
        long digest = Entries.computeDigest(keyHash, value, 0, value.length);
        content.addEntry(key.length + value.length, digest, -1);
        if (active != null && Arrays.compareUnsigned(key, active.cursor()) < 0) {
            active.swept().addEntry(key.length + value.length, digest, -1);
        }
    }

    /**
     * Starts or continues the sweep, after this commit's changes were sealed, and appends swept entries to {@code output}.
     *
     * @param newBytes the size of this commit without swept entries
     * @param windowStartSequence the oldest commit that the task's windowed sets need
     */
    void advanceSweep(
            TableContext context,
            TableCommit commit,
            SweepReader reader,
            long newBytes,
            long windowStartSequence,
            long maxBytes,
            ByteWriter output) {
        if (content.entryCount == 0 || rebuildStart.sequence() == 0) {
            endSweep(commit.asRebuildStart());
            return;
        }
        long slackBytes = context.options().sweepSlackBytes();
        if (active == null) {
            idleBytes += newBytes;
            // While a window keeps older commits, a sweep only shortens a replay of the key-value stores alone.
            long dueBytes = rebuildStart.sequence() < windowStartSequence
                    ? content.byteCount / 2
                    : RARE_SWEEP_SPAN * content.byteCount;
            if (idleBytes < dueBytes + slackBytes && !isPurging()) {
                return;
            }
            active = new ActiveSweep(commit.asRebuildStart(), Bytes.EMPTY, new ContentSummary());
            isSweepLocal = true;
        }
        if (maxBytes == 0) {
            return;
        }
        SweepReader.Step step = reader.pollStep(active.cursor(), SWEEP_RATE * newBytes, slackBytes / 16);
        if (step == null) {
            return;
        }
        ContentSummary swept = active.swept();
        long targetBytes = swept.byteCount + Math.min(maxBytes, step.byteCount());
        EntryCursor cursor = step.cursor();
        byte[] endKey = step.endKey();
        while (cursor.advance()) {
            if (swept.byteCount >= targetBytes || (endKey != null && cursor.compareKey(endKey) >= 0)) {
                active = new ActiveSweep(active.start(), cursor.copyKey(), swept);
                reader.tryStartRead(active.cursor(), Math.min(maxBytes, step.byteCount()));
                return;
            }
            if (!cursor.isTombstone()) {
                swept.addEntry(cursor);
                cursor.writeEntry(output);
            }
        }
        if (!isSweepLocal && swept.computeHash() != content.computeHash()) {
            // An earlier owner can have swept a wrong entry. Only a whole sweep of this copy shows that this copy is
            // wrong.
            active = null;
            idleBytes = RARE_SWEEP_SPAN * content.byteCount + slackBytes;
            return;
        }
        swept.requireEqual(content, "the sweep of store '" + context.name() + "'");
        endSweep(active.start());
    }

    private void endSweep(RebuildStart start) {
        rebuildStart = start;
        idleBytes = 0;
        active = null;
        purgeSweepCount = Math.max(0, purgeSweepCount - 1);
    }

    private static void writeStart(ByteWriter output, RebuildStart start, long sequence) {
        output.writeSignedVarLong(sequence - start.sequence());
        output.writeVarLong(start.offset());
    }

    private static RebuildStart readStart(ByteReader input, long sequence) {
        return new RebuildStart(sequence - input.readSignedVarLong(), input.readVarLong());
    }
}
