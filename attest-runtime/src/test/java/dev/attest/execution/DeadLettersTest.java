package dev.attest.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.program.LogicalTime;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class DeadLettersTest {
    @Test
    void copyOfAStageRecordLacksTheInternalHeader() {
        var record = new ConsumerRecord<>("stage", 0, 0, new byte[0], new byte[0]);
        record.headers().add("trace", new byte[0]).add(StageHeader.encodeHeader(LogicalTime.MIN, 0, 0));
        List<String> headerKeys = new ArrayList<>();

        DeadLetters.writeCopy(
                record,
                null,
                "cause",
                (key, value, headers) -> headers.forEach(header -> headerKeys.add(header.key())));

        assertThat(headerKeys).contains("trace").doesNotContain(StageHeader.KEY);
    }
}
