package dev.attest.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.runtime.Clock;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerClockTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);

    @ParameterizedTest
    @CsvSource({"0,2", "0,-2", "0,192", "2,2", "192,192", "-192,0"})
    void brokerThatLeadsEveryPartitionIsOutvoted(long workerOffsetHours, long leaderOffsetHours) {
        BrokerClock clock = createClock(cluster.connect(), workerOffsetHours, leaderOffsetHours, 0);
        var reading = clock.requestTimeMs();
        assertThat(scheduler.runUntil(reading::isDone, 10_000)).isTrue();
        long expectedMs = scheduler.getEpochMs();
        assertThat(reading.join()).isBetween(expectedMs - 10_000, expectedMs);
        assertThat(clock.getLowerBoundMs()).isBetween(expectedMs - 10_000, expectedMs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loneFastBrokerIsBelievedOnlyIfNoOtherLeadsAPartition(boolean hasOtherLeader) {
        Log log = cluster.connect();
        Log withoutCoordinators = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (proxy, method, arguments) -> method.getName().equals("createClockProbes")
                        ? CompletableFuture.completedFuture(Map.of())
                        : method.invoke(log, arguments));
        BrokerClock clock = createClock(withoutCoordinators, -192, 0, hasOtherLeader ? 1 : 0);
        var reading = clock.requestTimeMs();
        assertThat(scheduler.runUntil(reading::isDone, 10_000)).isTrue();
        assertThat(reading.isCompletedExceptionally()).isEqualTo(hasOtherLeader);
        long expectedMs =
                scheduler.getEpochMs() - (hasOtherLeader ? Duration.ofDays(8).toMillis() : 0);
        assertThat(clock.getLowerBoundMs()).isBetween(expectedMs - 10_000, expectedMs);
    }

    /** Broker 0 leads every internal topic, and its clock is ahead by {@code leaderOffsetHours}. */
    private BrokerClock createClock(Log log, long workerOffsetHours, long leaderOffsetHours, int inputLeaderId) {
        Topics topics = new Topics("app", List.of("input"), List.of(), List.of());
        cluster.createTopics(topics, 1, 1 << 20);
        cluster.setBrokerClocks(brokerId -> scheduler.getEpochMs()
                + (brokerId == 0 ? Duration.ofHours(leaderOffsetHours).toMillis() : 0));
        var described = new TreeMap<String, LogDescription.Topic>();
        topics.listAll()
                .forEach(name -> described.put(
                        name,
                        new LogDescription.Topic(
                                new UUID(1, 1), List.of(name.equals("input") ? inputLeaderId : 0), 1 << 20)));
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
        return new BrokerClock(log, topics, () -> new LogDescription("cluster", described), workerClock);
    }
}
