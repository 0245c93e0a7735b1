package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.FetchedRecords;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.invariant.ExactlyOnce;
import dev.attest.faults.simulation.oracle.Deviation;
import dev.attest.faults.simulation.oracle.PrintedLosses;
import dev.attest.faults.simulation.oracle.ResultOracle;
import dev.attest.log.OffsetRange;
import dev.attest.log.ProducerRecords;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that each check of the oracle can fail, and that an acceptance excuses only its own range. */
class ResultOracleTest extends LoadedFleetTestBase {
    private History history;
    private ResultOracle oracle;
    private SimulatedPartition input;
    private SimulatedPartition output;

    /** The results of the last two inputs, which begin at {@link #inputOffset}. */
    private List<ConsumerRecord<byte[], byte[]>> results;

    private long inputOffset;

    @Override
    void prepareEnvironment() {
        history = new History(environment.workload(), 1);
        oracle = new ResultOracle(scheduler, environment.cluster(), environment.workload(), history, 1);
        environment.cluster().addListener(new LogObserver(environment, history));
        environment.cluster().addListener(oracle);
        recorder.addInvariant(new ExactlyOnce(history));
        recorder.addInvariant(oracle::observeEvent);
    }

    @BeforeEach
    void runAndKillWorker() {
        startWorkers(1, 0, 1, 5_000);
        input = environment.getPartition(environment.listExternalInputs().get(0), 0);
        output = environment.getPartition(environment.getTopics().outputs().get(0), 0);
        producer.stop();
        runFor(2_000);
        inputOffset = input.getOffsets().end();
        long outputOffset = output.getOffsets().end();
        producer.appendTo(0);
        producer.appendTo(0);
        runFor(2_000);
        results = output.readCommitted(outputOffset);
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        assertThat(listDifferences()).isEmpty();
    }

    @Test
    void lostResultIsMissingEvenAfterRetentionUnlessItsInputIsAccepted() {
        output.truncateTo(results.get(0).offset());
        output.deleteBefore(output.getOffsets().end());
        assertThat(listDifferences()).hasSize(2).allMatch(text -> text.startsWith("a result is missing"));

        acceptDeviation(Deviation.Kind.REPEATED_RESULTS, 2);
        acceptDeviation(Deviation.Kind.LOST_RESULTS, 1);
        assertThat(listDifferences()).singleElement().asString().contains("of [offset " + (inputOffset + 1));
    }

    @Test
    void lossWithoutARangeExcusesNoDifferenceAfterItsRecovery() {
        output.truncateTo(results.get(1).offset());
        acceptUnverifiedResults();
        oracle.removeUnusedAcceptances();
        assertThat(listDifferences()).isEmpty();
        assertThat(oracle.findInexactTasks()).containsExactly(0);

        output.truncateTo(Math.max(0, results.get(0).offset() - 2));
        assertThat(listDifferences()).isNotEmpty().allMatch(text -> text.startsWith("a result is"));
    }

    @Test
    void unverifiedResultsExcuseNoSkippedRecordThatIsRetained() {
        producer.appendTo(0);
        acceptUnverifiedResults();
        assertThat(listDifferences()).singleElement().asString().startsWith("the state lacks");
    }

    private void acceptUnverifiedResults() {
        new PrintedLosses(environment.getTopics(), 1)
                .parseDeviations("Accepted: Task 0, unverified results: no evidence")
                .forEach(oracle::acceptDeviation);
    }

    @Test
    void resultsWithoutTheirMarkerAreNotReadable() {
        output.loseLastMarker();
        assertThat(listDifferences()).isNotEmpty().allMatch(text -> text.startsWith("a result is aborted or unstable"));
    }

    @Test
    void laterAcceptanceDoesNotExcuseARepeat() {
        appendResult(results.get(1), results.get(1).value());
        runFor(1);
        acceptDeviation(Deviation.Kind.REPEATED_RESULTS, 2);
        assertThat(oracle.listDifferences()).singleElement().matches(ResultOracle.Difference::isFinal);
    }

