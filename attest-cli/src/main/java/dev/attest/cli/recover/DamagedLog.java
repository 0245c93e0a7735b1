package dev.attest.cli.recover;

import dev.attest.changelog.LogDamageException;
import dev.attest.cli.state.ChangelogSource;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.Identities;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An application's log as the recovery actions see it. Every change goes through {@link #applyChange}. */
final class DamagedLog implements AutoCloseable {
    private final AttestConfig config;
    private final boolean isDryRun;
    private final BlockingScheduling scheduling = new BlockingScheduling();
    private final ChangelogSource source;
    private final ControlReader control;
    private final Topics topics;
    private final LogDescription description;
    private @Nullable Log writingLog;
    private int changeCount;

    DamagedLog(AttestConfig config, boolean isDryRun) {
        this.config = config;
        this.isDryRun = isDryRun;
        source = new ChangelogSource(config);
        Topics internal = Topics.createInternal(config.getApplicationId());
        if (source.getLog().describeTopics(internal.listAll()).join().topics().size()
                < internal.listAll().size()) {
            throw new ConfigurationException(
                    "one of " + internal.listAll() + " does not exist. Start a worker, which creates it and halts");
        }
        control = new ControlReader(source.getLog(), internal.getControl(), scheduling);
        waitUntil("the end of the control topic", control::isCaughtUp);
        // The identity does not tell inputs from outputs, and a fence must cover every topic that a session wrote.
        List<String> others = control.getIdentities().stream()
                .flatMap(identity -> identity.topics().keySet().stream())
                .filter(name -> !internal.listAll().contains(name))
                .distinct()
                .toList();
        topics = new Topics(config.getApplicationId(), List.of(), others, List.of());
        description = source.getLog().describeTopics(topics.listAll()).join();
    }

    AttestConfig getConfig() {
        return config;
    }

    Topics getTopics() {
        return topics;
    }

    LogDescription getDescription() {
        return description;
    }

    ChangelogSource getSource() {
        return source;
    }

    ControlView getControl() {
        return control;
    }

    Scheduling getScheduling() {
        return scheduling;
    }

    /** Returns the identity of the topics as they are now, without stores. */
    Identity getActualIdentity() {
        return Identities.createIdentity(topics, description, List.of());
    }

    /** Returns a log that can fence and commit. */
    Log getWritingLog() {
        if (writingLog == null) {
            writingLog = KafkaLog.connectForWriting(config, topics);
        }
        return writingLog;
    }

    ControlWriter getControlWriter() {
        return new ControlWriter(getWritingLog(), topics.getControl());
    }

    /** Follows the control topic until {@code condition} holds. */
    void waitUntil(String description, BooleanSupplier condition) {
        scheduling.waitUntil(description, () -> {
            control.poll(partition -> {});
            return condition.getAsBoolean();
        });
    }

    /** Returns {@code requested}, which must all be halted, or every halted task if it is empty. */
    List<Integer> selectHalted(List<Integer> requested) {
        List<Integer> halted = IntStream.range(0, source.getPartitionCount())
                .filter(partition -> control.getTask(partition).halt() != null)
                .boxed()
                .toList();
        requested.stream()
                .filter(partition -> !halted.contains(partition))
                .findFirst()
                .ifPresent(partition -> {
                    throw new IllegalArgumentException("task " + partition + " has no published halt");
                });
        return requested.isEmpty() ? halted : requested;
    }

    /** Returns the last commit of a task, or null if it has none or the end of its changelog is unreadable. */
    @Nullable
    CommitHeader findLastCommit(int partition) {
        try {
            CommittedRecord last = ChangelogSource.findLastCommit(source.openChangelog(partition));
            return last == null ? null : last.record().getHeader();
        } catch (LogDamageException e) {
            return null;
        }
    }

    /** Prints {@code description}, an imperative phrase, and runs {@code change} unless this is a dry run. */
    void applyChange(String description, Runnable change) {
        changeCount++;
        if (!isDryRun) {
            change.run();
        }
        System.out.println((isDryRun ? "Would " : "Done: ") + description);
    }

    void printSummary() {
        System.out.println(
                changeCount == 0
                        ? "Nothing to do."
                        : changeCount + (isDryRun ? " change(s) planned; none made." : " change(s) made."));
    }

    static String formatPositions(InputProgress progress) {
        return progress.positions().entrySet().stream()
                .map(entry -> entry.getKey() + " at " + entry.getValue().offset())
                .collect(Collectors.joining(", ", "[", "]"));
    }

    @Override
    public void close() {
        control.close();
        source.close();
        if (writingLog != null) {
            writingLog.close();
        }
    }
}
