package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedConnection;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Records that are written in timestamp order are processed in that order, whatever delays one of their topics. */
class MergedInputTest {
    private static final List<String> TOPICS = List.of("input", "other");
    private static final Application APPLICATION = Application.builder()
            .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
            .addInput(INPUT, Processors.forward(OUTPUT))
            .addInput(Fixtures.createTopic("other"), Processors.forward(OUTPUT))
            .build();

    enum Fault {
        PAUSED_CONNECTIONS,
        OPEN_TRANSACTION,
        NO_LEADER,
        LOST_FETCHES,
        CRASH
    }

    @ParameterizedTest
    @EnumSource
    void faultChangesNoOrder(Fault fault) {
        for (int seed = 0; seed < 5; seed++) {
            Deployment deployment = new Deployment(seed, "input", "other", "output");
            deployment.deploy(APPLICATION, 0);
            List<String> expected = new ArrayList<>();
            for (String delayedTopic : TOPICS) {
                Runnable endFault = injectFault(deployment, fault, new TopicPartition(delayedTopic, 0));
                for (int count = 0; count < 30; count++) {
                    expected.add("record-" + expected.size());
                    deployment.sendToAll(
                            deployment.scheduler.drawElement(TOPICS),
                            expected.get(expected.size() - 1),
                            expected.size());
                    deployment.scheduler.runFor(deployment.scheduler.drawLogUniform(300));
                }
                endFault.run();
                deployment.settle();
            }
            assertThat(deployment.readValues("output", 0)).as("seed %d", seed).isEqualTo(expected);
        }
    }

    @Test
    void invalidTimestampHoldsNoLaterRecordBack() {
        Deployment deployment = new Deployment(1, "input", "other", "output");
        deployment.sendToAll(
                "other",
                "invalid",
                Scheduler.START_EPOCH_MS + Duration.ofDays(365).toMillis());
        deployment.sendToAll("other", "first", 1);
        deployment.sendToAll("input", "second", 2);
        deployment.deploy(APPLICATION, 0);
        assertThat(deployment.readValues("output", 0)).containsExactly("invalid", "first", "second");
    }

    /** Returns the action that ends the fault. */
    private static Runnable injectFault(Deployment deployment, Fault fault, TopicPartition delayed) {
        SimulatedConnection connection = deployment.getWorker(0).getLog().getConnection();
        return switch (fault) {
            case PAUSED_CONNECTIONS -> {
                connection.setPaused(true);
                yield () -> connection.setPaused(false);
            }
            case OPEN_TRANSACTION -> {
                SimulatedTransaction transaction = deployment.cluster.beginTransaction();
                transaction.append(new ProducerRecord<>(delayed.topic(), 0, 0L, null, new byte[0]));
                yield transaction::abort;
            }
            case NO_LEADER -> {
                SimulatedPartition partition = deployment.cluster.getPartition(delayed);
                partition.beginOutage();
                yield partition::endOutage;
            }
            case LOST_FETCHES -> {
                connection.setRoutesDown(new Route(Route.Kind.FETCH, delayed)::equals);
                yield () -> connection.setRoutesDown(route -> false);
            }
            case CRASH -> {
                deployment.killWorker(0);
                yield () -> deployment.restartWorker(0, APPLICATION);
            }
        };
    }
}
