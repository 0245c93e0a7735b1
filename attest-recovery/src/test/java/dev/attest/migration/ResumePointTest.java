package dev.attest.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResumePointTest {
    @Test
    void concurrentImportsOfOneFileNeitherFailNorShareARowCount(@TempDir Path directory) throws Exception {
        Path file = Files.createFile(directory.resolve("rows.csv"));
        List<FutureTask<Void>> imports = Stream.of(1L, 2L)
                .map(rowCount -> new FutureTask<Void>(() -> {
                    ResumePoint point = new ResumePoint(directory, file, "application-" + rowCount);
                    for (int count = 0; count < 2_000; count++) {
                        point.writeRowCount(rowCount);
                        assertThat(point.readRowCount()).isIn(0L, rowCount);
                    }
                    return null;
                }))
                .toList();
        imports.forEach(task -> new Thread(task).start());

        imports.forEach(task -> assertThat(task).succeedsWithin(Duration.ofMinutes(2)));
    }
}
