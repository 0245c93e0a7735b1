package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.control.ControlRecord;
import dev.attest.control.WorkerId;
import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.invariant.DiskHoldsNoUncommittedId;
import dev.attest.faults.simulation.invariant.Invariant;
import dev.attest.faults.simulation.invariant.OutputsAreOrdered;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.TraceableIds;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.commit.MetadataCommits;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Shows that the checks which no mutation of the product reaches first can fail too. */
class InvariantTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final PaymentsWorkload workload = new PaymentsWorkload(scheduler);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final History history = new History(workload, 1);

    @Test
    void diskScanFindsAnUncommittedId() {
        for (String id : generateTraceableIds()) {
            assertThatThrownBy(() -> scanFile(id.getBytes(UTF_8))).hasMessageContaining("unnamed.run holds " + id);
        }
    }

    @Test
    void bitFlipTurnsNoIdIntoAnother() {
        for (String id : generateTraceableIds()) {
            for (int bitIndex = 0; bitIndex < id.length() * Byte.SIZE; bitIndex++) {
                byte[] content = id.getBytes(UTF_8);
                content[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
                assertThatCode(() -> scanFile(content)).doesNotThrowAnyException();
            }
        }
    }

    private List<String> generateTraceableIds() {
        return Stream.generate(
                        () -> workload.createInput(0, Workload.START_TIME_MS).value())
                .flatMap(value -> TraceableIds.findIds(value).stream())
                .limit(50)
                .toList();
    }

    private void scanFile(byte[] content) {
        StateDisk disk = StateDisk.createEmpty(1);
        disk.device().writeFile(StateDisk.DIRECTORY.resolve("0/unnamed.run"), content);
        new DiskHoldsNoUncommittedId(history, workload, new Coverage()).check(new Event.Crashed("worker", disk, false));
    }

    @Test
    void modelFindsADroppedARepeatedAndAWrongResult() {
        cluster.createTopic("payments", 1, 1_000);
        cluster.append(workload.createInput(0, Workload.START_TIME_MS));
        List<ConsumerRecord<byte[], byte[]>> inputs =
                cluster.getPartition(new TopicPartition("payments", 0)).readCommitted(0);
        Map<List<ConsumerRecord<byte[], byte[]>>, String> messagesByOutputs = Map.of(
                List.of(),
                "result count is 0",
                List.of(inputs.get(0), inputs.get(0)),
                "result count is 2",
                inputs,
                "result of input offset 0");
        messagesByOutputs.forEach((outputs, message) -> assertThatThrownBy(
                        () -> workload.createModel(0).applyCommit(new TreeMap<>(Map.of("payments", inputs)), outputs))
                .hasMessageContaining(message));
    }

    @Test
    void orderCheckFindsAnOutputBehindALaterOne() {
        Invariant invariant = new OutputsAreOrdered();
        invariant.check(createCommit(5));
        assertThatThrownBy(() -> invariant.check(createCommit(4)))
                .hasMessageContaining("offset 4 is committed after offset 5");
    }

    @Test
    void modelRefusesAPositionThatGoesBack() {
        history.addCommit(createCommitAt(5));

        assertThatCode(() -> history.addCommit(createCommitAt(5))).doesNotThrowAnyException();
        assertThatThrownBy(() -> history.addCommit(createCommitAt(4))).hasMessageContaining("goes back from 5 to 4");
    }

    private Event.Committed createCommitAt(long inputOffset) {
        InputProgress progress =
                new InputProgress(new TreeMap<>(Map.of("payments", new InputPosition(inputOffset, 0))), 0);
        CommitPoint last = history.getLastCommit(0);
        CommitChain chain = new CommitChain(last == null ? null : last.header(), 0, new UUID(0, 0), 0);
        return new Event.Committed(
                0,
                new CommitPoint(
                        MetadataCommits.createProgressCommit(chain, progress).getHeader(), 0),
                List.of(),
                null);
    }

    @Test
    void onlyARenewalAtTheEpochLimitIsNoPlacementChange() {
        PlacementChanges changes = new PlacementChanges(new UUID(0, 0)::equals);

        assertThat(changes.detectChange(createClaim(0))).isTrue();
        assertThat(changes.detectChange(createClaim(1))).isFalse();
        assertThat(changes.detectChange(new Event.ControlAppended(0, "claim/0", null)))
                .isFalse();
        assertThat(changes.detectChange(createClaim(2))).isTrue();
        assertThat(changes.detectChange(new Event.ControlAppended(0, "claim/1", null)))
                .isTrue();
    }

    private static Event createClaim(int renewalCount) {
        UUID id = new UUID(0, renewalCount);
        return new Event.ControlAppended(
                0, "claim/" + renewalCount, new ControlRecord.Claim(0, id, id, new WorkerId(id, id), 0));
    }

    private static Event createCommit(long outputOffset) {
        return new Event.Committed(0, null, List.of(new ConsumerRecord<>("totals", 0, outputOffset, null, null)), null);
    }
}
