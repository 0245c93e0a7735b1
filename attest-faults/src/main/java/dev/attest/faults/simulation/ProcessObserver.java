package dev.attest.faults.simulation;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.Copy;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.store.JobPause;
import dev.attest.store.TaskStore;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import dev.attest.task.WorkerListener;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Turns what one worker process reports and appends into events. */
final class ProcessObserver implements WorkerListener {
    static final String TRUNCATION_NOTE = "changelog truncation reported";
    static final String PUBLISHED_TRANSFER_NOTE = "transfer: published";
    static final String FAILED_TRANSFER_NOTE = "transfer: failed";

    private final String workerName;
    private final StateDisk disk;
    private final Environment environment;
    private final Map<Integer, Long> claimOffsets = new HashMap<>();
    private final Set<Long> claimNonces = new HashSet<>();
    private final Map<Integer, TaskStore> stores = new HashMap<>();
    private Runnable trigger = () -> {};
    private JobPause jobPauseListener = durationMs -> {};
    private String wipeReason = "";
    private boolean hasHadDiskFault;
    private long leaderHeartbeatOffset = -1;

    ProcessObserver(String workerName, StateDisk disk, Environment environment) {
        this.workerName = workerName;
        this.disk = disk;
        this.environment = environment;
        hasHadDiskFault = !disk.damagedPartitions().isEmpty()
                || !disk.foreignPartitions().isEmpty()
                || disk.device().isCapacityLimited();
    }

    Copy getCopy(int partition) {
        return new Copy(workerName, partition, disk);
    }

    String getWipeReason() {
        return wipeReason;
    }

    boolean hasHadDiskFault() {
        return hasHadDiskFault;
    }

    void markDiskFault() {
        hasHadDiskFault = true;
    }

    /** Runs {@code action} at each later phase transition, wipe, transfer and claim, where the narrow races are. */
    void setTrigger(Runnable action) {
        trigger = action;
    }

    /** Passes each request of a task thread to {@code listener}. The store's own pause has no effect in virtual time. */
    void setJobPauseListener(JobPause listener) {
        jobPauseListener = listener;
    }

    JobPause observeJobPause(JobPause pause) {
        return durationMs -> {
            pause.pauseJobs(durationMs);
            jobPauseListener.pauseJobs(durationMs);
        };
    }

    void setStore(int partition, TaskStore store) {
        stores.put(partition, store);
    }

    void record(Event event) {
        environment.recorder().record(event);
    }

    void onAppended(ProducerRecord<byte[], byte[]> record, long offset) {
        if (record.value() != null
                && record.topic().equals(environment.getTopics().getControl().topic())) {
            ControlRecord value = ControlCodec.decodeValue(record.value());
            if (value instanceof ControlRecord.Claim claim) {
                // A renewal keeps the high bits of its claim's nonce.
                if (claimNonces.add(claim.nonce().getMostSignificantBits())) {
                    claimOffsets.put(claim.partition(), offset);
                } else {
                    environment
                            .recorder()
                            .note("claim renewed", getCopy(claim.partition()).toString());
                }
                trigger.run();
            } else if (value instanceof ControlRecord.LeaderHeartbeatRecord) {
                noteOtherCoordinator(offset);
            }
        }
    }

    void onStored(ProducerRecord<byte[], byte[]> record) {
        if (record.value() != null
                && record.topic().equals(environment.getTopics().getControl().topic())
                && ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Identity) {
            environment.recorder().record(new Event.IdentityAppended(workerName, disk));
        }
    }

    /** Counts a leader heartbeat of another worker between two of this one. */
    private void noteOtherCoordinator(long offset) {
        if (leaderHeartbeatOffset >= 0
                && environment
                        .cluster()
                        .getPartition(environment.getTopics().getControl())
                        .readCommitted(leaderHeartbeatOffset + 1)
                        .stream()
                        .anyMatch(other -> other.offset() < offset
                                && other.value() != null
                                && ControlCodec.decodeValue(other.value())
                                        instanceof ControlRecord.LeaderHeartbeatRecord)) {
            environment.recorder().note("two coordinators", workerName);
        }
        leaderHeartbeatOffset = offset;
    }

    @Override
    public void onTransition(int partition, PhaseName from, PhaseName to) {
        record(new Event.Transitioned(getCopy(partition), from, to));
        trigger.run();
    }

    @Override
    public void onVerdict(int partition, Verdict verdict) {
        record(new Event.VerdictGiven(getCopy(partition), verdict, hasHadDiskFault));
        if (verdict.kind() != Verdict.Kind.HALT) {
            TaskStore store = Objects.requireNonNull(stores.get(partition));
            record(new Event.Verified(getCopy(partition), claimOffsets.getOrDefault(partition, -1L), store));
        }
    }

    @Override
    public void onChangelogTruncation(int partition) {
        environment.recorder().note(TRUNCATION_NOTE, getCopy(partition).toString());
    }

    @Override
    public void onWipe(int partition, String reason) {
        wipeReason = reason;
        trigger.run();
    }

    @Override
    public void onTransferEnd(int partition, boolean isPublished) {
        environment
                .recorder()
                .note(
                        isPublished ? PUBLISHED_TRANSFER_NOTE : FAILED_TRANSFER_NOTE,
                        getCopy(partition).toString());
        trigger.run();
    }

    @Override
    public void onSnapshotTaken(int partition, long uploadedBytes) {
        environment.recorder().note("snapshot: taken", getCopy(partition).toString());
        trigger.run();
    }

    @Override
    public void onSnapshotLoad(int partition, boolean isPublished) {
        environment
                .recorder()
                .note(
                        isPublished ? "snapshot: loaded" : "snapshot: not loaded",
                        getCopy(partition).toString());
        trigger.run();
    }

    @Override
    public void onSeparateCommit(int taskCount) {
        environment.recorder().note("separate commit", workerName + ": " + taskCount + " tasks");
    }

    @Override
    public void onSessionEnd(UUID sessionId, String reason) {
        environment.recorder().note("session ended", workerName + ": " + reason);
    }
}
