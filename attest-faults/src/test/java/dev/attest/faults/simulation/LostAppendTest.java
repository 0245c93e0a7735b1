package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An unclean election removes an acknowledged record of an acquisition before any reader has fetched it. */
class LostAppendTest extends LoadedFleetTestBase {
    private static final long RECOVERY_DURATION_MS = 40_000;

    @BeforeEach
    void restartIdleWorker() {
        startWorkers(1, 0, 1, 10_000);
        producer.stop();
        runFor(10_000);
        fleet.crashAll(false);
    }

    @Test
    void acquisitionWhoseBarrierIsLostStartsAgain() {
        loseNextAppend(new TopicPartition(environment.getTopics().getChangelog(), 0), record -> record.key() != null);
    }

    @Test
    void acquisitionWhoseClaimIsLostStartsAgain() {
        loseNextAppend(
                environment.getTopics().getControl(),
                record -> record.value() != null
                        && ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Claim);
    }

    @Test
    void lostTombstoneOfTheEarlierClaimIsWrittenAgain() {
        loseNextAppend(environment.getTopics().getControl(), record -> record.value() == null);
    }

    private void loseNextAppend(TopicPartition partition, Predicate<ConsumerRecord<byte[], byte[]>> isLost) {
        List<Long> lostOffsets = new ArrayList<>();
        environment.cluster().setListener((sessionId, records) -> {
            for (ConsumerRecord<byte[], byte[]> record : records) {
                if (lostOffsets.isEmpty() && record.topic().equals(partition.topic()) && isLost.test(record)) {
                    lostOffsets.add(record.offset());
                    environment.cluster().getPartition(partition).loseTail(record.offset());
                }
            }
        });

        runFor(RECOVERY_DURATION_MS);

        assertThat(lostOffsets).hasSize(1);
        assertThat(fleet.listCopies(0)).extracting(CopyReport::phase).containsExactly(PhaseName.RUNNING);
    }
}
