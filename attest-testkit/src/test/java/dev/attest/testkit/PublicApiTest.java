package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import java.io.IOException;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every released signature must remain. For a release, copy {@code target/public-api.txt} over the baseline. */
class PublicApiTest {
    private static final Path BASELINE = Path.of("../attest-api/public-api.txt");

    /** The types that users see outside attest-api. */
    private static final List<Class<?>> ENTRY_POINTS = List.of(
            Attest.class,
            RunningWorker.class,
            AttestConfig.class,
            ConfigurationException.class,
            TestDriver.class,
            TaskHaltedException.class);

    @Test
    void releasedSignaturesRemain() throws IOException {
        Stream<Class<?>> apiTypes = new ClassFileImporter()
                .importPackages("dev.attest.api").stream().map(JavaClass::reflect);
        List<String> signatures = Stream.concat(apiTypes, ENTRY_POINTS.stream())
                .filter(type -> Modifier.isPublic(type.getModifiers()))
                .flatMap(PublicApiTest::streamSignatures)
                .filter(signature ->
                        signature.startsWith("public ") && !signature.matches(".*dev\\.attest\\.(runtime|store)\\..*"))
                .map(signature -> signature.replaceAll("^public |java\\.lang\\.", ""))
                .sorted()
                .toList();
        Files.write(Path.of("target/public-api.txt"), signatures);

        assertThat(Files.readAllLines(BASELINE))
                .isNotEmpty()
                .filteredOn(signature -> !signatures.contains(signature))
                .as("signatures of %s that were removed or changed", BASELINE)
                .isEmpty();
    }

    private static Stream<String> streamSignatures(Class<?> type) {
        return Stream.of(
                        Stream.of(type.toGenericString()),
                        Stream.concat(
                                        Stream.ofNullable(type.getGenericSuperclass()),
                                        Stream.of(type.getGenericInterfaces()))
                                .filter(parent -> !parent.equals(Object.class))
                                .map(parent -> type.toGenericString() + " extends " + parent.getTypeName()),
                        Stream.of(type.getConstructors()).map(Executable::toGenericString),
                        Stream.of(type.getDeclaredMethods()).map(Executable::toGenericString),
                        Stream.of(type.getDeclaredFields()).map(Field::toGenericString))
                .flatMap(Function.identity());
    }
}
