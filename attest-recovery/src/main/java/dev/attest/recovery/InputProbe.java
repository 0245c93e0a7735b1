package dev.attest.recovery;

import dev.attest.execution.TableFreshness;
import dev.attest.log.Cursor;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.PositionLostException;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.InputPosition;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Compares a committed position with the records that its input partition holds now. */
final class InputProbe {
    private static final int NO_EPOCH = -1;

    private InputProbe() {}

    static OffsetRange getOffsets(DamagedLog log, TopicPartition input) {
        return log.waitForResult(
                "the offsets of " + input, log.getSource().getLog().getOffsets(input));
    }

    /** Throws {@link PositionLostException} unless a cursor can start at {@code position}. */
    static void checkPosition(
            LogReader reader, TopicPartition input, InputPosition position, BlockingScheduling scheduling) {
        try (Cursor cursor = reader.openCursor(input, position, scheduling::wake)) {
            scheduling.waitUntil("a fetch from " + input, () -> cursor.poll() != null || cursor.getEndOffset() >= 0);
        }
    }

    /** Throws {@link PositionLostException} if compaction has removed a record of the table {@code input} after {@code position}. */
    static void checkTableGaps(
            LogReader reader, TopicPartition input, InputPosition position, BlockingScheduling scheduling) {
        AtomicLong offset = new AtomicLong(position.offset());
        try (Cursor cursor = reader.openGaplessCursor(input, position, 0, scheduling::wake)) {
            BooleanSupplier advance = () -> {
                Cursor.Batch batch = cursor.poll();
                if (batch != null) {
                    offset.set(batch.next().offset());
                }
                return batch != null;
            };
            scheduling.waitUntil("a fetch from " + input, () -> advance.getAsBoolean() || cursor.getEndOffset() >= 0);
            for (long endOffset = cursor.getEndOffset(); offset.get() < endOffset; ) {
                scheduling.waitUntil("a fetch from " + input, advance);
            }
        } catch (PositionLostException e) {
            throw TableFreshness.explainGap(e, input, offset.get(), /* isMaterialized= */ true);
        }
    }

    static InputPosition getStart(DamagedLog log, TopicPartition input) {
        return new InputPosition(getOffsets(log, input).start(), NO_EPOCH);
    }

    /** Returns the position at {@code offset}, or throws {@link IllegalArgumentException} if it is out of range. */
    static InputPosition getPosition(DamagedLog log, TopicPartition input, long offset) {
        OffsetRange range = getOffsets(log, input);
        if (offset < range.start() || offset > range.end()) {
            throw new IllegalArgumentException(
                    "offset " + offset + " is outside " + input + ": " + range.start() + " to " + range.end());
        }
        return new InputPosition(offset, NO_EPOCH);
    }

    /** Returns whether {@code input} can have lost records from {@code offset} on, which takes an election there. */
    static boolean hasElectionFrom(DamagedLog log, TopicPartition input, long offset) {
        return hasElectionBetween(log, input, offset, Long.MAX_VALUE);
    }

    /** Like {@link #hasElectionFrom}, for the records below {@code endOffset}. */
    static boolean hasElectionBetween(DamagedLog log, TopicPartition input, long offset, long endOffset) {
        return log
                .waitForResult(
                        "the elections of " + input, log.getSource().getLog().findLeaderChanges(input, 0, offset))
                .offsets()
                .stream()
                .anyMatch(election -> election >= offset && election < endOffset);
    }

    /** Returns whether {@code input} has lost its end, and with it records that a task at {@code position} has read. */
    static boolean hasLostRecords(DamagedLog log, TopicPartition input, InputPosition position) {
        if (position.offset() <= 0) {
            return false;
        }
        InputPosition unread = findFirstUnread(log, input, position);
        return unread == null || unread.offset() < position.offset();
    }

    /**
     * Returns the position of the first retained record that a task at {@code position} has not read: that position, the
     * point of divergence or the log start. Returns null if the brokers cannot tell.
     */
    static @Nullable InputPosition findFirstUnread(DamagedLog log, TopicPartition input, InputPosition position) {
        try (LogReader reader = log.getSource().getLog().openReader(LogReader.Purpose.INPUT)) {
            checkPosition(reader, input, position, log.getSource().getScheduling());
            return position;
        } catch (PositionLostException e) {
            InputPosition start = getStart(log, input);
            PositionLostException.Divergence divergence = e.getDivergence();
            InputPosition limit = divergence == null ? position : divergence.position();
            if (Math.min(limit.offset(), getOffsets(log, input).end()) <= start.offset()) {
                return start;
            }
            return divergence != null && divergence.isExact() ? limit : null;
        }
    }
}
