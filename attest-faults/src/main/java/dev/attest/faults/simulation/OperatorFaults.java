package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.store.CommitChain;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.commit.MetadataCommits;
import dev.attest.store.engine.StateDirectories;
import java.util.List;
import java.util.UUID;

/** Mistakes that halt tasks on an intact log, each followed by the repair that an operator would make. */
record OperatorFaults(Environment environment, Fleet fleet, FaultSchedule schedule) {
    void makeSettingUnsafe() {
        environment.cluster().setUnsafeSettings(List.of(Workload.INJECTED_FAILURE));
        schedule.undoLater(() -> environment.cluster().setUnsafeSettings(List.of()));
    }

    /** The repair is a rolling out of corrected code, which restarts every worker. */
    void deployFailingProcessor() {
        if (environment.workload() instanceof OrdersWorkload orders) {
            orders.setTimerHandlerFailing(true);
            schedule.undoLater(() -> {
                orders.setTimerHandlerFailing(false);
                fleet.listProcesses().forEach(WorkerProcess::requestStop);
            });
        }
    }

    /**
     * Mounts a disk that holds one task of another cluster. The repair is to replace the disk. Does nothing before the
     * application's first barrier: at a first start, such a disk halts every task.
     */
    void mountForeignDisk(Machine machine) {
        if (environment
                        .getPartition(environment.getTopics().getChangelog(), 0)
                        .getOffsets()
                        .end()
                == 0) {
            return;
        }
        machine.replaceDisk(createForeignDisk(environment));
        schedule.undoLater(() -> {
            if (!machine.getDisk().foreignPartitions().isEmpty()) {
                machine.replaceDisk(StateDisk.createEmpty(environment.drawSeed()));
            }
        });
    }

    static StateDisk createForeignDisk(Environment environment) {
        StateDisk disk = StateDisk.createEmpty(environment.drawSeed());
        int partition = environment.drawPartition();
        UUID id = new UUID(environment.drawSeed(), 0);
        try (StateDirectory directory = StateDirectories.open(
                        disk.device().mount(),
                        StateDisk.DIRECTORY,
                        StoreOptions.forTests(),
                        Runnable::run,
                        environment.scheduler().getRandom());
                TaskStore store = directory.openTask(new TaskIdentity("other-cluster", id, partition))) {
            store.apply(new CommittedRecord(
                    MetadataCommits.createProgressCommit(new CommitChain(null, 0, id, 0), InputProgress.INITIAL), 0));
            store.requestCheckpoint();
            store.runMaintenance(0);
        }
        disk.foreignPartitions().add(partition);
        return disk;
    }
}
