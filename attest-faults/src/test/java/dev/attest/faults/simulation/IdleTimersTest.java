package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.CommittedState;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.library.IdleTimers;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.invariant.ExactlyOnce;
import dev.attest.faults.simulation.workload.TaskModel;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Runs {@link IdleTimers} without any delay, so a record is late if time passes it while it is unprocessed or uncommitted. */
class IdleTimersTest extends LoadedFleetTestBase implements Workload {
    private final ApplicationProgram program =
            new ApplicationProgram(IdleTimers.createApplication(Duration.ZERO), APPLICATION_ID);
    private final List<IdleTimers> checkers = new ArrayList<>();
    private final History history = new History(this, TASK_COUNT);

    @Test
    void timersFireOnceInOrderAndNeverEarlyUnderAllFaults() {
        startWorkers(3, 1, TASK_COUNT, 5_000);
        FaultSchedule faults = new FaultSchedule(environment, fleet);
        for (int round = 0; round < 4; round++) {
            faults.start(List.of(Fault.values()));
            producer.start(1_000);
            runFor(20_000);
            producer.stop();
            runFor(5_000);
            faults.stop();
            for (int second = 0;
                    second < 90
                            && (history.getUnprocessedCount() > 0
                                    || checkers.stream().anyMatch(checker -> checker.getPendingCount() > 0));
                    second++) {
                runFor(1_000);
            }
            assertThat(history.getUnprocessedCount()).isZero();
            assertThat(checkers).extracting(IdleTimers::getPendingCount).containsOnly(0);
        }
        assertThat(checkers).hasSize(TASK_COUNT).allMatch(checker -> checker.getRecordCount() > 0);
    }

    @Test
    void openInputTransactionKeepsTimeFromAdvancing() {
        startWorkers(1, 0, TASK_COUNT, 5_000);
        producer.stop();
        producer.appendToAll();
        var transaction = environment.cluster().beginTransaction();
        transaction.append(createInput(0, 0));
        runFor(8_000);
        assertThat(checkers.get(0).getPendingCount()).isPositive();
        assertThat(checkers.get(1).getPendingCount()).isZero();
        transaction.commit();
        runFor(2_000);
        assertThat(checkers.get(0).getPendingCount()).isZero();
    }

    @Override
    void prepareEnvironment() {
        environment =
                new Environment(scheduler, environment.scenario(), new SimulatedCluster(scheduler), this, recorder);
        environment.cluster().createTopics(environment.getTopics(), TASK_COUNT, 1 << 20);
        environment.cluster().setListener(new LogObserver(environment, history));
        recorder.addInvariant(new ExactlyOnce(history));
    }

    @Override
    public ApplicationProgram getProgram() {
        return program;
    }

    @Override
    public ProducerRecord<byte[], byte[]> createInput(int partition, long eventTimeMs) {
        return new ProducerRecord<>(IdleTimers.INPUT.name(), partition, scheduler.getEpochMs(), null, new byte[0]);
    }

    @Override
    public int getSourcePartition(ConsumerRecord<byte[], byte[]> output) {
        return output.partition();
    }

    @Override
    public TaskModel createModel(int partition) {
        IdleTimers checker = new IdleTimers();
        checkers.add(checker);
        return new TaskModel() {
            @Override
            public void applyCommit(
                    SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
                    List<ConsumerRecord<byte[], byte[]>> outputs) {
                long expectedCount = checker.getRecordCount()
                        + inputs.values().stream().mapToLong(List::size).sum();
                outputs.forEach(line -> checker.checkLine(new String(line.value(), UTF_8), scheduler.getEpochMs()));
                assertThat(checker.getRecordCount()).isEqualTo(expectedCount);
            }

            @Override
            public void checkState(CommittedState state) {
                assertThat(state.getStreamTimeMs()).isLessThanOrEqualTo(scheduler.getEpochMs());
            }
        };
    }
}
