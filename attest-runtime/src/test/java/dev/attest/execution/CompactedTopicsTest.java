package dev.attest.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class CompactedTopicsTest {
    @Test
    void onlyTablesAndOrdinaryOutputsMayBeCompacted() {
        var store = KeyValueSpec.of("rows", Serdes.String(), Serdes.String());
        Application application = Application.builder()
                .addStore(store)
                .addInput(defineTopic("table"), Processors.materialize(store))
                .addInput(defineTopic("declared"), Processors.declareTable(task -> record -> {}))
                .addInput(defineTopic("stream"), task -> record -> {})
                .addOutput(defineTopic("counts"))
                .addUncompactedOutput(defineTopic("results"), Partitioning.KEY_HASH)
                .build();
        assertThat(new ApplicationProgram(application, "app").getTopics().uncompacted())
                .containsExactly("stream", "results");
    }

    private static Topic<String, String> defineTopic(String name) {
        return Topic.of(name, Serdes.String(), Serdes.String());
    }
}
