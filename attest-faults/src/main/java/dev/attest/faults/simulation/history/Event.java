package dev.attest.faults.simulation.history;

import dev.attest.control.ControlRecord;
import dev.attest.control.WorkerId;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.Evidence;
import dev.attest.store.StateReader;
import dev.attest.store.TaskStore;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Something that an invariant can judge. Each text form is the same in every run of a seed. */
public sealed interface Event {
    /** The brokers have decided to commit a task's share of a transaction, which the session with {@code sessionId} has computed. */
    record Committed(
            int partition,
            CommitPoint commit,
            List<ConsumerRecord<byte[], byte[]>> outputs,
            @Nullable UUID sessionId) implements Event {
        @Override
        public String toString() {
            CommitHeader header = commit.header();
            return "Committed[task " + partition + ", " + describe(commit) + ", claim " + header.claimOffset() + ", "
                    + header.rebuildStart() + ", " + outputs.size() + " outputs, "
                    + header.progress().positions().entrySet().stream()
                            .map(position -> position.getKey() + "@"
                                    + position.getValue().offset())
                            .toList()
                    + "]";
        }
    }

    /** The control topic has a new record other than a leader heartbeat; a null {@code record} is a tombstone. */
    record ControlAppended(
            long offset, String key, @Nullable ControlRecord record) implements Event {}

    record StoreOpened(
            Copy copy, Evidence evidence, @Nullable CommitPoint lastCommit) implements Event {
        @Override
        public String toString() {
            return "StoreOpened[" + copy + ", " + evidence + ", " + describe(lastCommit) + "]";
        }
    }

    /** A store is about to apply {@code commit}. */
    record Applying(Copy copy, CommitPoint commit) implements Event {
        @Override
        public String toString() {
            return "Applying[" + copy + ", " + describe(commit) + "]";
        }
    }

    /** A store whose last known commit is {@code lastCommit} is about to delete its files. */
    record Wiping(Copy copy, @Nullable CommitPoint lastCommit, String reason) implements Event {
        @Override
        public String toString() {
            return "Wiping[" + copy + ", " + describe(lastCommit) + ", " + reason + "]";
        }
    }

    /** A copy is about to process input on {@code store}, under the claim at {@code claimOffset}. */
    record Verified(Copy copy, long claimOffset, TaskStore store) implements Event {
        @Override
        public String toString() {
            return "Verified[" + copy + ", claim " + claimOffset + ", " + describe(store.getLastCommit()) + "]";
        }
    }

    /** An application has been given {@code state} as the committed state at {@code commit}. */
    record StateRead(Copy copy, StateReader state, @Nullable CommitPoint commit) implements Event {
        @Override
        public String toString() {
            return "StateRead[" + copy + ", " + describe(commit) + "]";
        }
    }

    record Transitioned(Copy copy, PhaseName from, PhaseName to) implements Event {}

    /** {@code hasHadDiskFault} tells whether the process has seen an I/O error or a damaged file. */
    record VerdictGiven(Copy copy, Verdict verdict, boolean hasHadDiskFault) implements Event {}

    /** A process was killed or lost power, and left {@code disk}. */
    record Crashed(String workerName, StateDisk disk, boolean isPowerLoss) implements Event {
        @Override
        public String toString() {
            return "Crashed[" + workerName + (isPowerLoss ? ", power loss]" : ", kill]");
        }
    }

    /** The log has lost or changed confirmed data, for which the tasks in {@code partitions} may halt. */
    record LogDamaged(String kind, String detail, List<Integer> partitions) implements Event {}

    /** A worker has pinned the topics. */
    record IdentityAppended(String workerName, StateDisk disk) implements Event {
        @Override
        public String toString() {
            return "IdentityAppended[" + workerName + "]";
        }
    }

    /** All damage of one instant has been applied. */
    record IncidentEnded() implements Event {}

    /** A worker with an empty disk has found results, but none of the application's own records, and has exited. */
    record FirstStartRefused(String workerName) implements Event {}

    /** The operator has completed a recovery. */
    record LogRepaired() implements Event {}

    /** All tasks have run with exact results after the last damage, and after a restart. */
    record ResultsExact() implements Event {}

    record WorkerStarted(String workerName, WorkerId id, FetchedRecords fetchedRecords) implements Event {
        @Override
        public String toString() {
            return "WorkerStarted[" + workerName + " is " + id + "]";
        }
    }

    /** An occurrence that is only counted and traced, such as a fault. */
    record Noted(String name, String detail) implements Event {}

    private static String describe(@Nullable CommitPoint commit) {
        return commit == null
                ? "no commit"
                : "commit " + commit.header().sequence() + " at offset " + commit.offset() + " with hash "
                        + commit.header().hash();
    }
}
