package dev.attest.task;

import dev.attest.api.Partitioner;
import dev.attest.control.Agreement;
import dev.attest.control.CandidateSet;
import dev.attest.control.ControlRecord.CandidateUpdate;
import dev.attest.control.ControlView;
import dev.attest.control.Reconciler;
import dev.attest.control.WorkerId;
import dev.attest.log.LeaderChanges;
import dev.attest.log.Log;
import dev.attest.program.PartitionerCandidates;
import dev.attest.runtime.Request;
import java.util.List;
import java.util.OptionalInt;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and updates the {@link CandidateSet} on the control topic for one execution of one task. */
final class CandidateSetClient implements PartitionerCandidates {
    private static final Logger LOGGER = LoggerFactory.getLogger(CandidateSetClient.class);
    private static final long READ_BACK_INTERVAL_MS = 5;
    private static final long SEED_POLL_INTERVAL_MS = 50;

    private final int partition;
    private final int taskCount;
    private final int epoch;
    private final ControlView control;
    private final WorkerId worker;
    private final TaskHost host;
    private final Reconciler reconciler;
    private final Log log;
    private final TopicPartition controlPartition;
    private boolean needsWarning;
    private @Nullable Request<LeaderChanges> elections;
    /** The set at the start of {@link #elections}. */
    private @Nullable CandidateSet checkedCandidates;

    CandidateSetClient(int partition, Agreement agreement, WorkerContext context, TaskHost host) {
        this.partition = partition;
        this.host = host;
        log = context.log();
        controlPartition = context.program().getTopics().getControl();
        taskCount = context.monitor().getChangelog().getPartitionCount();
        epoch = agreement.getCandidateEpoch();
        control = context.ownership().control();
        worker = context.ownership().worker();
        reconciler = new Reconciler(context.ownership().writer(), control, host);
        needsWarning = partition == 0 && context.program().getPartitioner() != Partitioner.ANY;
    }

    @Override
    public List<Partitioner> getHashes() {
        return control.getCandidateSet(epoch).getHashes();
    }

    @Override
    public boolean pollSeed(List<Partitioner> stateHashes) {
        CandidateSet candidates = control.getCandidateSet(epoch);
        if (needsWarning && candidates.getHashes().isEmpty()) {
            needsWarning = false;
            LOGGER.warn(CandidateSet.NO_CANDIDATE_ADVICE);
        }
        if (candidates.getHashes().isEmpty()
                || (candidates.findUnseededPartition(partition) != partition
                        && stateHashes.containsAll(candidates.getHashes()))) {
            return true;
        }
        // A replaced owner's state lacks the keys that its successor has added.
        if (control.getTask(partition).claims().stream()
                .anyMatch(claim -> claim.value().worker().equals(worker))) {
            appendUpdate(CandidateUpdate.Kind.SEED, partition, stateHashes);
        }
        return false;
    }

    @Override
    public OptionalInt pollUnseededTask() {
        int unseeded = control.getCandidateSet(epoch).findUnseededPartition(0);
        if (unseeded >= taskCount) {
            return OptionalInt.empty();
        }
        host.scheduleStep(SEED_POLL_INTERVAL_MS);
        return OptionalInt.of(unseeded);
    }

    @Override
    public void requestRestriction(List<Partitioner> keyHashes) {
        CandidateSet candidates = control.getCandidateSet(epoch);
        scheduleReadBack();
        if (!reconciler.pollReady() || candidates.findUnseededPartition(0) < taskCount) {
            return;
        }
        CandidateSet.Round round = candidates.getRound();
        if (elections == null || !candidates.equals(checkedCandidates)) {
            checkedCandidates = candidates;
            elections = new Request<>(
                    "find the leader changes of " + controlPartition,
                    host,
                    () -> log.findLeaderChanges(controlPartition, 0, round.startOffset()));
        }
        if (!elections.poll()) {
            return;
        }
        // An election can have lost a removal on which a task's state depends. Its next seed repeats that removal.
        boolean areSeedsStale =
                elections.getResult().offsets().stream().anyMatch(offset -> offset > round.startOffset());
        elections = null;
        if (areSeedsStale) {
            appendUpdate(CandidateUpdate.Kind.RESET, round.resetCount(), Partitioner.HASHES);
        } else {
            appendUpdate(CandidateUpdate.Kind.RESTRICTION, partition, keyHashes);
        }
    }

    /** Does nothing while an earlier append is neither read back nor failed. */
    private void appendUpdate(CandidateUpdate.Kind kind, int index, List<Partitioner> hashes) {
        if (reconciler.pollReady()) {
            reconciler.append(new CandidateUpdate(
                    host.createId(), epoch, kind, index, control.getFeatureLevel(), List.copyOf(hashes)));
        }
        scheduleReadBack();
    }

    private void scheduleReadBack() {
        control.expediteReads();
        host.scheduleStep(READ_BACK_INTERVAL_MS);
    }
}
