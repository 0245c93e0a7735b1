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

    final ContentSummary content;

    /** The start of the last complete sweep. */
    private RebuildStart rebuildStart;

    /** New changelog bytes since the last sweep ended. */
    private long idleBytes;

    private @Nullable ActiveSweep active;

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
        if (input.readVarIntAtMost(1) == 0) {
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
        output.writeByte(active == null ? 0 : 1);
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
        copy.active = active == null
                ? null
                : new ActiveSweep(
                        active.start(), active.cursor(), active.swept().copy());
        return copy;
    }

    RebuildStart getRebuildStart() {
        return rebuildStart;
    }

    void recordChange(byte[] key, long keyHash, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
        content.add(key, keyHash, oldValue, -1);
        content.add(key, keyHash, newValue, 1);
        if (active != null && Arrays.compareUnsigned(key, active.cursor()) < 0) {
            active.swept().add(key, keyHash, oldValue, -1);
            active.swept().add(key, keyHash, newValue, 1);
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
            UncommittedLayers layers,
            long newBytes,
            long windowStartSequence,
            ByteWriter output) {
        if (content.entryCount == 0) {
            endSweep(commit.asRebuildStart());
            return;
        }
        long slackBytes = context.options().sweepSlackBytes();
        if (active == null) {
            idleBytes += newBytes;
            // A sweep frees nothing while a window keeps much older commits.
            boolean isOldEnough =
                    2 * (commit.sequence() - rebuildStart.sequence()) >= commit.sequence() - windowStartSequence;
            if (!isOldEnough || idleBytes < content.byteCount / 2 + slackBytes) {
                return;
            }
            active = new ActiveSweep(commit.asRebuildStart(), Bytes.EMPTY, new ContentSummary());
        }
        ContentSummary swept = active.swept();
        long targetBytes = swept.byteCount + Math.max(SWEEP_RATE * newBytes, slackBytes / 16);
        EntryCursor cursor = layers.openCursor(active.cursor());
        while (cursor.advance()) {
            byte[] key = cursor.getKey();
            if (swept.byteCount >= targetBytes) {
                active = new ActiveSweep(active.start(), key, swept);
                return;
            }
            long keyHash = Entries.hashKey(key);
            swept.add(key, keyHash, cursor.getValue(), 1);
            if (cursor.getValue() != null && !layers.isSealed(key, keyHash)) {
                Entries.writeEntry(output, key, cursor.getValue());
            }
        }
        swept.requireEqual(content, "the sweep of store '" + context.name() + "'");
        endSweep(active.start());
    }

    private void endSweep(RebuildStart start) {
        rebuildStart = start;
        idleBytes = 0;
        active = null;
    }

    private static void writeStart(ByteWriter output, RebuildStart start, long sequence) {
        output.writeSignedVarLong(sequence - start.sequence());
        output.writeVarLong(start.offset());
    }

    private static RebuildStart readStart(ByteReader input, long sequence) {
        return new RebuildStart(sequence - input.readSignedVarLong(), input.readVarLong());
    }
}
