package dev.attest.store;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commits that one writer makes after one barrier. They never fork, so timelines order two states even after the
 * changelog and the control topic are lost.
 *
 * @param id random
 * @param ancestors the last commit that this one continues in each earlier timeline, newest first
 * @param ownerCount how many timelines in a row, from this one back, a task's owners have started. Empty for an operator's
 *     timeline, and below feature level 5
 */
public record Timeline(long id, List<Point> ancestors, Optional<Integer> ownerCount) {
    public static final CommitField<Timeline> FIELD = new CommitField<>(1, Timeline.class);

    static final int MAX_ANCESTOR_COUNT = 16;

    /** The commit with the number {@code sequence} in one timeline. */
    public record Point(long timelineId, long sequence) {}

    /** What one commit is to another. */
    public enum Relation {
        SAME,
        ANCESTOR,
        DESCENDANT,

        /** Each has commits that the other lacks. */
        UNRELATED,

        /** A commit has no timeline, or the recorded ancestors of the two do not meet. */
        UNKNOWN
    }

    /** Starts a timeline on the state at {@code source}, which is null for an empty state. */
    public static Timeline startAfter(@Nullable CommitHeader source, long id) {
        return new Timeline(
                id,
                source == null
                        ? List.of()
                        : streamLineage(source).limit(MAX_ANCESTOR_COUNT).toList(),
                Optional.empty());
    }

    /** Returns this timeline, which {@link #startAfter} has started on {@code source}, as that of an owner. */
    public Timeline withOwnerCount(@Nullable CommitHeader source) {
        return new Timeline(id, ancestors, Optional.of(Math.min(getOwnerCount(source), MAX_ANCESTOR_COUNT) + 1));
    }

    private static int getOwnerCount(@Nullable CommitHeader commit) {
        Timeline timeline = commit == null ? null : commit.progress().findField(FIELD);
        return timeline == null ? 0 : timeline.ownerCount().orElse(0);
    }

    /**
     * Returns whether {@code logged} is on a fork that lacks {@code commit}, and that no operator has started. An operator's
     * rewind or reseed abandons commits on purpose.
     */
    public static boolean provesLoss(CommitHeader commit, CommitHeader logged) {
        List<Long> ownIds = streamLineage(commit).map(Point::timelineId).toList();
        return compareCommits(commit, logged) == Relation.UNRELATED
                && streamLineage(logged)
                        .limit(getOwnerCount(logged) + 1L)
                        .map(Point::timelineId)
                        .anyMatch(ownIds::contains);
    }

    /** Returns what {@code first} is to {@code second}. */
    public static Relation compareCommits(CommitHeader first, CommitHeader second) {
        if (first.hash().equals(second.hash())) {
            return Relation.SAME;
        }
        return compareLineages(
                streamLineage(first).toList(), streamLineage(second).toList());
    }

    /** Returns what commit {@code sequence} of this timeline is to another commit, which is in {@code other}. */
    public Relation comparePoints(long sequence, Timeline other, long otherSequence) {
        return compareLineages(
                streamLineage(sequence).toList(),
                other.streamLineage(otherSequence).toList());
    }

    private static Relation compareLineages(List<Point> first, List<Point> second) {
        if (isAncestor(first, second)) {
            return Relation.ANCESTOR;
        } else if (isAncestor(second, first)) {
            return Relation.DESCENDANT;
        }
        List<Long> firstIds = first.stream().map(Point::timelineId).toList();
        return second.stream().map(Point::timelineId).anyMatch(firstIds::contains)
                ? Relation.UNRELATED
                : Relation.UNKNOWN;
    }

    private static boolean isAncestor(List<Point> ancestor, List<Point> descendant) {
        return ancestor.stream()
                .limit(1)
                .anyMatch(own -> descendant.stream()
                        .anyMatch(
                                point -> point.timelineId() == own.timelineId() && point.sequence() >= own.sequence()));
    }

    private Stream<Point> streamLineage(long sequence) {
        return Stream.concat(Stream.of(new Point(id, sequence)), ancestors.stream());
    }

    /** Gives the point of {@code commit} and then its ancestors, or nothing if it has no timeline. */
    private static Stream<Point> streamLineage(CommitHeader commit) {
        Timeline timeline = commit.progress().findField(FIELD);
        return timeline == null ? Stream.empty() : timeline.streamLineage(commit.sequence());
    }
}
