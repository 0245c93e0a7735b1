package dev.attest.cli.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlState;
import dev.attest.log.Cursor;
import dev.attest.program.Erasure;
import dev.attest.store.InputPosition;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class RecordedGenerationsTest {
    private final ControlState control = new ControlState();

    private void applyRecord(ControlRecord record) {
        long offset = control.getPosition();
        control.apply(
                new Cursor.Batch(
                        List.of(new ConsumerRecord<>(
                                "control",
                                0,
                                offset,
                                ControlCodec.encodeKey(record),
                                ControlCodec.encodeValue(record))),
                        new InputPosition(offset + 1, -1)),
                changed -> {});
    }

    @Test
    void unreportedOrLaterErasureOutdatesTheGenerations() {
        var earlier = new RecordedGenerations(control, "app", "payments", 1);
        assertThat(earlier.isOutdated(control)).isFalse();

        Erasure erasure = Erasure.createRequest(new UUID(1, 1), "hash");
        applyRecord(new ControlRecord.ErasureRequest(erasure));
        assertThat(earlier.isOutdated(control)).isTrue();

        applyRecord(new ControlRecord.CommittedErasure(0, erasure));
        applyRecord(new ControlRecord.ErasureReport(0, List.of(erasure.id())));
        assertThat(earlier.isOutdated(control)).isTrue();
        assertThat(new RecordedGenerations(control, "app", "payments", 1).isOutdated(control))
                .isFalse();
    }
}
