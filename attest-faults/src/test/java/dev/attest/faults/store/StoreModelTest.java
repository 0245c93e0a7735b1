package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CommitChain;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import dev.attest.store.Evidence;
import dev.attest.store.FeatureLevel;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskReport;
import dev.attest.store.commit.MetadataCommits;
import dev.attest.store.engine.KeyValueReplay;
import dev.attest.store.engine.TaskInspector;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the task store with plain maps across restarts, power losses, rebuilds, exports and the change of the format version. */
class StoreModelTest {
    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("attest.store.seeds", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void storeMatchesTheModel(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int keyCount = 4 << random.nextInt(8);
        StoreOptions options = StoreOptions.forTests()
                .withMemoryBudgetBytes(1L << random.nextInt(6, 21))
                .withMemtableBytes(1L << random.nextInt(8, 17));
        ModelLog log = new ModelLog();
        // The task moves between two disks, so that each one also replays as a standby does.
        List<SimulatedDisk> disks = List.of(new SimulatedDisk(seed), new SimulatedDisk(~seed));
        for (int round = 0; round < 10; round++) {
            SimulatedDisk disk = disks.get(random.nextInt(2));
            try (StoreProcess process = new StoreProcess(disk.mount(), options, random.nextLong())) {
                process.store.setFeatureLevel(round < seed % 8 ? FeatureLevel.LEVEL_1 : FeatureLevel.LATEST);
                process.assertEvidenceIsTrue(log);
                if (random.nextInt(4) == 0) {
                    process.store.wipe();
                }
                for (int count = random.nextInt(1, 3); count > 0; count--) {
                    new RandomWorkload(process, log, random.nextLong(), keyCount).runCommits(random.nextInt(30));
                }
                log.getLastState().assertMatches(process.store.readCommitted());
                appendOperatorCommits(
                        process, log, random.nextInt(8), round + 1 < seed % 8 ? FormatVersion.V1 : FormatVersion.V2);
            }
            if (random.nextBoolean()) {
                disk.losePower();
            }
            TaskReport report = new TaskInspector(disk.mount(), StoreProcess.APPLICATION_DIRECTORY)
                    .verifyTaskContent(StoreProcess.IDENTITY);
            assertThat(report.evidence().kind())
                    .as(report.evidence().detail())
                    .isIn(Evidence.Kind.INTACT, Evidence.Kind.ABSENT);
            assertKeyValueReplayMatches(log);
        }
    }

    private static void appendOperatorCommits(StoreProcess process, ModelLog log, int choice, FormatVersion version) {
        CommitHeader last = log.getLastHeader();
        if (last != null) {
            CommitChain chain = new CommitChain(last, log.getEndOffset(), new UUID(5, 5), 9, version);
            InputProgress progress =
                    new InputProgress(new TreeMap<>(), last.progress().streamTimeMs());
            if (choice == 0) {
                process.store.exportState(chain, progress, 200, record -> log.append(record, log.getLastState()));
                assertThat(log.getLastHeader().rebuildStart().sequence()).isEqualTo(last.sequence() + 1);
            } else if (choice == 1) {
                log.append(MetadataCommits.createProgressCommit(chain, progress), log.getLastState());
            }
        }
    }

    private static void assertKeyValueReplayMatches(ModelLog log) {
        List<CommittedRecord> records = log.readFrom(log.getRebuildOffset());
        if (!records.isEmpty()) {
            KeyValueReplay replay = new KeyValueReplay();
            log.readFrom(KeyValueReplay.findStartOffset(
                            records.get(records.size() - 1).record()))
                    .forEach(replay::apply);
            ModelState.KEY_VALUE_NAMES.forEach(
                    name -> log.getLastState().assertScanMatches(replay, name, "", null, Integer.MAX_VALUE));
        }
    }

    @Test
    void exportStartsANewChain() {
        ModelLog oldLog = new ModelLog();
        ModelLog newLog = new ModelLog();
        try (StoreProcess source = new StoreProcess(new SimulatedDisk(1), 1);
                StoreProcess target = new StoreProcess(new SimulatedDisk(2), 2)) {
            new RandomWorkload(source, oldLog, 1, 100).runCommits(60);
            source.store.exportState(
                    new CommitChain(null, 0, new UUID(5, 5), 9),
                    oldLog.getLastHeader().progress(),
                    200,
                    record -> newLog.append(record, oldLog.getLastState()));
            assertThat(newLog.getHeader(1).parentHash()).isEqualTo(CommitHash.NONE);
            new RandomWorkload(target, newLog, 2, 100).runCommits(60);
            newLog.getLastState().assertMatches(target.store.readCommitted());
        }
    }
}
