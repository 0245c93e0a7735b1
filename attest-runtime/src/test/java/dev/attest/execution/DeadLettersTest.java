package dev.attest.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class DeadLettersTest {
    @Test
    void copyOfAStageRecordLacksTheInternalHeader() {
        var record = new ConsumerRecord<>("stage", 0, 0, new byte[0], new byte[0]);
        record.headers().add("trace", new byte[0]).add(StageOrigin.UNKNOWN.encodeHeader());
        List<String> headerKeys = new ArrayList<>();

        DeadLetters.writeCopy(
                record,
                null,
                "cause",
                (key, value, headers) -> headers.forEach(header -> headerKeys.add(header.key())));

        assertThat(headerKeys).contains("trace").doesNotContain(StageOrigin.HEADER_KEY);
    }
}
