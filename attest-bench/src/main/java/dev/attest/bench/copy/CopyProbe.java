package dev.attest.bench.copy;

import dev.attest.bench.peer.streams.LagFile;
import dev.attest.bench.system.AttestSystem;
import dev.attest.bench.system.StreamsSystem;
import dev.attest.bench.testbed.Deployment;

/** Tells how far the copies of a worker are, without using that worker's core. */
interface CopyProbe extends AutoCloseable {
    enum State {
        /** The worker has not started, or lacks a task that it is not restoring. */
        WAITING,
        RESTORING,
        CAUGHT_UP
    }

    static CopyProbe open(Deployment deployment) {
        if (deployment.getSystem() instanceof AttestSystem) {
            return new HeartbeatProbe(deployment.getJob());
        }
        return workerIndex -> {
            long lag = new LagFile(deployment.getStateDirectory(workerIndex)).readLag();
            return lag == Long.MAX_VALUE
                    ? State.WAITING
                    : lag > StreamsSystem.MAX_STANDBY_LAG ? State.RESTORING : State.CAUGHT_UP;
        };
    }

    State readState(int workerIndex);

    @Override
    default void close() {}
}
