package dev.attest.faults.log;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class KafkaLogIT extends LogContract {
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(directory, 3, BrokerOptions.createForTests());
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
