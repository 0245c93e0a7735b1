package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Partitioner;
import dev.attest.api.Topic;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord;
import dev.attest.dsl.KStream;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.store.FeatureLevel;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** Version 0.4.0 had no stage behind the merge of a source and a stage, and its agreement does not say which inputs use a store. */
class KeyMoveUpgradeTest {
    private static final int KEY_COUNT = 20;
    private static final Topic<String, String> DIRECT = SimulatedJob.createTopic("direct");
    private static final Topic<String, String> OTHER = SimulatedJob.createTopic("other");
    private static final Topic<String, String> OUTPUT = SimulatedJob.createTopic("output");

    /** Has the topics and the store that version 0.4.0 derived from {@link #createMergingJob}. */
    private static Application createSharingJob() {
        KeyValueSpec<String, Long> spec = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());
        return createJob((direct, staged) -> {
            addCount(direct, "count-direct", spec);
            addCount(staged, "count-staged", spec);
        });
    }

    private static void addCount(KStream<String, String> stream, String name, KeyValueSpec<String, Long> spec) {
        stream.<String>process(
                        name,
                        context -> {
                            KeyValueStore<String, Long> counts =
                                    context.getTask().getKeyValueStore(spec);
                            return (key, value) -> {
                                long count = Objects.requireNonNullElse(counts.get(key), 0L) + 1;
                                counts.put(key, count);
                                context.forward(String.valueOf(count));
                            };
                        },
                        spec)
                .to(OUTPUT);
    }

    private static Application createMergingJob() {
        return createJob((direct, staged) -> direct.merge(staged)
                .count("counts")
                .toStream()
                .mapValues(String::valueOf)
                .to(OUTPUT));
    }

    private static Application createJob(BiConsumer<KStream<String, String>, KStream<String, String>> steps) {
        StreamsBuilder builder = new StreamsBuilder();
        steps.accept(builder.stream(DIRECT), builder.stream(OTHER).keyBy("by-value", value -> value, Serdes.String()));
        return builder.build();
    }

    private static SimulatedJob startAtLevel4(Partitioner hash) {
        SimulatedJob job = new SimulatedJob(createSharingJob(), 2);
        var unusedLevel = job.operator.append(new ControlRecord.Level(FeatureLevel.LEVEL_4));
        var unusedHold = job.operator.append(new ControlRecord.LevelHold());
        job.settle();
        job.restartWorker();
        assertThat(countKeys(job, hash)).hasSize(KEY_COUNT).containsOnly("1");
        return job;
    }

    private static List<String> countKeys(SimulatedJob job, Partitioner hash) {
        for (int index = 0; index < KEY_COUNT; index++) {
            String key = "key-" + index;
            job.sendRecord(DIRECT, hash.selectPartition(key.getBytes(UTF_8), 2), key, "", 1_000);
        }
        return job.readValues(OUTPUT);
    }

    @Test
    void countsOfAMurmur2ProducerContinue() {
        SimulatedJob job = startAtLevel4(Partitioner.MURMUR2);
        job.deployVersion(createMergingJob());
        assertThat(countKeys(job, Partitioner.MURMUR2)).filteredOn("2"::equals).hasSize(KEY_COUNT);
    }

    private static Application createLookupJob(boolean isSourceStaged) {
        return createJob((direct, staged) -> staged.merge(isSourceStaged ? direct.repartition("by-key") : direct)
                .leftJoin("lookup", staged.count("counts"), (value, count) -> String.valueOf(count))
                .to(OUTPUT));
    }

    @Test
    void stageBehindAMergeThatWouldCloseACycleHasAWayOn() {
        assertThatThrownBy(() -> createLookupJob(false))
                .hasMessageContaining("repartition() the merged source before the merge");
        SimulatedJob job = startAtLevel4(Partitioner.MURMUR2);

        job.deployVersion(createLookupJob(true));

        assertThat(countKeys(job, Partitioner.MURMUR2)).hasSize(2 * KEY_COUNT).containsOnly("1");
    }

    @Test
    void addedStageThatWouldMoveKeysIsRefused() {
        SimulatedJob job = startAtLevel4(Partitioner.CRC32);
        assertThatThrownBy(() -> job.deployVersion(createMergingJob()))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("store 'counts'", "topic direct", "keys would lose their state");

        job.deployVersion(createSharingJob());
        assertThat(countKeys(job, Partitioner.CRC32)).filteredOn("2"::equals).hasSize(KEY_COUNT);
    }
}
