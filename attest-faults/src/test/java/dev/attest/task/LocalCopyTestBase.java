package dev.attest.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.audit.PartitionMonitor;
import dev.attest.audit.TruncationAudit;
import dev.attest.changelog.CommitMemory;
import dev.attest.commit.CommitCycle;
import dev.attest.commit.Participant;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlState;
import dev.attest.control.Definition;
import dev.attest.control.LogMonitor;
import dev.attest.control.RegistrationContext;
import dev.attest.control.WorkerId;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.peer.PeerNetwork;
import dev.attest.program.Program;
import dev.attest.protocol.Follower;
import dev.attest.protocol.OwnershipContext;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.runtime.TransferSettings;
import dev.attest.runtime.WorkerSettings;
import dev.attest.snapshot.SnapshotService;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreDefinition;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskStore;
import dev.attest.store.Timeline;
import dev.attest.store.WriteBuffer;
import dev.attest.store.engine.StateDirectories;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.transfer.TransferService;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;

/** Copies of one task on a simulated changelog, stepped by the test. */
abstract class LocalCopyTestBase {
    static final StoreDefinition SET = new StoreDefinition("set", StoreDefinition.Kind.WINDOWED_SET, 60);
    static final long TIMEOUT_MS = 10_000;

    final Scheduler scheduler = new Scheduler(1);
    final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    final Program program = new PaymentsWorkload(scheduler).getProgram();
    final TopicPartition partition = new TopicPartition(program.getTopics().getChangelog(), 0);
    private byte nextMember;

    /** The progress of the commits that {@link #appendCommit} writes. */
    InputProgress progress = InputProgress.INITIAL;

    final Log log = cluster.connect();
    final SingleCommitHost host = new SingleCommitHost();

    LogMonitor startMonitor() {
        cluster.createTopics(program.getTopics(), 1, 1 << 20);
        ControlReader control = new ControlReader(log, program.getTopics().getControl(), host);
        LogMonitor monitor = new LogMonitor(
                log,
                program,
                control,
                host,
                TIMEOUT_MS,
                new RegistrationContext(
                        new ControlRecord.Member(
                                new WorkerId(new UUID(9, 1), new UUID(9, 2)),
                                "",
                                2,
                                Definition.create(program.getTopics(), program.getStores())),
                        UUID::randomUUID,
                        taskCount -> null,
                        List::of,
                        FeatureLevel.MINIMUM,
                        () -> true));
        runUntil(() -> {
            control.poll(unused -> {});
            monitor.poll();
            return monitor.isStarted();
        });
        return monitor;
    }

    LocalCopy createCopy(LogMonitor monitor) {
        return new LocalCopy(0, createContext(monitor));
    }

    WorkerContext createContext(LogMonitor monitor) {
        return createContext(monitor, new SimulatedDisk(1));
    }

    WorkerContext createContext(LogMonitor monitor, SimulatedDisk disk) {
        WorkerSettings settings = new WorkerSettings(
                "app", "", "", 1, 0, 100, 1 << 20, 200, 1_000, 10_000, 0, 30_000, FeatureLevel.LATEST);
        StateDirectory directory = StateDirectories.open(
                disk.mount(), Path.of("/state"), StoreOptions.forTests(), Runnable::run, scheduler.getRandom());
        PartitionMonitor partitionMonitor = new PartitionMonitor(log, () -> 0);
        return new WorkerContext(
                settings,
                program,
                log,
                directory,
                new DiskSpace(directory, scheduler),
                new OwnershipContext(/* worker= */ null, new ControlState(), /* writer= */ null, /* fencer= */ null),
                monitor,
                scheduler,
                new WorkerListener() {},
                PeerNetwork.DISABLED,
                new TransferService(PeerNetwork.DISABLED, TransferSettings.DEFAULT, scheduler),
                new SharedQueries(log, program.getTopics(), monitor, scheduler, settings),
                partitionMonitor,
                new TruncationAudit(log, program.getTopics(), partitionMonitor, settings.truncationDelayMs()),
                new SnapshotService(SnapshotSettings.DEFAULT),
                /* resumption= */ null,
                /* resultFormat= */ null);
    }

    /** The entry stays in its window, so a rebuild starts at the first commit. */
    void appendCommit(TaskStore store) {
        appendCommit(store, store.openWriteBuffer(List.of(SET)));
    }

    void appendCommit(TaskStore store, WriteBuffer buffer) {
        buffer.getWindowedSet(SET.name()).add(new byte[1], new byte[] {nextMember++}, 0);
        CommitRecord record = buffer.seal(new UUID(2, 2), 0, progress);
        long offset = cluster.append(
                Participant.encodeRecord(record, partition, 1 << 10).get(0));
        store.apply(new CommittedRecord(record, offset));
    }

    /** Makes the next commits those of a new owner or an operator, which continues the state of {@code store}. */
    void startTimeline(TaskStore store, boolean isOwner) {
        store.setFeatureLevel(FeatureLevel.LATEST);
        CommitPoint last = store.getLastCommit();
        CommitHeader source = last == null ? null : last.header();
        Timeline timeline = Timeline.startAfter(source, scheduler.getRandom().nextLong());
        progress = progress.withField(Timeline.FIELD, isOwner ? timeline.withOwnerCount(source) : timeline);
    }

    void applyCommitsUpTo(Follower follower, int appliedCount) {
        runUntil(() -> {
            host.hasBudget = true;
            follower.advance();
            return follower.getAppliedCount() == appliedCount;
        });
    }

    void runUntil(BooleanSupplier step) {
        for (long elapsedMs = 0; !step.getAsBoolean(); elapsedMs++) {
            assertThat(elapsedMs).isLessThan(TIMEOUT_MS);
            scheduler.runFor(1);
        }
    }

    /** Its restore budget ends after each commit. */
    final class SingleCommitHost implements TaskHost {
        private final CommitMemory memory = new CommitMemory(() -> false);
        boolean hasBudget;

        @Override
        public CommitMemory getCommitMemory() {
            return memory;
        }

        @Override
        public boolean hasRestoreBudget() {
            return hasBudget;
        }

        @Override
        public void chargeRestoreBudget(long byteCount) {
            hasBudget = false;
        }

        @Override
        public long getNowMs() {
            return scheduler.getMonotonicMs();
        }

        @Override
        public void scheduleStep(long delayMs) {}

        @Override
        public void wake() {}

        @Override
        public CommitCycle getCommitCycle() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean pollWarmUp(TaskStore store) {
            throw new UnsupportedOperationException();
        }

        @Override
        public LogReader getInputReader() {
            throw new UnsupportedOperationException();
        }

        @Override
        public LogReader getChangelogReader() {
            throw new UnsupportedOperationException();
        }

        @Override
        public UUID createId() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void recordProcessing(long recordCount) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean mayProcess(long inputLag) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isClosing() {
            return false;
        }
    }
}
