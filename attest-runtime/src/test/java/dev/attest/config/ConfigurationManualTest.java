package dev.attest.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.types.Password;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigurationManualTest {
    private static final Path MANUAL = Path.of("../docs/configuration.md");

    @Test
    void tableOfKeysMatchesTheDefinition() throws IOException {
        String expectedRows = AttestConfig.DEFINITION.configKeys().values().stream()
                .map(key -> "| `%s` | %s | %s |\n".formatted(key.name, formatDefault(key), key.documentation))
                .collect(Collectors.joining());
        assertThat(Files.readString(MANUAL).replace("\r", "")).contains("| --- | --- | --- |\n" + expectedRows + "\n");
    }

    @Test
    void everyReservedAndTopicKeyIsListed() throws IOException {
        Stream<String> reserved =
                Arrays.stream(KafkaScope.values()).flatMap(scope -> scope.getReservedKeys().keySet().stream());
        assertThat(Files.readString(MANUAL))
                .contains(Stream.concat(reserved, KafkaScope.TOPIC.getDefinition().names().stream())
                        .map(key -> "`" + key)
                        .toList());
    }

    @Test
    void examplesAreValid(@TempDir Path directory) throws IOException {
        Path secrets = Files.writeString(directory.resolve("secrets.properties"), "password=from-the-file");
        List<String> examples = Pattern.compile("(?s)```properties(.*?)```")
                .matcher(Files.readString(MANUAL))
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(examples).hasSize(2);
        String combined = String.join("", examples).replace("/etc/attest/secrets.properties", secrets.toString());
        AttestConfig config = AttestConfig.load(Files.writeString(directory.resolve("worker.properties"), combined));
        assertThat(((Password) config.getOverrides(KafkaScope.ADMIN).get("sasl.jaas.config")).value())
                .contains("from-the-file");
        assertThat(config.toString()).doesNotContain("from-the-file");
    }

    private static String formatDefault(ConfigDef.ConfigKey key) {
        return !key.hasDefault() ? "required" : key.defaultValue.equals("") ? "empty" : "`" + key.defaultValue + "`";
    }
}
