package dev.attest.bench.jobs;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobModelTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SCANS|c|1;2;1;1",
                "TIMERS|c|matched 20000;timeout 35000",
                "WINDOWS|c|10000,14;20000,7",
                "JOINS|c|7,m,o;7,m,o;7,m,o;7,m,o",
                "REPARTITION|m|4;3;2;1"
            })
    void onlyTheExactResultsPass(JobKind kind, String key, String values) {
        JobModel model = new JobModel(new JobSpec("job", kind, 10_000));
        model.setOwner("c", "o");
        for (long timeMs : new long[] {10_001, 10_002, 25_000, 35_000}) {
            model.addEvent(0, timeMs, "c", 7, "m");
        }
        assertThatNoException().isThrownBy(() -> digestResults(key, values).requireEqual(model.getResults()));
        String rest = values.substring(values.indexOf(';') + 1);
        for (String wrong : new String[] {rest, values + ";" + rest, values + "0"}) {
            assertThatIllegalStateException()
                    .isThrownBy(() -> digestResults(key, wrong).requireEqual(model.getResults()));
        }
    }

    private static ResultDigest digestResults(String key, String values) {
        ResultDigest digest = new ResultDigest();
        for (String value : values.split(";", -1)) {
            digest.addResult(key, value);
        }
        return digest;
    }
}
