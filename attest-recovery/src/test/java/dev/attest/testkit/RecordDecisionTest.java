package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import dev.attest.api.TimerSpec;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.log.FetchedRecords;
import dev.attest.program.RecordFingerprints;
import dev.attest.program.RecordId;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's skip applies to one record, once. */
class RecordDecisionTest {
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());
    private static final RecordId SECOND_RECORD = new RecordId(INPUT.name(), 0, 1);

    private final Deployment deployment = new Deployment(1, INPUT.name(), OUTPUT.name());
    private final SimulatedPartition input = deployment.cluster.getPartition(new TopicPartition(INPUT.name(), 0));
    private String failingValue = "failing";

    private final Application application = Application.builder()
            .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
            .addTimers(TIMERS, task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, checkValue("timer")))
            .addInput(INPUT, task -> record -> {
                task.getOutput(OUTPUT).emit(record.getKey(), checkValue(record.requireValue()));
                if (record.requireValue().equals("schedule")) {
                    task.getTimers(TIMERS).schedule("key", 1);
                }
            })
            .build();

    @Test
    void usedSkipDoesNotApplyToAnEqualRecordAtItsOffset() {
        sendValues("first", "failing");
        deployment.deploy(application, 0);
        appendSkip(SECOND_RECORD, computeLastFingerprint());
        failingValue = "";
        loseSecondRecord();
        sendValues("failing");
        deployment.deploy(application, 0);
        assertThat(readResults()).containsExactly("first", "failing");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unusedSkipAppliesOnlyToItsRecord(boolean isRecordReplaced) {
        sendValues("first", "failing");
        deployment.deploy(application, 0);
        deployment.killWorker(0);
        appendSkip(SECOND_RECORD, computeLastFingerprint());
        if (isRecordReplaced) {
            input.loseTail(1);
        }
        sendValues("valid");
        deployment.deploy(application, 0);
        assertThat(readResults()).containsExactly("first", "valid");
    }

    /** Release 0.2.0 records neither a fingerprint nor the use. */
    @Test
    void moveInputEndsASkipOfAnEarlierRelease() {
        sendValues("first", "second");
        deployment.deploy(application, 0);
        deployment.killWorker(0);
        appendSkip(SECOND_RECORD, RecordFingerprints.UNKNOWN);
        loseSecondRecord();
        sendValues("valid");
        deployment.deploy(application, 0);
        assertThat(readResults()).containsExactly("first", "second", "valid");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void skippedTimerFiresWhenItIsScheduledAgain(boolean isRestarted) {
        failingValue = "timer";
        sendValues("schedule");
        deployment.deploy(application, 0);
        String halt = catchThrowable(deployment.getWorker(0)::throwNextHalt).getMessage();
        appendSkip(RecordId.findInMessage(halt).orElseThrow(), RecordFingerprints.UNKNOWN);
        failingValue = "";
        sendValues("schedule");
        if (isRestarted) {
            deployment.restartWorker(0, application);
        }
        deployment.settle();
        assertThat(readResults()).containsExactly("schedule", "schedule", "timer");
    }

    private String checkValue(String value) {
        if (value.equals(failingValue)) {
            throw new IllegalStateException("injected failure for value " + value);
        }
        return value;
    }

    private long computeLastFingerprint() {
        FetchedRecords records = FetchedRecords.copyOf(input.readCommitted(0));
        return RecordFingerprints.computeFingerprint(records, records.size() - 1);
    }

    private void appendSkip(RecordId record, long fingerprint) {
        UUID topicId = deployment
                .cluster
                .describeTopics(List.of(INPUT.name()))
                .topics()
                .get(INPUT.name())
                .id();
        var unused = deployment.operator.append(
                new RecordDecision(record, topicId, RecordDecision.Action.SKIP, fingerprint));
        deployment.settle();
    }

    private void loseSecondRecord() {
        deployment.killWorker(0);
        input.loseTail(1);
        var unused = deployment.operator.append(new ControlRecord.Halt(0, "an input position is out of range"));
        deployment.settle();
        new DeploymentRecovery(deployment)
                .applyAction(log -> MoveInput.movePositions(
                        log, List.of(0), Map.of(INPUT.name(), 1L), false, new ResultPolicy(true, false, false)));
        new DeploymentRecovery(deployment).applyAction(log -> Resume.clearHalts(log, List.of(0), ResultPolicy.EXACT));
    }

    private void sendValues(String... values) {
        for (String value : values) {
            deployment.cluster.append(
                    new ProducerRecord<>(INPUT.name(), 0, 5L, new byte[] {'k'}, value.getBytes(UTF_8)));
        }
    }

    private List<String> readResults() {
        return deployment.readValues(OUTPUT.name(), 0);
    }
}
