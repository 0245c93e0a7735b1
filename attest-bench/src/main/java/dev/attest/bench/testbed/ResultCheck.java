package dev.attest.bench.testbed;

import dev.attest.bench.system.Job;
import dev.attest.harness.check.CheckReport;
import dev.attest.harness.check.CheckSettings;
import dev.attest.harness.check.Checker;
import dev.attest.harness.check.WaitRecorder;
import dev.attest.harness.load.OpeningTotal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Checks every result of one job against the model. Checked results are deleted to save space, and a file records how
 * far the check got, so that a later run continues there.
 */
public final class ResultCheck implements AutoCloseable {
    private static final Duration MIN_IDLE_TIMEOUT = Duration.ofMinutes(10);
    /** Twice what Kafka Streams takes to restore an ID on one core, during which it gives no result. */
    private static final Duration IDLE_TIMEOUT_PER_ID = Duration.ofNanos(20_000);

    private static final int MAX_READER_COUNT = 6;

    private final Topic output;
    private final Path offsetsFile;
    private final Checker checker;
    private final Duration idleTimeout;

    ResultCheck(
            Job job,
            Topic output,
            Path offsetsFile,
            long idCount,
            BiPredicate<String, String> isImported,
            Function<String, @Nullable OpeningTotal> openingTotals)
            throws IOException {
        this.output = output;
        this.offsetsFile = offsetsFile;
        idleTimeout = MIN_IDLE_TIMEOUT.plus(IDLE_TIMEOUT_PER_ID.multipliedBy(idCount));
        Map<Integer, Long> firstOffsets = new HashMap<>();
        if (Files.exists(offsetsFile)) {
            Files.readAllLines(offsetsFile)
                    .forEach(line -> firstOffsets.put(firstOffsets.size(), Long.parseLong(line)));
        }
        checker = Checker.start(new CheckSettings(job.bootstrapServers(), job.inputTopic(), output.name())
                .setWindow(Job.WINDOW)
                .setPreloadedIds(isImported)
                .setOpeningTotals(openingTotals)
                // Each reader has two threads, and its fetches take CPU time from the brokers.
                .setReaderCount(Math.min(MAX_READER_COUNT, (Runtime.getRuntime().availableProcessors() + 1) / 2))
                .setFirstOffsets(firstOffsets));
    }

    /** Waits for the result of every input that is in the log now, and throws if any result is wrong. */
    public CheckReport checkAllInputs() {
        return requireValid(checker.checkAllInputs(idleTimeout));
    }

    /** Starts recording each input's wait, from when a reader sees the input until a reader sees its result. */
    public WaitRecorder startRecordingWaits() {
        return checker.startRecordingWaits(WaitRecorder.Origin.INPUT_VISIBLE);
    }

    /** Checks the results that are committed now, throws if any is wrong, and deletes them. */
    public CheckReport checkAndDeleteResults() {
        Map<TopicPartition, Long> ends = output.listEndOffsets();
        CheckReport report = requireValid(checker.checkVisibleResults(idleTimeout));
        writeOffsets(offsetsFile, checker.getCheckedOffsets().values());
        output.deleteRecordsBefore(ends);
        System.err.println(output.name() + ": " + report);
        return report;
    }

    /** Records the input offset of each partition, in order, from which a later check continues. */
    static void writeOffsets(Path offsetsFile, Collection<Long> offsets) {
        try {
            Files.write(offsetsFile, offsets.stream().map(String::valueOf).toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Deletes the records of {@code input} whose results are checked. No later check can build its model then. */
    public void deleteCheckedInput(Topic input) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        checker.getCheckedOffsets()
                .forEach((index, offset) -> offsets.put(new TopicPartition(input.name(), index), offset));
        input.deleteRecordsBefore(offsets);
    }

    @Override
    public void close() {
        checker.close();
    }

    private CheckReport requireValid(CheckReport report) {
        if (!report.isValid()) {
            throw new IllegalStateException(output.name() + ": " + report);
        }
        return report;
    }
}
