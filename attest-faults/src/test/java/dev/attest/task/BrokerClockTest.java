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
import org.junit.jupiter.params.provider.ValueSource;

class BrokerClockTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loneFastBrokerIsBelievedOnlyIfNoOtherLeadsAPartition(boolean hasOtherLeader) {
        Scheduler scheduler = new Scheduler(1);
        SimulatedCluster cluster = new SimulatedCluster(scheduler);
        Topics topics = new Topics("app", List.of("input"), List.of(), List.of());
        cluster.createTopics(topics, 1, 1 << 20);
        var described = new TreeMap<String, LogDescription.Topic>();
        topics.listAll()
                .forEach(name -> described.put(
                        name,
                        new LogDescription.Topic(
                                new UUID(1, 1), List.of(hasOtherLeader && name.equals("input") ? 1 : 0), 1 << 20)));
        Clock workerClock = new Clock() {
            @Override
            public long getMonotonicMs() {
                return scheduler.getMonotonicMs();
            }

            @Override
            public long getEpochMs() {
                return scheduler.getEpochMs() - Duration.ofDays(8).toMillis();
            }
        };
        BrokerClock clock =
                new BrokerClock(cluster.connect(), topics, () -> new LogDescription("cluster", described), workerClock);
        var reading = clock.requestTimeMs();
        assertThat(scheduler.runUntil(reading::isDone, 10_000)).isTrue();
        assertThat(reading.isCompletedExceptionally()).isEqualTo(hasOtherLeader);
        long expectedMs = (hasOtherLeader ? workerClock : scheduler).getEpochMs();
        assertThat(clock.getLowerBoundMs()).isBetween(expectedMs - 10_000, expectedMs);
    }
}
