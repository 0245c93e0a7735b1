package dev.attest.worker;

import dev.attest.control.FirstStartOptions;
import dev.attest.log.Log;
import dev.attest.peer.PeerNetwork;
import dev.attest.runtime.Clock;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.runtime.SpeedProbe;
import dev.attest.runtime.TransferSettings;
import dev.attest.snapshot.SnapshotService;
import dev.attest.store.StateDirectory;
import dev.attest.task.WorkerListener;
import java.util.random.RandomGenerator;

/** Everything outside the runtime's state machines. The caller closes {@code log}, {@code directory}, {@code peers} and {@code snapshots}. */
public record WorkerEnvironment(
        Log log,
        StateDirectory directory,
        Clock clock,
        RandomGenerator.SplittableGenerator random,
        WorkerListener listener,
        PeerNetwork peers,
        TransferSettings transferSettings,
        FirstStartOptions firstStart,
        SnapshotService snapshots,
        SpeedProbe speedProbe) {
    /** Describes a worker without a snapshot store, which does not measure its speed. */
    public WorkerEnvironment(
            Log log,
            StateDirectory directory,
            Clock clock,
            RandomGenerator.SplittableGenerator random,
            WorkerListener listener,
            PeerNetwork peers,
            TransferSettings transferSettings,
            FirstStartOptions firstStart) {
        this(
                log,
                directory,
                clock,
                random,
                listener,
                peers,
                transferSettings,
                firstStart,
                new SnapshotService(SnapshotSettings.DEFAULT),
                SpeedProbe.DISABLED);
    }

    public WorkerEnvironment(
            Log log,
            StateDirectory directory,
            Clock clock,
            RandomGenerator.SplittableGenerator random,
            WorkerListener listener,
            PeerNetwork peers,
            TransferSettings transferSettings) {
        this(log, directory, clock, random, listener, peers, transferSettings, FirstStartOptions.DEFAULT);
    }

    /** Describes a worker without a peer network. */
    public WorkerEnvironment(
            Log log,
            StateDirectory directory,
            Clock clock,
            RandomGenerator.SplittableGenerator random,
            WorkerListener listener) {
        this(log, directory, clock, random, listener, PeerNetwork.DISABLED, TransferSettings.DEFAULT);
    }
}
