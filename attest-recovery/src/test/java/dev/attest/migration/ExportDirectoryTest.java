package dev.attest.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportDirectoryTest {
    @TempDir
    Path directory;

    @Test
    void replacesAKilledExportWithPrivateFiles() throws IOException {
        Files.createFile(
                Files.createDirectory(directory.resolve(".incomplete-export")).resolve("ids-00001.csv.gz"));
        Files.createFile(directory.resolve("ids-00002.csv.gz"));

        try (ExportDirectory export = new ExportDirectory(directory)) {
            Files.createFile(export.resolveStaged("ids-00000.csv.gz"));
            export.publishFiles(List.of());
        }

        assertThat(directory.toFile().list())
                .containsExactlyInAnyOrder("ids-00000.csv.gz", "positions.csv")
                .allSatisfy(name -> assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
                        .isEqualTo(PosixFilePermissions.fromString("rw-------")));
    }

    @ParameterizedTest
    @CsvSource({"positions.csv,true", "notes.txt,true", "ids-00000.csv.gz,false"})
    void keepsFilesThatNoKilledExportHasLeft(String name, boolean hasStagingDirectory) throws IOException {
        if (hasStagingDirectory) {
            Files.createDirectory(directory.resolve(".incomplete-export"));
        }
        Path file = Files.createFile(directory.resolve(name));

        assertThatThrownBy(() -> new ExportDirectory(directory)).hasMessageContaining("new or empty");
        assertThat(file).exists();
    }
}
