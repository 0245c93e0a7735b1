package dev.attest.faults.dsl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.dsl.Operation.Kind;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the DSL in the test driver with {@link PipelineModel}. */
class DslModelTest {
    private static final long PRESENT_MS = 1_800_000_000_000L;

    @ParameterizedTest
    @EnumSource
    void operationMatchesItsModel(Kind kind) {
        long lateCount = 0;
        for (long seed = 0; seed < Long.getLong("attest.seeds", 8); seed++) {
            // Windows are cut off at the epoch.
            long startMs = seed % 4 < 2 ? 0 : PRESENT_MS;
            Pipeline pipeline = new PipelineGenerator(seed, startMs, seed % 2 == 0).drawSingleOperation(kind);
            List<String> expected = PipelineModel.computeOutputs(pipeline);

            assertThat(PipelineDriver.runPipeline(pipeline, seed))
                    .as("seed %d: %s", seed, pipeline)
                    .isNotEmpty()
                    .isEqualTo(expected);
            lateCount += expected.stream()
                    .filter(output -> output.startsWith(Pipeline.LATE))
                    .count();
        }
        assertThat(lateCount > 0).as("whether a record was late").isEqualTo(kind.canHaveLateRecords());
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("attest.seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void pipelineMatchesItsModel(long seed) {
        Pipeline pipeline = new PipelineGenerator(seed, PRESENT_MS, seed % 3 == 0).drawPipeline();

        assertThat(PipelineDriver.runPipeline(pipeline, seed))
                .as("%s", pipeline)
                .isEqualTo(PipelineModel.computeOutputs(pipeline));
    }
}
