package dev.attest.cli.importer;

import dev.attest.config.AttestConfig;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.payments.ImportLedger;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.engine.KeyValueReplay;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads from the changelog what the tasks have made of a session's records. */
record TaskReports(ImportSession session, ChangelogSource changelog, String applicationId) {
    private static final int READER_COUNT = 32;

    static ChangelogSource openChangelog(AttestConfig config) {
        String applicationId = config.getApplicationId();
        return new ChangelogSource(KafkaLog.connect(config, applicationId), applicationId, BlockingScheduling::new);
    }

    static InputProgress readLastProgress(ChangelogSource changelog, int partition) {
        CommittedRecord last = changelog.findLastCommit(partition);
        return last == null ? InputProgress.INITIAL : last.record().getHeader().progress();
    }

    /** Waits for no task. */
    List<InputProgress> readLastProgress() throws IOException, InterruptedException {
        return readTasks(partition -> readLastProgress(changelog, partition));
    }

    ApplicationMetadata readMetadata() {
        return ApplicationMetadata.readControlTopic(changelog, applicationId);
    }

    /** Returns each task's progress at a commit that covers the session's records. Call it after the tasks have applied them. */
    List<InputProgress> readProgress() throws IOException, InterruptedException {
        return readTasks(partition -> {
            AtomicReference<InputProgress> progress = new AtomicReference<>(InputProgress.INITIAL);
            new BlockingScheduling().waitUntil("the last commit of task " + partition, () -> {
                InputProgress current = readLastProgress(changelog, partition);
                progress.set(current);
                return session.isAppliedBy(partition, current);
            });
            return Objects.requireNonNull(progress.get());
        });
    }

    /** Returns each task's current ledger. That of a task on a worker of 0.2.0 can be empty. */
    List<ImportLedger> readLedgers() throws IOException, InterruptedException {
        // The end of the log can be inside a commit record, so a read starts at a complete one.
        List<Long> startOffsets = readTasks(partition -> {
            CommittedRecord last = changelog.findLastCommit(partition);
            return last == null ? changelog.getOffsets(partition).start() : last.offset();
        });
        session.requestLedgers();
        var unused = readProgress();
        return readTasks(partition -> {
            AtomicReference<byte @Nullable []> value = new AtomicReference<>();
            changelog.readCommits(
                    partition,
                    startOffsets.get(partition),
                    0,
                    commit -> Optional.ofNullable(KeyValueReplay.findWrittenValue(
                                    commit, ImportLedger.STORE_NAME, ImportLedger.getStoreKey()))
                            .ifPresent(value::set));
            return ImportLedger.decodeValue(value.get());
        });
    }

    /** Returns the properties of all ledgers. */
    SortedMap<String, String> readProperties() throws IOException, InterruptedException {
        SortedMap<String, String> properties = new TreeMap<>();
        readLedgers().forEach(ledger -> properties.putAll(ledger.properties()));
        return properties;
    }

    /**
     * Throws if a task has refused a batch at or after its element of {@code startOffsets}.
     *
     * @return whether every task has reported
     */
    boolean requireAppliedRows(long[] startOffsets) throws IOException, InterruptedException {
        List<ImportLedger> ledgers = readLedgers();
        List<String> refusals = IntStream.range(0, ledgers.size())
                .filter(partition -> ledgers.get(partition).refusedOffset() >= startOffsets[partition])
                .mapToObj(partition ->
                        "In task " + partition + ", " + ledgers.get(partition).refusal())
                .toList();
        if (!refusals.isEmpty()) {
            throw new IllegalStateException(refusals.size()
                    + " task(s) did not apply every row; the workers' logs name each. " + refusals.get(0));
        }
        return IntStream.range(0, ledgers.size())
                .allMatch(partition -> ledgers.get(partition).markerOffset() >= startOffsets[partition]);
    }

    private <T> List<T> readTasks(IntFunction<T> reader) throws IOException, InterruptedException {
        Map<Integer, T> values = new ConcurrentSkipListMap<>();
        Jobs.runJobs(
                IntStream.range(0, session.getPartitionCount())
                        .<Jobs.Job>mapToObj(partition -> () -> values.put(partition, reader.apply(partition)))
                        .toList(),
                READER_COUNT);
        return List.copyOf(values.values());
    }
}
