package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.sun.management.ThreadMXBean;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.Evidence;
import dev.attest.store.FormatVersion;
import dev.attest.store.StateReader;
import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.MissingSchemaException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.Bytes;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Mutates stored bytes and repairs their checksum, so that the mutation reaches the parser. The only allowed failures
 * are those that name bad data, and allocation stays bounded.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass
@EnumSource(FormatVersion.class)
class ParserFuzzTest {
    private static final int ITERATION_COUNT = Integer.getInteger("attest.store.fuzzIterations", 1500);
    private static final long MAX_ALLOCATED_BYTES = 64 << 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private final FormatVersion version;
    private final PopulatedDisk original;
    private int refusalCount;

    ParserFuzzTest(FormatVersion version) {
        this.version = version;
        original = PopulatedDisk.create(4, version);
        assertThat(original.log().readFrom(0))
                .allMatch(committed -> committed.record().getHeader().getVersion() == version);
    }

    static byte[] repairManifest(byte[] manifest) {
        Bytes.putLong(
                manifest, manifest.length - 8, Hashing.xxh3_64().hashBytesToLong(manifest, 0, manifest.length - 8));
        return manifest;
    }

    @Test
    void manifestParserRefusesCleanly() {
        runFuzzAttempts(() -> {
            SimulatedDisk disk = original.disk().copy(0);
            byte[] manifest = disk.readFile(PopulatedDisk.MANIFEST);
            mutateBytes(manifest, 8, manifest.length - 8);
            disk.writeFile(PopulatedDisk.MANIFEST, repairManifest(manifest));
            readEverything(disk);
        });
    }

    @Test
    void runParsersRefuseCleanly() {
        List<Path> runs = PopulatedDisk.listRuns(original.disk());
        runFuzzAttempts(() -> {
            SimulatedDisk disk = original.disk().copy(0);
            Path run = runs.get(random.nextInt(runs.size()));
            byte[] content = disk.readFile(run);
            int footerStart = content.length - 28;
            int blockIndex = random.nextInt(footerStart) / BlockFile.BLOCK_BYTES;
            int start = blockIndex * BlockFile.BLOCK_BYTES;
            int end = Math.min(start + BlockFile.BLOCK_BYTES, footerStart) - 4;
            // Indexes are at the end of a file.
            mutateBytes(content, random.nextBoolean() ? start : Math.max(start, end - 64), end);
            byte[] prefix = new byte[16];
            Bytes.putLong(prefix, 0, Bytes.getLong(content, footerStart + 8));
            Bytes.putLong(prefix, 8, blockIndex);
            CRC32C checksum = new CRC32C();
            checksum.update(prefix);
            checksum.update(content, start, end - start);
            Bytes.putInt(content, end, (int) checksum.getValue());
            disk.writeFile(run, content);
            readEverything(disk);
        });
    }

    @Test
    void commitRecordParserRefusesCleanly() {
        List<CommittedRecord> records = original.log().readFrom(0);
        runFuzzAttempts(() -> {
            CommitRecord record = records.get(random.nextInt(records.size())).record();
            byte[] part = record.encodeParts(1 << 20).get(0);
            int hashStart = part.length - (version == FormatVersion.V1 ? 16 : 4);
            mutateBytes(part, 0, random.nextBoolean() ? hashStart : Math.min(hashStart, 200));
            HashValue128 hash = Hashing.xxh3_128(version.getNumber()).hashBytesTo128Bits(part, 3, hashStart - 3);
            if (version == FormatVersion.V1) {
                Bytes.putLong(part, hashStart, hash.getMostSignificantBits());
                Bytes.putLong(part, hashStart + 8, hash.getLeastSignificantBits());
            } else {
                Bytes.putInt(part, hashStart, (int) hash.getLeastSignificantBits());
            }
            CommitRecordDecoder decoder = new CommitRecordDecoder();
            decoder.useSchemaOf(record.getHeader());
            CommitRecordDecoder.Decoded decoded = decoder.addPart(0, part);
            if (decoded != null) {
                try (StoreProcess process = new StoreProcess(new SimulatedDisk(1), 1)) {
                    process.store.apply(new CommittedRecord(decoded.record(), 0));
                    process.drainBackgroundWork();
                }
            }
        });
    }

    private void runFuzzAttempts(Runnable attempt) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            try {
                attempt.run();
            } catch (CorruptionException | UnsupportedFormatException | MissingSchemaException e) {
                refusalCount++;
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                    .as("bytes allocated in iteration %d", iteration)
                    .isLessThan(MAX_ALLOCATED_BYTES);
        }
        assertThat(refusalCount).as("refused inputs").isBetween(ITERATION_COUNT / 10, ITERATION_COUNT - 1);
    }

    private void readEverything(SimulatedDisk disk) {
        Evidence audit = PopulatedDisk.verifyContent(disk);
        try (StoreProcess process = new StoreProcess(disk, 1)) {
            if (process.store.getEvidence().kind() == Evidence.Kind.INTACT) {
                StateReader reader = process.store.readCommitted();
                ModelState state = original.log().getLastState();
                for (String name : ModelState.KEY_VALUE_NAMES) {
                    reader.getKeyValueStore(name).scan(new byte[0], null, 1000);
                    state.getEntries(name).keySet().stream()
                            .limit(10)
                            .forEach(key -> reader.getKeyValueStore(name).get(ModelState.encode(key)));
                }
                process.runMaintenance(2);
                process.runMaintenance(2);
                state.timestamps.keySet().stream()
                        .filter(state::contains)
                        .forEach(member -> reader.getWindowedSet(ModelState.SET_NAME)
                                .contains(ModelState.getSetKey(member), ModelState.encode(member), state.timeSeconds));
            }
        }
        refusalCount += audit.kind() == Evidence.Kind.INTACT ? 0 : 1;
    }

    private void mutateBytes(byte[] bytes, int start, int end) {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            int index = random.nextInt(start, end);
            switch (random.nextInt(4)) {
                case 0 -> bytes[index] = (byte) random.nextInt(256);
                case 1 -> bytes[index] = 0;
                case 2 -> bytes[index] = (byte) (bytes[index] + 1);
                // A long varint.
                default -> Arrays.fill(bytes, index, Math.min(end, index + random.nextInt(1, 10)), (byte) 0xFF);
            }
        }
    }
}
