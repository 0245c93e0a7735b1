package dev.attest.faults.simulation;

import java.util.function.BiConsumer;

/** The faults that leave the log intact. Under any mix of them, every promise holds and processing resumes afterwards. */
enum Fault {
    KILL(4, true, (faults, machine) -> machine.crash(false)),
    POWER_LOSS(4, true, (faults, machine) -> machine.crash(true)),
    CRASH_OF_ALL(1, true, (faults, machine) -> faults.processes().crashAll()),
    CRASH_AFTER_TRANSITION(4, true, (faults, machine) -> faults.processes().crashAfterTransition(machine)),
    CRASH_IN_DISK_OPERATION(6, true, (faults, machine) -> faults.disks().crashInOperation(machine)),
    GRACEFUL_STOP(2, true, (faults, machine) -> faults.processes().stopGracefully(machine)),
    SCALE_OUT(1, false, (faults, machine) -> faults.processes().scaleOut()),
    SCALE_IN(1, false, (faults, machine) -> faults.processes().scaleIn(machine)),
    PROCESS_PAUSE(3, true, (faults, machine) -> faults.processes().pauseProcess(machine)),
    THREAD_PAUSE(3, true, (faults, machine) -> faults.processes().pauseThread(machine)),
    PAUSE_AFTER_TRANSITION(3, true, (faults, machine) -> faults.processes().pauseAfterTransition(machine)),
    STATE_READ(1, true, (faults, machine) -> faults.processes().readCommitted(machine)),
    QUERIES(3, false, (faults, machine) -> faults.queries().sendQueries()),
    CLOCK_JUMP(1, true, (faults, machine) -> faults.processes().jumpClock(machine)),
    NETWORK_PARTITION(3, true, (faults, machine) -> faults.network().partitionWorker(machine)),
    PARTIAL_PARTITION(8, true, (faults, machine) -> faults.network().blockRoutes(machine)),
    LOST_MESSAGES(2, true, (faults, machine) -> faults.network().loseMessages(machine)),
    SLOW_NETWORK(1, true, (faults, machine) -> faults.network().delayMessages(machine)),
    PEER_FIREWALL(3, true, (faults, machine) -> faults.network().blockPeers(machine)),
    LEADER_OUTAGE(2, true, (faults, machine) -> faults.network().removeLeaders()),
    UNREPLICATED_ABORT(2, true, (faults, machine) -> faults.network().pauseTransactionLog(machine)),
    TORN_TRANSACTION(2, true, (faults, machine) -> faults.network().tearTransactions()),
    OPEN_CHANGELOG_TRANSACTION(1, false, (faults, machine) -> faults.network().holdChangelogTransaction()),
    CONTROL_COMPACTION(2, true, (faults, machine) -> faults.network().compactControl()),
    TOMBSTONE_EXPIRY(1, true, (faults, machine) -> faults.network().expireTombstones()),
    CONFLICTING_PLACEMENT(4, true, (faults, machine) -> faults.network().appendConflictingPlacement()),
    DISK_ERROR(2, true, (faults, machine) -> faults.disks().failOperations(machine)),
    FULL_DISK(1, true, (faults, machine) -> faults.disks().fillDisk(machine)),
    DAMAGED_FILE(2, false, (faults, machine) -> faults.disks().damageFile(machine)),
    OLD_DISK(1, false, (faults, machine) -> faults.disks().rollBackLater(machine)),
    CLONED_DISK(1, false, (faults, machine) -> faults.disks().cloneDisk(machine)),
    LOST_DISK(1, false, (faults, machine) -> faults.disks().loseDisk(machine)),
    FOREIGN_DISK(1, false, (faults, machine) -> faults.operator().mountForeignDisk(machine)),
    UNSAFE_SETTING(1, true, (faults, machine) -> faults.operator().makeSettingUnsafe()),
    FAILING_PROCESSOR(1, true, (faults, machine) -> faults.operator().deployFailingProcessor());

    /** The injectors of one simulation. */
    record Injectors(
            ProcessFaults processes,
            NetworkFaults network,
            DiskFaults disks,
            OperatorFaults operator,
            QueryLoad queries) {}

    private final int weight;
    private final boolean keepsEvidence;

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas capture nothing.
    private final BiConsumer<Injectors, Machine> action;

    Fault(int weight, boolean keepsEvidence, BiConsumer<Injectors, Machine> action) {
        this.weight = weight;
        this.keepsEvidence = keepsEvidence;
        this.action = action;
    }

    /** Returns the relative frequency. */
    int getWeight() {
        return weight;
    }

    /** Returns whether log damage stays detectable: every disk is kept, and no other client refills lost offsets. */
    boolean keepsEvidence() {
        return keepsEvidence;
    }

    /** Returns false for faults that halt tasks themselves, or that rely on the changelog's offsets. */
    boolean combinesWithDamage() {
        return this != QUERIES && this != OPEN_CHANGELOG_TRANSACTION && this != FOREIGN_DISK;
    }

    void inject(Injectors injectors, Machine machine) {
        action.accept(injectors, machine);
    }
}
