package dev.attest.faults.simulation.history;

import dev.attest.control.ControlRecord;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.Evidence;
import dev.attest.store.StateReader;
import dev.attest.store.TaskStore;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Something that an invariant can judge. Each text form is the same in every run of a seed. */
public sealed interface Event {
    /** The brokers have decided to commit a task's share of a transaction. */
    record Committed(int partition, CommitPoint commit, List<ConsumerRecord<byte[], byte[]>> outputs) implements Event {
        @Override
        public String toString() {
            CommitHeader header = commit.header();
            return "Committed[task " + partition + ", " + describe(commit) + ", claim " + header.claimOffset() + ", "
                    + header.rebuildStart() + ", " + outputs.size() + " outputs]";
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

    /** The log has lost or changed confirmed data of the tasks in {@code partitions}. */
    record LogDamaged(String kind, List<Integer> partitions) implements Event {}

    /** An output partition has lost its records from {@code offset} on. */
    record OutputTruncated(String topic, int partition, long offset) implements Event {}

    /** The operator has completed the runbook's steps up to the last one, which resumes the tasks. */
    record LogRepaired(boolean hasNewControlTopic) implements Event {}

    /** An owner has completed a snapshot, so the truncated changelog can rebuild the task again. */
    record ChangelogRewritten(int partition) implements Event {}

    /** An occurrence that is only counted and traced, such as a fault. */
    record Noted(String name, String detail) implements Event {}

    private static String describe(@Nullable CommitPoint commit) {
        return commit == null
                ? "no commit"
                : "commit " + commit.header().sequence() + " at offset " + commit.offset() + " with hash "
                        + commit.header().hash();
    }
}
