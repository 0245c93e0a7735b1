package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.KnownBug;
import dev.attest.faults.log.MetadataBarrier;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running worker's heartbeats do not arrive. */
class StatusWithoutHeartbeatsIT {
    /** A size limit stands in for a partition that cannot replicate, which needs more brokers. */
    @Test
    void workerThatCommitsIsNotShownAsDown(@TempDir Path directory) {
        try (LocalCluster cluster = MigratingApplication.startCluster(directory);
                var application = new MigratingApplication(cluster, directory, "app", "app", 1)) {
            application.startWorker();
            application.sendPayment(null, "m", "a", 1);
            assertThat(application.readResults(1)).hasSize(1);
            var limit = new AlterConfigOp(new ConfigEntry("max.message.bytes", "1"), AlterConfigOp.OpType.SET);
            ClusterAdmin.getResult(cluster.getAdmin()
                    .incrementalAlterConfigs(
                            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "app-heartbeat"), List.of(limit)))
                    .all());
            MetadataBarrier.waitForBrokers(cluster.getAdmin());

            String status = application.getJob().runCommand("status").output();
            application.sendPayment(null, "m", "b", 1);

            assertThat(application.readResults(2)).hasSize(2);
            assertThat(status)
                    .as("the status of a committing worker")
                    .contains("accepts no write")
                    .doesNotContain("WORKER_DOWN", "NO_LIVE_OWNER");
        }
    }

    /** The quota applies to each client ID by itself, and a broker tells only the throttled client. */
    @Test
    @KnownBug("the status of a throttled worker")
    void throttledWorkerIsNotShownAsDown(@TempDir Path directory) {
        try (LocalCluster cluster = MigratingApplication.startCluster(directory);
                var application = new MigratingApplication(cluster, directory, "app", "app", 1)) {
            application.startWorker();
            application.sendPayment(null, "m", "a", 1);
            assertThat(application.readResults(1)).hasSize(1);
            var eachClient = new ClientQuotaEntity(Collections.singletonMap(ClientQuotaEntity.CLIENT_ID, null));
            var limit = new ClientQuotaAlteration.Op("producer_byte_rate", 10.0);
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterClientQuotas(List.of(new ClientQuotaAlteration(eachClient, List.of(limit))))
                    .all());
            MetadataBarrier.waitForBrokers(cluster.getAdmin());

            for (int count = 0; count < 3; count++) {
                assertThat(application.getJob().runCommand("status").output())
                        .as("the status of a throttled worker")
                        .doesNotContain("NO_LIVE_OWNER");
            }
        }
    }
}
