package dev.attest.faults.chaos;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.proxy.KafkaProxy;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Brokers that advertise the ports of a proxy. Clients and replication go through it; the controller quorum does not. */
public record ProxiedCluster(LocalCluster cluster, KafkaProxy proxy) implements AutoCloseable {
    public static ProxiedCluster start(Path directory, int brokerCount, BrokerOptions options) {
        // A broker's ID is the last digit of its proxy port.
        int portPrefix = FreePorts.choosePortPrefix();
        List<Integer> brokerPorts =
                Stream.generate(FreePorts::choosePort).limit(brokerCount).toList();
        KafkaProxy proxy = new KafkaProxy();
        for (int id = 0; id < brokerCount; id++) {
            proxy.addBroker(id, 10 * portPrefix + id, brokerPorts.get(id));
        }
        BrokerOptions advertising =
                options.withProperty("advertised.listeners", "PLAINTEXT://127.0.0.1:" + portPrefix + "{id}");
        return new ProxiedCluster(
                LocalCluster.start(directory, brokerPorts, advertising, ChildProcess.Lifetime.ATTACHED), proxy);
    }

    @Override
    public void close() {
        cluster.close();
        proxy.close();
    }
}
