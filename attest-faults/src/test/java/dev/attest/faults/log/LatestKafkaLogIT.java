package dev.attest.faults.log;

import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The contract on the newest Kafka, where fences and commits take another path, and on a cluster of one broker. */
class LatestKafkaLogIT extends LogContract {
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(directory, 1, KafkaFixture.createLatestBrokerOptions());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Override
    LogFixture createFixture() {
        return KafkaFixture.createWithTopics(cluster);
    }
}
