package dev.attest.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.runtime.Clock;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrokerClockTest {
    @ParameterizedTest
    @CsvSource({"0,2", "0,-2", "0,192", "2,2", "192,192", "-192,0"})
    void brokerThatLeadsEveryPartitionIsOutvoted(long workerOffsetHours, long leaderOffsetHours) {
        Scheduler scheduler = new Scheduler(1);
        SimulatedCluster cluster = new SimulatedCluster(scheduler);
        Topics topics = new Topics("app", List.of("input"), List.of(), List.of());
        cluster.createTopics(topics, 1, 1 << 20);
        cluster.setBrokerClocks(brokerId -> scheduler.getEpochMs()
                + (brokerId == 0 ? Duration.ofHours(leaderOffsetHours).toMillis() : 0));
        var described = new TreeMap<String, LogDescription.Topic>();
        topics.listAll()
                .forEach(name -> described.put(name, new LogDescription.Topic(new UUID(1, 1), List.of(0), 1 << 20)));
        Clock workerClock = new Clock() {
            @Override
            public long getMonotonicMs() {
                return scheduler.getMonotonicMs();
            }

            @Override
            public long getEpochMs() {
                return scheduler.getEpochMs()
                        + Duration.ofHours(workerOffsetHours).toMillis();
            }
        };
        BrokerClock clock =
                new BrokerClock(cluster.connect(), topics, () -> new LogDescription("cluster", described), workerClock);
        var reading = clock.requestTimeMs();
        assertThat(scheduler.runUntil(reading::isDone, 10_000)).isTrue();
        long expectedMs = scheduler.getEpochMs();
        assertThat(reading.join()).isBetween(expectedMs - 10_000, expectedMs);
        assertThat(clock.getLowerBoundMs()).isBetween(expectedMs - 10_000, expectedMs);
    }
}
