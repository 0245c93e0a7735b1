package dev.attest.cli.cluster;

import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.cluster.LocalCluster;
import java.util.List;
import java.util.stream.IntStream;

/** The consecutive ports of a local cluster. */
record ClusterPorts(List<Integer> brokers, List<Integer> controllers, List<Integer> workers) {
    /** Throws {@link IllegalArgumentException} unless every port is free. */
    static ClusterPorts allocate(int firstPort, int brokerCount, int workerCount) {
        int firstWorkerIndex = brokerCount + LocalCluster.countControllers(brokerCount);
        long lastPort = (long) firstPort + firstWorkerIndex + workerCount - 1;
        String advice = "The cluster needs ports " + firstPort + " to " + lastPort + "; choose another --port";
        if (lastPort > 0xffff) {
            throw new IllegalArgumentException("the highest port is 65535. " + advice);
        }
        List<Integer> ports =
                IntStream.rangeClosed(firstPort, (int) lastPort).boxed().toList();
        for (int port : ports) {
            if (!FreePorts.isFree(port)) {
                throw new IllegalArgumentException("port " + port + " is in use. " + advice);
            }
        }
        return new ClusterPorts(
                ports.subList(0, brokerCount),
                ports.subList(brokerCount, firstWorkerIndex),
                ports.subList(firstWorkerIndex, ports.size()));
    }
}
