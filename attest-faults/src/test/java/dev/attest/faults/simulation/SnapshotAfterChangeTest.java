package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.runtime.SnapshotSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A change of the job is followed by a snapshot, long before the schedule's next one. */
class SnapshotAfterChangeTest {
    private final Environment template = FailoverRun.createTemplate(1);

    @Test
    void onlyAVersionWithAnotherDefinitionCausesASnapshot() {
        template.bucket()
                .setSettings(process -> new SnapshotSettings(
                        Region.STORE, false, Duration.ofDays(3_650).toMillis(), FailoverRun.RETENTION_MS));
        VersionedRegion region = new VersionedRegion(template);
        assertThat(countNewSnapshots(region)).isPositive();

        assertThat(countNewSnapshots(region)).as("after a restart").isZero();
        assertThat(countNewSnapshots(region, VersionedRegion.Feature.EXTRA_STORE))
                .as("after a new store")
                .isPositive();
    }

    private long countNewSnapshots(VersionedRegion region, VersionedRegion.Feature... features) {
        long earlierCount = countSnapshots();
        region.runVersion(features);
        region.runFor(30_000);
        return countSnapshots() - earlierCount;
    }

    private long countSnapshots() {
        return template.bucket().writtenObjects.keySet().stream()
                .filter(key -> key.endsWith(".confirmed"))
                .count();
    }
}
