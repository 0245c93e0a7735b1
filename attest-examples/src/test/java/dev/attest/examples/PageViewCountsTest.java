package dev.attest.examples;

import static dev.attest.examples.PageViewCounts.COUNTS;
import static dev.attest.examples.PageViewCounts.VIEWS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.InputRecord;
import dev.attest.api.Topic;
import dev.attest.testkit.TestDriver;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class PageViewCountsTest {
    @Test
    void viewsOfAllUsersAreCountedOncePerPage() {
        TestDriver driver = new TestDriver(PageViewCounts.createApplication(), 4);
        for (int user = 0; user < 20; user++) {
            driver.send(VIEWS, "user-" + user, "view-1 /home", 1_000);
            driver.send(VIEWS, "user-" + user, "view-1 /home", 2_000);
        }
        driver.send(VIEWS, "user-0", "no-page", 3_000);
        driver.crashAndRebuild();
        assertThat(driver.readOutput(COUNTS)).isEmpty();

        driver.send(VIEWS, "user-0", "view-2 /home", 90_000);
        assertThat(driver.readOutput(COUNTS))
                .map(count -> count.getKey() + "=" + count.getValue() + "@" + count.getTimestampMs())
                .containsExactly("/home=20@59999");
        assertThat(driver.readOutput(Topic.of("page-view-errors", Serdes.String(), Serdes.String())))
                .extracting(InputRecord::getValue)
                .containsExactly("no-page");
    }

    @Test
    void firstViewIsRememberedWithPresentDayTimestamps() {
        long startMs = 1_800_000_000_000L;
        TestDriver driver = new TestDriver(PageViewCounts.createApplication());
        driver.send(VIEWS, "ada", "view-1 /home", startMs);
        driver.processInput();
        driver.send(VIEWS, "ada", "view-1 /home", startMs + 1_000);
        driver.send(VIEWS, "ada", "view-2 /home", startMs + 300_000);
        assertThat(driver.readOutput(COUNTS)).extracting(InputRecord::getValue).containsExactly(1L);
    }
}
