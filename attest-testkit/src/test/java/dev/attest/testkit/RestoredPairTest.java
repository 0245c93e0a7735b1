package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputRecord;
import dev.attest.api.WindowedSet;
import dev.attest.api.WindowedSetSpec;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class RestoredPairTest {
    @Test
    void timestampInNanosecondsFailsOnlyItsRecord() {
        var spec = WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofDays(1));
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(spec)
                .addInput(INPUT, task -> {
                    WindowedSet<String, String> seen = task.getWindowedSet(spec);
                    return record -> seen.restorePair("key", record.getKey(), Long.parseLong(record.getValue()));
                })
                .setDeadLetterTopic(OUTPUT.name())
                .build());

        driver.send(INPUT, "nanoseconds", "1800000000000000000", 1);
        driver.send(INPUT, "milliseconds", "1800000000000", 2);

        assertThat(driver.readOutput(OUTPUT)).extracting(InputRecord::getKey).containsExactly("nanoseconds");
        driver.send(INPUT, "later", "invalid", 3);
        assertThat(driver.readOutput(OUTPUT)).extracting(InputRecord::getKey).containsExactly("later");
    }
}
