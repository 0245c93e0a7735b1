package dev.attest.faults.chaos;

import java.util.EnumSet;
import java.util.Set;

/** The faults of the chaos tests. None damages the log or a file that a worker keeps. */
enum ChaosFault {
    KILL_WORKER(Target.WORKER),
    PAUSE_WORKER(Target.WORKER),
    CUT_OFF_WORKER(Target.WORKER),
    CUT_OFF_WORKER_RESPONSES(Target.WORKER),
    /** The worker keeps committing while the others see no heartbeat. */
    CUT_OFF_WORKER_EXCEPT_COMMITS(Target.WORKER),
    STOP_WORKER_AFTER_PAUSE(Target.WORKER),
    HANG_PROCESSOR(Target.WORKER),
    LOSE_DISK(Target.WORKER),
    KILL_COORDINATOR(Target.COORDINATOR),
    PAUSE_COORDINATOR(Target.COORDINATOR),
    CUT_OFF_COORDINATOR(Target.COORDINATOR),
    RESTART_WORKERS_IN_TURN(Target.ALL_WORKERS),
    KILL_ALL_WORKERS(Target.ALL_WORKERS),
    DROP_END_TXN_REQUEST(Target.REQUEST),
    DROP_END_TXN_RESPONSE(Target.REQUEST),
    DELAY_END_TXN(Target.REQUEST),
    DROP_PRODUCE_REQUEST(Target.REQUEST),
    DROP_PRODUCE_RESPONSE(Target.REQUEST),
    DELAY_PRODUCE(Target.REQUEST),
    KILL_BROKER(Target.BROKER),
    PAUSE_BROKER(Target.BROKER),
    /** Neither clients nor replicas reach the broker, but the controller does, so it keeps its leaderships. */
    CUT_OFF_BROKER(Target.BROKER),
    KILL_ALL_BROKERS(Target.BROKER),
    // Only an extended run injects the next eight faults.
    RESTORE_OLD_DISK(Target.WORKER),
    KILL_DURING_REBUILD(Target.WORKER),
    /** Every task is rebuilt from the changelog. */
    LOSE_ALL_DISKS(Target.ALL_WORKERS),
    DROP_ADD_PARTITIONS_REQUEST(Target.REQUEST),
    DROP_ADD_PARTITIONS_RESPONSE(Target.REQUEST),
    DELAY_ADD_PARTITIONS(Target.REQUEST),
    DROP_FETCH_RESPONSES(Target.REQUEST),
    /** A broker returns without its partitions the first time, and after that with those that it lost last. */
    REPLACE_BROKER_DISK(Target.BROKER),
    // Only FleetChaosIT injects the remaining faults.
    KILL_SEVERAL_WORKERS(Target.SEVERAL_WORKERS),
    PAUSE_SEVERAL_WORKERS(Target.SEVERAL_WORKERS),
    CUT_OFF_SEVERAL_WORKERS(Target.SEVERAL_WORKERS),
    LOSE_SEVERAL_DISKS(Target.SEVERAL_WORKERS),
    /** The others restart once the last worker runs every task and has drained the backlog. */
    KILL_ALL_WORKERS_BUT_ONE(Target.SEVERAL_WORKERS);

    enum Target {
        WORKER,
        COORDINATOR,
        /** At least two workers, and not all. */
        SEVERAL_WORKERS,
        ALL_WORKERS,
        REQUEST,
        BROKER
    }

    final Target target;

    ChaosFault(Target target) {
        this.target = target;
    }

    static Set<ChaosFault> selectFaults(boolean isExtended) {
        return EnumSet.range(KILL_WORKER, isExtended ? REPLACE_BROKER_DISK : KILL_ALL_BROKERS);
    }
}
