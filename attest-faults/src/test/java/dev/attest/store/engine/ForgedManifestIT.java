package dev.attest.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.PreviousRelease;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.store.StoreDefinition;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.set.WindowedSetFactory;
import dev.attest.store.table.TableSummary;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForgedManifestIT {
    /** The count and the digest of no entries. */
    private static final String NOTHING_RETIRED = "\0".repeat(1 + Long.BYTES);

    @ParameterizedTest
    @ValueSource(ints = {2_000, 30_000})
    void copyOfVersion1ThatCallsLiveIdsExpiredProcessesNoRecord(int eventCount, @TempDir Path directory)
            throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "forged", 1, Duration.ofDays(7), Workload.DEFAULT)) {
            Path launcher = directory.resolve("attest");
            Files.createSymbolicLink(launcher, PreviousRelease.VERSION_0_1_0.buildLauncher());
            ChildProcess worker = job.startWorker(launcher);
            job.sendEvents(eventCount);
            job.checkResults();
            worker.stop();

            Path file = job.getTaskDirectory(0, 0).resolve(Manifest.FILE_NAME);
            Manifest manifest = Manifest.decode(Files.readAllBytes(file));
            List<Manifest.TableEntry> tables = manifest.tables().stream()
                    .map(ForgedManifestIT::retireAllIds)
                    .toList();
            Files.write(file, new Manifest(manifest.identity(), manifest.range(), tables).encode());

            job.resendAllEvents();
            Files.delete(launcher);
            Files.createSymbolicLink(launcher, Installation.getLauncher());
            worker.start();
            job.checkResults();
            assertThat(worker.readLog()).contains("compared with the changelog, windowed set");
        }
    }

    private static Manifest.TableEntry retireAllIds(Manifest.TableEntry table) {
        if (table.definition().kind() != StoreDefinition.Kind.WINDOWED_SET) {
            return table;
        }
        byte[] original = table.section();
        TableSummary inserted = WindowedSetFactory.readSummary(new ByteReader(original));
        ByteWriter section = new ByteWriter(256);
        section.writeBytes(original, 0, new String(original, StandardCharsets.ISO_8859_1).lastIndexOf(NOTHING_RETIRED));
        section.writeVarLong(inserted.entryCount());
        section.writeLong(inserted.digest());
        return new Manifest.TableEntry(table.definition(), List.of(), section.toByteArray());
    }
}
