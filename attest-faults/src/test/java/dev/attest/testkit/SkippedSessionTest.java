package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.api.Topic;
import dev.attest.control.ControlRecord.RecordDecision;
import dev.attest.dsl.SessionWindows;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.program.RecordId;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SkippedSessionTest {
    private static final Topic<String, String> INPUT = SimulatedJob.createTopic("input");
    private static final Topic<String, String> OUTPUT = SimulatedJob.createTopic("output");

    @Test
    void skipGivesUpOnlyOneSessionOfItsKey() {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(INPUT)
                .windowedBy(SessionWindows.ofInactivityGapAndGrace(ofMillis(10), ZERO))
                .reduce("visits", String::concat)
                .toStream((key, window, pages) -> Integer.valueOf(pages).toString())
                .to(OUTPUT);
        SimulatedJob job = new SimulatedJob(builder.build(), 1);
        job.sendRecord(INPUT, 0, "k", "invalid", 100);
        job.sendRecord(INPUT, 0, "k", "1", 200);
        job.sendRecord(INPUT, 0, "k", "2", 300);
        job.sendRecord(INPUT, 0, "other", "3", 400);
        assertThatThrownBy(job.restartWorker()::throwNextHalt).hasMessageContaining("invalid");

        byte[] queueKey =
                ByteBuffer.allocate(9).putLong(111).put("k".getBytes(UTF_8)).array();
        String source = "visits-sessions-10-11#timers:"
                + Long.toHexString(Hashing.xxh3_64().hashBytesToLong(queueKey));
        var unused = job.operator.append(
                new RecordDecision(new RecordId(source, 0, 111), new UUID(0, 0), RecordDecision.Action.SKIP));

        assertThat(job.readValues(OUTPUT)).containsExactly("1", "2");
    }
}
