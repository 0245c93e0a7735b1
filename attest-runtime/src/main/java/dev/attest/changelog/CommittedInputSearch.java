package dev.attest.changelog;

import dev.attest.control.InputSearch;
import dev.attest.log.InputNames;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the topics that have a position, or another property, in some task's last commit. */
public final class CommittedInputSearch implements InputSearch {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommittedInputSearch.class);

    /** An open transaction or a missing leader can hide the end of a partition. Any other commit does as well. */
    private static final long PARTITION_TIMEOUT_MS = 2_000;

    private final Log log;
    private final String changelogTopic;
    private final int partitionCount;
    private final Scheduling scheduling;
    private final Function<InputProgress, List<String>> selectTopics;
    private final LogReader reader;
    private final SortedSet<String> inputs = new TreeSet<>();
    private @Nullable RebuildStartSearch search;
    private int partition;
    private long deadlineMs;

    public CommittedInputSearch(Log log, String changelogTopic, int partitionCount, Scheduling scheduling) {
        this(
                log,
                changelogTopic,
                partitionCount,
                scheduling,
                progress -> progress.positions().keySet().stream()
                        .map(InputNames::getTopic)
                        .toList());
    }

    public CommittedInputSearch(
            Log log,
            String changelogTopic,
            int partitionCount,
            Scheduling scheduling,
            Function<InputProgress, List<String>> selectTopics) {
        this.selectTopics = selectTopics;
        this.log = log;
        this.changelogTopic = changelogTopic;
        this.partitionCount = partitionCount;
        this.scheduling = scheduling;
        reader = log.openReader(LogReader.Purpose.CONTROL);
    }

    @Override
    public @Nullable Set<String> poll(Predicate<Set<String>> isSufficient) {
        while (partition < partitionCount && !isSufficient.test(inputs)) {
            if (!pollPartition() && !isSufficient.test(inputs)) {
                return null;
            }
            closeSearch();
            partition++;
        }
        return inputs;
    }

    private boolean pollPartition() {
        if (search == null) {
            search = new RebuildStartSearch(
                    new Changelog(new TopicPartition(changelogTopic, partition), log, reader, scheduling), 0);
            deadlineMs = scheduling.getNowMs() + PARTITION_TIMEOUT_MS;
        }
        boolean isDone = true;
        try {
            isDone = search.pollLastCommit() || scheduling.hasReached(deadlineMs);
        } catch (LogException | LogDamageException e) {
            // The task's own verification reports it.
            LOGGER.debug("Skipping partition {} of {}", partition, changelogTopic, e);
        }
        CommitHeader last = search.getLastCommit();
        if (last != null) {
            inputs.addAll(selectTopics.apply(last.progress()));
        }
        return isDone;
    }

    private void closeSearch() {
        if (search != null) {
            search.close();
            search = null;
        }
    }

    @Override
    public void close() {
        closeSearch();
        reader.close();
    }
}
