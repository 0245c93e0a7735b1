package dev.attest.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BenchCommandTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            throughput --scenarios=fast              | --scenarios has 'fast'
            throughput --systems=spark               | --systems has 'spark'
            throughput --live-ids=0                  | --live-ids is 0
            recovery --imported-ids=-1               | --imported-ids is -1
            recovery --time-limit-seconds=0          | --time-limit-seconds is 0
            recovery --faults=flood                  | --faults has 'flood'
            recovery --faults=kill-broker --brokers=1 | --brokers is 1
            stages --systems=streams                 | --systems has 'streams'
            stages --systems=attest --runs=0         | must be at least 1
            """)
    void refusesBadOptionsBeforeStartingBrokers(String arguments, String expectedMessage) {
        StringWriter errors = new StringWriter();
        int exitCode =
                BenchCommand.createCommandLine().setErr(new PrintWriter(errors)).execute(arguments.split(" "));
        assertThat(exitCode).isEqualTo(2);
        assertThat(errors.toString()).contains(expectedMessage);
    }
}