    @Test
    void acceptedRepeatsMustEndWithTheLatestResult() {
        acceptDeviation(Deviation.Kind.REPEATED_RESULTS, 2);
        appendResult(results.get(0), results.get(0).value());
        assertThat(listDifferences()).singleElement().asString().startsWith("an earlier result follows");

        appendResult(results.get(1), results.get(1).value());
        assertThat(listDifferences()).isEmpty();
    }

    @Test
    void resultThatNoCommitImpliesIsFound() {
        String value = new String(results.get(1).value(), StandardCharsets.UTF_8);
        appendResult(results.get(1), value.replace("status", "state").getBytes(StandardCharsets.UTF_8));
        assertThat(listDifferences()).singleElement().asString().startsWith("the state does not imply a result");
    }

    @Test
    void unreadInputThatWasDeletedNeedsAnAcceptance() {
        inputOffset = input.getOffsets().end();
        producer.appendTo(0);
        input.deleteBefore(inputOffset + 1);
        assertThat(listDifferences()).singleElement().asString().startsWith("the state lacks offset " + inputOffset);

        acceptDeviation(Deviation.Kind.LOST_INPUT, 1);
        assertThat(listDifferences()).isEmpty();
    }

    @Test
    void repairedCommitCoversTheRecordsThatItsWorkerHadFetchedAtTheTear() {
        history.markLogDamaged(List.of(0));
        List<FetchedRecords> fetched = new ArrayList<>();
        recorder.addInvariant(event -> {
            if (event instanceof Event.WorkerStarted started) {
                fetched.add(started.fetchedRecords());
            }
        });
        fleet.machines().get(0).setEnabled(true);
        runFor(20_000);
        long offset = input.getOffsets().end();
        long outputOffset = output.getOffsets().end();
        var transactionLog = environment.cluster().getTransactionLog();
        transactionLog.tearTransaction(
                new SimulatedTransactionLog.Conflict(false, partition -> !partition.equals(output.getName())));
        producer.appendTo(0);
        OffsetRange range = new OffsetRange(offset, offset + 1);
        fetched.get(0).onFetch(input, range, input.getLeaderEpoch(), input.readCommitted(offset));
        assertThat(scheduler.runUntil(() -> !output.readCommitted(outputOffset).isEmpty(), 20_000))
                .isTrue();

        // The worker's next fetches follow a lost tail, and a recreation of the topic.
        fetched.get(0).onFetch(input, range, input.getLeaderEpoch() + 1, List.of());
        SimulatedCluster other = new SimulatedCluster(new Scheduler(2));
        other.createTopic(input.getName().topic(), 1, 1 << 20);
        fetched.get(0).onFetch(other.getPartition(input.getName()), range, 0, List.of());
        runFor(20_000);

        assertThat(listDifferences()).isEmpty();
    }

    @Test
    void unreadRecordIsRequiredForAsLongAsItsMirrorHasIt() {
        long offset = input.getOffsets().end();
        producer.appendTo(0);
        ConsumerRecord<byte[], byte[]> original = input.readCommitted(offset).get(0);
        environment.cluster().createTopic(original.topic(), 1, 1 << 20);
        SimulatedPartition mirror = environment.getPartition(original.topic(), 0);
        environment.cluster().append(new ProducerRecord<>(original.topic(), 0, original.key(), original.value()));
        oracle.addCopy(mirror.readCommitted(0).get(0), original);
        assertThat(listDifferences()).singleElement().asString().startsWith("the state lacks offset 0");

        mirror.truncateTo(0);
        assertThat(listDifferences()).isEmpty();
    }

    private void acceptDeviation(Deviation.Kind kind, int inputCount) {
        oracle.acceptDeviation(new Deviation(kind, input.getName(), inputOffset, inputOffset + inputCount));
    }

    private void appendResult(ConsumerRecord<byte[], byte[]> result, byte[] value) {
        environment
                .cluster()
                .append(ProducerRecords.createRecord(
                        result.topic(),
                        0,
                        result.timestamp(),
                        result.key(),
                        value,
                        List.of(result.headers().toArray())));
    }

    private List<String> listDifferences() {
        return oracle.listDifferences().stream()
                .map(ResultOracle.Difference::description)
                .toList();
    }
}
