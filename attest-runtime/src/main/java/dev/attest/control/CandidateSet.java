package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.control.ControlRecord.CandidateUpdate;
import dev.attest.store.FeatureLevel;
import java.util.BitSet;
import java.util.List;

/**
 * The hashes that agree with every key of the application, as of a prefix of the control topic. While one is left and
 * every task has seeded the set, no key has state in two tasks. The hashes only shrink. Immutable.
 */
public final class CandidateSet {
    static final CandidateSet INITIAL = new CandidateSet(Partitioner.HASHES, Coverage.NONE, new Round(0, -1));

    /** For an operator, once {@link #getHashes} is empty. */
    public static final String NO_CANDIDATE_ADVICE = "The state fits none of the partitioners " + Partitioner.HASHES
            + ", so a key can get state in two partitions. Give all producers one partitioner, and run the workers with --partitioner any";

    /** The tasks that have seeded the set. */
    private record Coverage(boolean hasAllTasks, BitSet partitions) {
        static final Coverage NONE = new Coverage(false, new BitSet());

        Coverage withPartition(int partition) {
            if (partition == CandidateUpdate.ALL_PARTITIONS) {
                return new Coverage(true, partitions);
            }
            BitSet extended = (BitSet) partitions.clone();
            extended.set(partition);
            return new Coverage(hasAllTasks, extended);
        }
    }

    /** The seeds that follow {@code resetCount} resets. None of them precedes {@code startOffset} of the control topic. */
    public record Round(int resetCount, long startOffset) {}

    private final Round round;
    private final List<Partitioner> hashes;
    private final Coverage seeds;

    private CandidateSet(List<Partitioner> hashes, Coverage seeds, Round round) {
        this.round = round;
        this.hashes = hashes;
        this.seeds = seeds;
    }

    CandidateSet withUpdate(CandidateUpdate update, long offset) {
        if (update.kind() == CandidateUpdate.Kind.RESET) {
            return update.partition() == round.resetCount()
                    ? new CandidateSet(hashes, Coverage.NONE, new Round(round.resetCount() + 1, offset))
                    : this;
        }
        List<Partitioner> remaining =
                hashes.stream().filter(update.hashes()::contains).toList();
        if (update.kind() == CandidateUpdate.Kind.RESTRICTION) {
            return remaining.isEmpty() ? this : new CandidateSet(remaining, seeds, round);
        }
        // After a seed below level 3, a worker of an older release can have added keys to its task.
        return new CandidateSet(
                remaining,
                update.level().isAtLeast(FeatureLevel.LEVEL_3) ? seeds.withPartition(update.partition()) : seeds,
                round.startOffset() < 0 ? new Round(0, offset) : round);
    }

    public Round getRound() {
        return round;
    }

    /** Returns the candidates. Only a seed can leave none. */
    public List<Partitioner> getHashes() {
        return hashes;
    }

    /** Returns the first partition from {@code fromPartition} on without a seed, or {@link Integer#MAX_VALUE}. */
    public int findUnseededPartition(int fromPartition) {
        return seeds.hasAllTasks() ? Integer.MAX_VALUE : seeds.partitions().nextClearBit(fromPartition);
    }
}
