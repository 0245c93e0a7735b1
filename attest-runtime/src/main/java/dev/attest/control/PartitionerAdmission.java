package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord.CandidateUpdate;
import dev.attest.log.Topics;
import dev.attest.store.FeatureLevel;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** The use of the {@link CandidateSet} by a worker that has not run a task yet. */
final class PartitionerAdmission {
    private static final int FIRST_EPOCH = 1;

    private PartitionerAdmission() {}

    /** Returns the seed of an application without state. With it, no task waits for the start of another. */
    static CandidateUpdate createFirstSeed(UUID nonce, FeatureLevel level) {
        return new CandidateUpdate(
                nonce,
                FIRST_EPOCH,
                CandidateUpdate.Kind.SEED,
                CandidateUpdate.ALL_PARTITIONS,
                level,
                Partitioner.HASHES);
    }

    static boolean hasFirstSeed(ControlView control) {
        return control.getCandidateSet(FIRST_EPOCH).findUnseededPartition(0) > 0;
    }

    /**
     * Checks a change to {@code own}. The agreed partitioner is never refused, because that would stop a running application.
     *
     * @throws ConfigurationException if {@code own} is a hash that keys with state contradict
     */
    static void checkNamedPartitioner(
            Partitioner own, Agreement agreement, ControlView control, int taskCount, Topics topics) {
        if (!Partitioner.HASHES.contains(own)
                || own == agreement.getDefinition().partitioner()) {
            return;
        }
        // Release 0.2.0 writes revocations, but no seeds.
        List<Partitioner> hashes = control.getCandidateSet(agreement.getCandidateEpoch()).getHashes().stream()
                .filter(hash -> IntStream.range(0, taskCount)
                        .noneMatch(partition -> control.isPartitionerRevoked(partition, hash)))
                .toList();
        if (!hashes.contains(own)) {
            throw new ConfigurationException("Cannot join application '" + topics.applicationId()
                    + "': its state has keys that partitioner " + own
                    + " puts in other partitions, where they would get state again. Use "
                    + (hashes.isEmpty() ? "" : "--partitioner " + hashes.get(0) + " or ") + "--partitioner any");
        }
    }
}
