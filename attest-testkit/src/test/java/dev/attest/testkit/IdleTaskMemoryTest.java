package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.BatchProcessor;
import dev.attest.api.InputBatch;
import dev.attest.api.InputRecord;
import dev.attest.api.Topic;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** A worker can have thousands of tasks, so none may keep its last record. */
class IdleTaskMemoryTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());

    private final List<Reference<?>> references = new ArrayList<>();
    private final TestDriver driver = new TestDriver(Application.builder()
            .addInput(INPUT, task -> new DecliningProcessor())
            .build());

    private final class DecliningProcessor implements BatchProcessor<String, String> {
        @Override
        public PreparedBatch prepareBatch(InputBatch batch) {
            byte[] array = batch.getArray();
            PreparedBatch prepared = index -> array.length == 0;
            references.add(new WeakReference<>(prepared));
            return prepared;
        }

        @Override
        public void process(InputRecord<String, String> record) {
            references.add(new WeakReference<>(record.getHeaders()));
        }
    }

    @Test
    void taskKeepsNeitherThePreparedBatchNorTheHeaders() {
        driver.send(INPUT, "key", "value", 1_700_000_000_000L, new RecordHeader("name", new byte[0]));
        driver.processInput();

        System.gc();

        assertThat(references).hasSize(2).allMatch(reference -> reference.refersTo(null), "is cleared");
    }
}
