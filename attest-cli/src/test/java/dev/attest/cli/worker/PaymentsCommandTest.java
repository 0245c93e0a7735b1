package dev.attest.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

class PaymentsCommandTest {
    static Stream<String> listOptionNames() {
        return createCommandLine(new PaymentsCommand()).getCommandSpec().options().stream()
                .map(OptionSpec::longestName);
    }

    @ParameterizedTest
    @MethodSource("listOptionNames")
    void parsesEveryOptionAsPicocliDoes(String name) {
        String value = Map.of(
                        "--window",
                        "3d",
                        "--earlier-ids",
                        "NONE",
                        "--partitioner",
                        "crc32",
                        "--await-cutover",
                        "true",
                        "--old-system-stopped",
                        "true")
                .getOrDefault(name, "3");
        PaymentsCommand expected = new PaymentsCommand();
        createCommandLine(expected).parseArgs(name, value);

        for (List<String> arguments : List.of(List.of(name, value), List.of(name + "=" + value))) {
            assertThat(PaymentsCommand.parsePlainArguments(arguments))
                    .usingRecursiveComparison()
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--help",
                "--zone",
                "--zone --name=a",
                "--zone=a --zone=b",
                "--threads=a",
                "--window=7",
                "--zones=a",
                "a b"
            })
    void leavesOtherArgumentsToPicocli(String arguments) {
        assertThat(PaymentsCommand.parsePlainArguments(List.of(arguments.split(" ", -1))))
                .isNull();
    }

    private static CommandLine createCommandLine(PaymentsCommand command) {
        return new CommandLine(command).registerConverter(Duration.class, text -> Duration.parse("P" + text));
    }
}
