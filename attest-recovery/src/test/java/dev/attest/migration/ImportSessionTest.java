package dev.attest.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.payments.ImportBatch;
import dev.attest.payments.ImportMarker;
import dev.attest.runtime.Clock;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImportSessionTest {
    @ParameterizedTest
    @CsvSource({
        "0,false,0,sent no rows",
        "1,false,10,All rows are in topic",
        "1,true,4,not sent yet",
        "10,true,10,All rows are in topic"
    })
    void stoppedWorkersFailTheImportAndLimitItsBatches(
            long appliedOffset, boolean hasPayments, int expectedBatchCount, String expectedMessage) {
        var producer = new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
        var positions = new ImportProgress.Positions(new long[] {appliedOffset}, hasPayments);
        ImportSession session = new ImportSession(
                producer,
                "import",
                new ImportProgress(
                        1,
                        () -> positions,
                        Duration.ZERO,
                        Clock.SYSTEM,
                        durationMs -> {},
                        new PrintWriter(Writer.nullWriter())));

        assertThatThrownBy(() -> session.runImport(7, () -> {
                    for (int count = 0; count < 10; count++) {
                        session.sendBatch(0, new ImportBatch());
                    }
                }))
                .hasMessageContaining(expectedMessage);

        assertThat(producer.history())
                .filteredOn(record -> record.key() == null)
                .hasSize(expectedBatchCount);
        assertThat(producer.history().get(expectedBatchCount + 1).key())
                .isEqualTo(ImportMarker.createClosing(7).encodeKey());
    }

    /** Each write takes a minute, so the last one has waited for far longer than the timeout. */
    @Test
    void writesTimeOutOnlyWhileTheirPartitionConfirmsNone() {
        AtomicLong nowMs = new AtomicLong();
        Clock clock = new Clock() {
            @Override
            public long getMonotonicMs() {
                return nowMs.get();
            }

            @Override
            public long getEpochMs() {
                return nowMs.get();
            }
        };
        var producer = new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer());
        ImportSession session = new ImportSession(
                producer,
                "import",
                new ImportProgress(
                        1,
                        () -> new ImportProgress.Positions(new long[1], false),
                        Duration.ofMinutes(10),
                        clock,
                        durationMs -> {},
                        new PrintWriter(Writer.nullWriter())));
        for (int count = 0; count < 30; count++) {
            session.sendBatch(0, new ImportBatch());
            session.sendBatch(0, new ImportBatch());
            nowMs.addAndGet(60_000);
            producer.completeNext();
        }
        nowMs.addAndGet(600_001);

        assertThatThrownBy(session::flushBatches)
                .hasMessageContainingAll("stopped confirming writes", "none of 30 write(s) for 600 s");
    }
}
