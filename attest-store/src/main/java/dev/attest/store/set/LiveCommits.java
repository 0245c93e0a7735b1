package dev.attest.store.set;

import dev.attest.store.RebuildStart;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.table.TableCommit;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Finds the oldest commit that has a live entry, to within a 64th of the window. Each mark is a commit and the highest
 * timestamp from there up to the next mark; those timestamps ascend.
 *
 * <p>A transferred copy starts with one <em>coarse</em> mark for all received entries, which a {@link LiveCommitSearch}
 * moves as they expire. A manifest lists that mark twice.
 */
final class LiveCommits {
    private static final int MARKS_PER_WINDOW = 64;

    private record Mark(RebuildStart commit, long maxTimestamp) {}

    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    private boolean isFirstCoarse;

    /** No search can move the coarse mark until the retention floor exceeds this. Not stored. */
    private long searchedTimestamp = SetState.NO_TIMESTAMP;

    static LiveCommits createCoarse(RebuildStart start, long maxTimestamp) {
        LiveCommits result = new LiveCommits();
        if (maxTimestamp != SetState.NO_TIMESTAMP) {
            result.marks.add(new Mark(start, maxTimestamp));
            result.isFirstCoarse = true;
        }
        return result;
    }

    static LiveCommits readFrom(ByteReader input) {
        LiveCommits result = new LiveCommits();
        for (int remaining = input.readVarInt(); remaining > 0; remaining--) {
            Mark mark = new Mark(new RebuildStart(input.readVarLong(), input.readVarLong()), input.readVarLong());
            if (mark.equals(result.marks.peekFirst())) {
                result.isFirstCoarse = true;
            } else {
                result.marks.add(mark);
            }
        }
        return result;
    }

    void writeTo(ByteWriter output) {
        output.writeVarLong(marks.size() + (isFirstCoarse ? 1L : 0));
        if (isFirstCoarse) {
            writeMark(marks.getFirst(), output);
        }
        marks.forEach(mark -> writeMark(mark, output));
    }

    private static void writeMark(Mark mark, ByteWriter output) {
        output.writeVarLong(mark.commit().sequence());
        output.writeVarLong(mark.commit().offset());
        output.writeVarLong(mark.maxTimestamp());
    }

    /** Returns null unless the commit of a coarse mark may have no entry from {@code retentionFloor} on. */
    @Nullable
    LiveCommitSearch startSearch(long retentionFloor, PairHasher hasher) {
        return isFirstCoarse && searchedTimestamp < retentionFloor
                ? new LiveCommitSearch(this, marks.getFirst().commit(), retentionFloor, hasher)
                : null;
    }

    /** {@code commit} has an entry with {@code timestamp}, and no earlier commit has a retained one. */
    void moveCoarseMark(RebuildStart commit, long timestamp) {
        if (isFirstCoarse) {
            marks.addFirst(new Mark(commit, marks.removeFirst().maxTimestamp()));
            searchedTimestamp = timestamp;
        }
    }

    LiveCommits copy() {
        LiveCommits result = new LiveCommits();
        result.marks.addAll(marks);
        result.isFirstCoarse = isFirstCoarse;
        return result;
    }

    /** Records an applied commit whose entries have timestamps up to {@code maxTimestamp}. */
    void addCommit(TableCommit commit, long maxTimestamp, SetState state) {
        while (!marks.isEmpty() && marks.getFirst().maxTimestamp() < state.getRetentionFloor()) {
            marks.removeFirst();
            isFirstCoarse = false;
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
