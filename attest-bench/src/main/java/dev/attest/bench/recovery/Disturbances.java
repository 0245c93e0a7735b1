package dev.attest.bench.recovery;

import dev.attest.bench.testbed.Cores;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Processes that take CPU time from the workers until they are closed. */
final class Disturbances implements AutoCloseable {
    private static final String THROTTLE_SCRIPT =
            "trap 'kill -CONT $1; exit' TERM; while kill -STOP $1; do sleep $2; kill -CONT $1; sleep $3; done";

    private final LocalCluster cluster;
    private final List<ChildProcess> processes = new ArrayList<>();

    Disturbances(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Starts one busy loop that competes for {@code cores}. */
    ChildProcess startBusyLoop(Cores cores) {
        return startProcess("busy-loop", cores.confineCommand(List.of("sh", "-c", "while :; do :; done")));
    }

    /** Starts a busy loop on each of {@code cores} that runs in {@code percent} of every 100 ms. */
    void startBusyLoops(Cores cores, int percent) {
        for (int index = 0; index < cores.size(); index++) {
            throttleProcess(startBusyLoop(cores.select(index, 1)), 100 - percent);
        }
    }

    /** Stops {@code process} for {@code percent} of every 100 ms, as a CPU quota does. */
    void throttleProcess(ChildProcess process, int percent) {
        startProcess(
                "throttle",
                List.of(
                        "sh",
                        "-c",
                        THROTTLE_SCRIPT,
                        "throttle",
                        String.valueOf(process.getHandle().pid()),
                        String.valueOf(percent / 1e3),
                        String.valueOf((100 - percent) / 1e3)));
    }

    private ChildProcess startProcess(String name, List<String> command) {
        ChildProcess process = cluster.startProcess(name, command, Map.of());
        // A throttle ends before its busy loop, which it could otherwise leave stopped.
        processes.add(0, process);
        return process;
    }

    @Override
    public void close() {
        processes.forEach(ChildProcess::stop);
    }
}
