package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.migration.ImportSession;
import dev.attest.migration.Importer;
import dev.attest.payments.Payments;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import into a running application is killed. While it is open, each fetch of payments appends a barrier. */
class AbandonedImportTest {
    private static final TopicPartition INPUT = new TopicPartition("input", 0);

    @TempDir
    Path directory;

    private MigrationFixture fixture;
    private MigrationFixture.Job job;
    private int paymentCount;

    @BeforeEach
    void startApplication() {
        fixture = new MigrationFixture(1, directory);
        job = fixture.new Job("job", INPUT.topic(), "output", 1, false);
        assertThat(appendsBarriers()).isFalse();
    }

    private boolean appendsBarriers() {
        LongSupplier endOffset = () -> fixture.listPartitions(Payments.IMPORTS.resolveName("job"))
                .get(0)
                .getOffsets()
                .end();
        fixture.scheduler.runFor(2_000);
        long previousOffset = endOffset.getAsLong();
        fixture.cluster.append(
                MigrationFixture.createPayment(INPUT, "m", "p" + paymentCount++, 1, fixture.scheduler.getEpochMs()));
        assertThat(fixture.readResults("output", paymentCount)).hasSize(paymentCount);
        return endOffset.getAsLong() > previousOffset;
    }

    private List<Path> writeIds(String name, String id) {
        return List.of(fixture.writeFile(
                name, "merchant_id,payment_id,timestamp_ms", Stream.of("m," + id + ",1700000000000")));
    }

    /** Returns whether the command has ended before its write number {@code writeIndex}. */
    private boolean tryCommand(MigrationFixture.Command command, int writeIndex) {
        AtomicInteger writeCount = new AtomicInteger();
        return fixture.tryCommand(command, isWrite -> isWrite && writeCount.getAndIncrement() == writeIndex);
    }

    private boolean tryImport(List<Path> files, int writeIndex) {
        return tryCommand(
                cluster -> Importer.importFiles(cluster, job.createImport(files), MigrationFixture.OUTPUT), writeIndex);
    }

    private String abandonFiles(List<Path> files) {
        StringWriter output = new StringWriter();
        fixture.runCommand(cluster -> Importer.abandonFiles(cluster, job.createImport(files), new PrintWriter(output)));
        return output.toString();
    }

    @Test
    void abandonClosesAnImportThatWasKilledAtAnyWrite() {
        int openCount = 0;
        for (int writeIndex = 0; !tryImport(writeIds("ids.csv", "id" + writeIndex), writeIndex); writeIndex++) {
            boolean isOpen = appendsBarriers();
            openCount += isOpen ? 1 : 0;

            assertThat(abandonFiles(writeIds("ids.csv", "corrected"))).contains("closed " + (isOpen ? 1 : 0));
            assertThat(appendsBarriers()).as("killed at write %d", writeIndex).isFalse();
        }
        assertThat(openCount).isGreaterThan(1);
    }

    /** That import can still be running on another machine. */
    @Test
    void importOfAnotherFileStaysOpenAndIsNamed() {
        List<Path> other = writeIds("other.csv", "id");
        assertThat(tryImport(other, 2)).isFalse();

        assertThat(abandonFiles(writeIds("ids.csv", "id"))).contains("other.csv is open", "closed 0");
        assertThat(appendsBarriers()).isTrue();
    }

    /** Generated imports, and those of earlier releases, name no files. */
    @Test
    void abandonClosesAnImportWithoutFiles() {
        MigrationFixture.Command command = cluster -> {
            try (ImportSession session =
                    ImportSession.openSession(cluster, "job", ImportSession.DEFAULT_TIMEOUT, MigrationFixture.OUTPUT)) {
                session.runImport(7, () -> {});
            }
        };
        assertThat(tryCommand(command, 1)).isFalse();
        assertThat(appendsBarriers()).isTrue();

        assertThat(abandonFiles(List.of(Path.of("any.csv")))).contains("closed 1");
        assertThat(appendsBarriers()).isFalse();
    }
}
