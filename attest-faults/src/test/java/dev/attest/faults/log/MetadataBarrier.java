package dev.attest.faults.log;

import static dev.attest.harness.cluster.ClusterAdmin.getResult;

import dev.attest.harness.cluster.ClusterAdmin;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;

/**
 * The controller confirms a new topic or setting before the brokers know it. They apply the metadata log in order, so a
 * broker that reports a later change has applied the earlier ones.
 */
public final class MetadataBarrier {
    private static final String MARKER_KEY = "max.connections.per.ip";
    private static final AtomicInteger MARKER_VALUE = new AtomicInteger(Integer.MAX_VALUE);

    private MetadataBarrier() {}

    /** Returns once every broker has applied each change that the controller confirmed before this call. */
    public static void waitForBrokers(Admin admin) {
        String marker = Integer.toString(MARKER_VALUE.decrementAndGet());
        var change = new AlterConfigOp(new ConfigEntry(MARKER_KEY, marker), AlterConfigOp.OpType.SET);
        var allBrokers = new ConfigResource(ConfigResource.Type.BROKER, "");
        getResult(admin.incrementalAlterConfigs(Map.of(allBrokers, List.of(change)))
                .all());
        for (Node node : getResult(admin.describeCluster().nodes())) {
            var broker = new ConfigResource(ConfigResource.Type.BROKER, node.idString());
            ClusterAdmin.waitUntil("the metadata of broker " + node.id(), () -> {
                var config =
                        getResult(admin.describeConfigs(List.of(broker)).all()).get(broker);
                return marker.equals(config.get(MARKER_KEY).value());
            });
        }
    }
}
