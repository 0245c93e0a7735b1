package dev.attest.bench.nexmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Topic;
import dev.attest.bench.nexmark.Query.Source;
import dev.attest.testkit.TestDriver;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AttestQueriesTest {
    private static final String ID = TestDriver.APPLICATION_ID;
    private static final int PARTITION_COUNT = 2;

    @ParameterizedTest
    @EnumSource
    void queryMatchesItsModel(Query query) {
        TestDriver driver = new TestDriver(
                AttestQueries.buildApplication(query, ID),
                PARTITION_COUNT,
                query.reads(Source.SIDE) ? Map.of(Source.SIDE.getTopic(ID), 1) : Map.of());
        QueryModel model = new QueryModel(query);
        EventGenerator generator = new EventGenerator(
                query,
                model,
                (source, partition, timeMs, key, value) -> driver.sendToPartition(
                        Topic.of(source.getTopic(ID), Serdes.ByteArray(), Serdes.ByteArray()),
                        partition,
                        key,
                        value,
                        timeMs),
                1);

        generator.writeSideTable();
        generator.writeBacklog(3_000, PARTITION_COUNT);
        generator.writeBacklog(3_000, PARTITION_COUNT);

        Results results = new Results(query);
        driver.readOutput(Topic.of(Query.getResultTopic(ID), Serdes.String(), Serdes.String()))
                .forEach(result -> results.addResult(result.requireKey(), result.getValue()));
        assertThat(results.getDigest().matches(new Results(query).getDigest()))
                .as("whether there is no result")
                .isFalse();
        results.getDigest().requireEqual(model.getResults().getDigest());
    }
}
