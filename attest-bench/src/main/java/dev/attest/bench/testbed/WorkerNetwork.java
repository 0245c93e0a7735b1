package dev.attest.bench.testbed;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.proxy.KafkaProxy;
import dev.attest.harness.proxy.ProxyRule;
import dev.attest.harness.proxy.ProxyRule.Action;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Connects workers through a proxy to a second listener of each broker. Other clients and replication stay direct. */
public final class WorkerNetwork implements AutoCloseable {
    private final KafkaProxy proxy = new KafkaProxy();
    private final int listenerPortPrefix = FreePorts.choosePortPrefix();
    private final int proxyPortPrefix = FreePorts.choosePortPrefix();
    private final int brokerCount;

    WorkerNetwork(int brokerCount) {
        this.brokerCount = brokerCount;
        for (int id = 0; id < brokerCount; id++) {
            proxy.addBroker(id, 10 * proxyPortPrefix + id, 10 * listenerPortPrefix + id);
        }
    }

    BrokerOptions addListener(BrokerOptions options) {
        String listeners = "{default},WORKERS://127.0.0.1:";
        return options.withProperty("listeners", listeners + listenerPortPrefix + "{id}")
                .withProperty("advertised.listeners", listeners + proxyPortPrefix + "{id}")
                .withProperty(
                        "listener.security.protocol.map", "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,WORKERS:PLAINTEXT");
    }

    String getBootstrapServers() {
        return IntStream.range(0, brokerCount)
                .mapToObj(id -> "127.0.0.1:" + proxyPortPrefix + id)
                .collect(Collectors.joining(","));
    }

    /** Holds all requests and responses of {@code workerName} while {@code action} runs. No connection is closed. */
    public void runWhileCutOff(String workerName, Runnable action) {
        try (ProxyRule requests = proxy.addRule(Action.HOLD_REQUEST, request -> request.isFrom(workerName));
                ProxyRule unusedResponses =
                        proxy.addRule(Action.HOLD_RESPONSE, request -> request.isFrom(workerName))) {
            action.run();
            if (requests.getMatchCount() == 0) {
                throw new IllegalStateException("nothing was cut off: no client.id starts with " + workerName);
            }
        }
    }

    @Override
    public void close() {
        proxy.close();
    }
}
