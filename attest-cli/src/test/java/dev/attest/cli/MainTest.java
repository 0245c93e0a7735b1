package dev.attest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.cli.common.ExitCodes;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** These errors are found before any connection is made. */
class MainTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            paymnts                                                                   | paymnts
            payments --state-directory=unused                                         | --bootstrap-server
            payments --bootstrap-server=unused                                        | --state-directory
            payments --window=7                                                       | --window
            payments --config=absent.properties                                       | absent.properties
            payments --bootstrap-server=unused --state-directory=unused --threads=0   | num.stream.threads
            payments --bootstrap-server=unused --state-directory=unused --output=payments | same topic
            load --bootstrap-server=unused --duplicates=2                             | between 0 and 1
            check --bootstrap-server=unused --shard=1                                 | --shards
            cluster start --directory=unused --brokers=0                              | --brokers
            export --bootstrap-server=unused --directory=s3://bucket/backup           | URL with the scheme s3
            import --dry-run gs://bucket/ids.csv                                      | URL with the scheme gs
            payments --bootstrap-server=unused --state-directory=file:///state        | URL with the scheme file
            cluster start --directory=target/unused --port=65533                      | ports 65533 to 65541
            cluster stop --directory=absent                                           | no cluster
            get caf\uFFFD                                                             | LC_ALL
            reset --bootstrap-server=unused                                           | --dry-run
            """)
    void namesTheCauseOfAUsageError(String commandLine, String expectedText) {
        PrintStream originalErrors = System.err;
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        System.setErr(new PrintStream(errors, true, StandardCharsets.UTF_8));
        try {
            assertThat(Main.execute(commandLine.split(" ", -1))).isEqualTo(ExitCodes.USAGE_ERROR);
        } finally {
            System.setErr(originalErrors);
        }
        assertThat(errors.toString(StandardCharsets.UTF_8))
                .contains(expectedText)
                .doesNotContain("\tat ");
    }
}
