package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.execution.ApplicationProgram;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** Reads of committed state while a store's entries move. */
class MigrationQueryTest {
    private static final int ENTRY_COUNT = 3_000;
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> FORMER =
            KeyValueSpec.of("names", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> CURRENT = FORMER.withVersion(2);

    private static ApplicationBuilder defineJob(KeyValueSpec<String, String> spec) {
        return Application.builder().addStore(spec).addInput(INPUT, Processors.materialize(spec));
    }

    @Test
    void everyReadSeesAllEntriesConverted() {
        Deployment deployment = new Deployment(1, "input");
        for (int index = 0; index < ENTRY_COUNT; index++) {
            deployment.cluster.append(
                    new ProducerRecord<>("input", 0, 1L, ("key-" + index).getBytes(UTF_8), "a".getBytes(UTF_8)));
        }
        deployment.deploy(defineJob(FORMER).build(), 0);
        Application application = defineJob(CURRENT)
                .migrateStore(FORMER, CURRENT, (key, value) -> value + "b")
                .build();
        ApplicationProgram program = new ApplicationProgram(application, TestDriver.APPLICATION_ID);
        deployment.restartWorker(0, application);

        List<Boolean> completions = new ArrayList<>();
        for (int attempt = 0; attempt < 10_000 && !completions.contains(true); attempt++) {
            CompletableFuture<Boolean> read = deployment.getWorker(0).readCommitted(0, (reader, commit) -> {
                assertThat(program.<List<String>>readCommittedState(
                                reader,
                                commit,
                                state -> state.getKeyValueStore(CURRENT)
                                        .scan(null, null)
                                        .map(Map.Entry::getValue)
                                        .toList()))
                        .hasSize(ENTRY_COUNT)
                        .containsOnly("ab");
                return reader.getKeyValueStore("names")
                        .scan(new byte[0], null, 1)
                        .isEmpty();
            });
            deployment.scheduler.runFor(1);
            deployment.scheduler.runUntil(read::isDone, 1_000);
            // A task that does not run refuses the read.
            read.whenComplete((isComplete, failure) -> completions.add(isComplete))
                    .exceptionally(failure -> {
                        assertThat(failure).hasCauseInstanceOf(IllegalStateException.class);
                        return false;
                    })
                    .join();
        }
        assertThat(completions).contains(false, true);
    }
}
