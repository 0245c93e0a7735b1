package dev.attest.store.set;

import dev.attest.store.RebuildStart;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.table.TableCommit;
import java.util.ArrayDeque;

/**
 * Finds the oldest commit that has a live entry, to within a 64th of the window. Each mark is a commit and the highest
 * timestamp from there up to the next mark; those timestamps ascend.
 */
final class LiveCommits {
    private static final int MARKS_PER_WINDOW = 64;

    private record Mark(RebuildStart commit, long maxTimestamp) {}

    private final ArrayDeque<Mark> marks = new ArrayDeque<>();

    static LiveCommits readFrom(ByteReader input) {
        LiveCommits result = new LiveCommits();
        for (int remaining = input.readVarInt(); remaining > 0; remaining--) {
            result.marks.add(new Mark(new RebuildStart(input.readVarLong(), input.readVarLong()), input.readVarLong()));
        }
        return result;
    }

    void writeTo(ByteWriter output) {
        output.writeVarLong(marks.size());
        for (Mark mark : marks) {
            output.writeVarLong(mark.commit().sequence());
            output.writeVarLong(mark.commit().offset());
            output.writeVarLong(mark.maxTimestamp());
        }
    }

    LiveCommits copy() {
        LiveCommits result = new LiveCommits();
        result.marks.addAll(marks);
        return result;
    }

    /** Records an applied commit whose entries have timestamps up to {@code maxTimestamp}. */
    void addCommit(TableCommit commit, long maxTimestamp, SetState state) {
        while (!marks.isEmpty() && marks.getFirst().maxTimestamp() < state.getRetentionFloor()) {
            marks.removeFirst();
        }
        Mark last = marks.peekLast();
        if (maxTimestamp < state.getRetentionFloor() || (last != null && maxTimestamp <= last.maxTimestamp())) {
            return;
        }
        long markSeconds = state.windowSeconds() / MARKS_PER_WINDOW + 1;
        boolean extendsLast = last != null && maxTimestamp / markSeconds == last.maxTimestamp() / markSeconds;
        marks.add(new Mark(extendsLast ? marks.removeLast().commit() : commit.asRebuildStart(), maxTimestamp));
    }

    /** Returns a commit at or before every commit with a timestamp of at least {@code expiryFloor}, or else {@code next}. */
    RebuildStart findRebuildStart(long expiryFloor, TableCommit next) {
        for (Mark mark : marks) {
            if (mark.maxTimestamp() >= expiryFloor) {
                return mark.commit();
            }
        }
        return next.asRebuildStart();
    }
}
