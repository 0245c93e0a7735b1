package dev.attest.bench.testbed;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.harness.proxy.KafkaProxy;
import dev.attest.harness.proxy.ProxyRule;
import dev.attest.harness.proxy.ProxyRule.Action;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A further listener of each broker, behind a proxy. The load and the checker stay on the direct listener. */
public final class ProxiedListener implements AutoCloseable {
    private final KafkaProxy proxy = new KafkaProxy();
    private final int listenerPortPrefix = FreePorts.choosePortPrefix();
    private final int proxyPortPrefix = FreePorts.choosePortPrefix();
    private final int brokerCount;

    ProxiedListener(int brokerCount, long fetchDelayMs) {
        this.brokerCount = brokerCount;
        proxy.setFetchDelayMs(fetchDelayMs);
        for (int id = 0; id < brokerCount; id++) {
            proxy.addBroker(id, 10 * proxyPortPrefix + id, 10 * listenerPortPrefix + id);
        }
    }

    BrokerOptions addListener(String name, BrokerOptions options) {
        String address = "," + name + "://127.0.0.1:";
        BrokerOptions result = extendProperty(options, "listeners", "{default}", address + listenerPortPrefix + "{id}");
        result = extendProperty(result, "advertised.listeners", "{default}", address + proxyPortPrefix + "{id}");
        return extendProperty(
                result,
                "listener.security.protocol.map",
                "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT",
                "," + name + ":PLAINTEXT");
    }

    private static BrokerOptions extendProperty(
            BrokerOptions options, String name, String defaultValue, String suffix) {
        return options.withProperty(name, options.properties().getOrDefault(name, defaultValue) + suffix);
    }

    public void setResponseDelayMs(long delayMs) {
        proxy.setResponseDelayMs(delayMs);
    }

    String getBootstrapServers() {
        return IntStream.range(0, brokerCount)
                .mapToObj(id -> "127.0.0.1:" + proxyPortPrefix + id)
                .collect(Collectors.joining(","));
    }

    /**
     * Holds all messages between {@code workerName} and the brokers of {@code brokerIds} while {@code action} runs. No
     * connection is closed.
     */
    public void runWhileCutOff(String workerName, IntPredicate brokerIds, Runnable action) {
        Predicate<ProxyRule.Request> filter =
                request -> request.isFrom(workerName) && brokerIds.test(request.brokerId());
        try (ProxyRule requests = proxy.addRule(Action.HOLD_REQUEST, filter);
                ProxyRule unusedResponses = proxy.addRule(Action.HOLD_RESPONSE, filter)) {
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
