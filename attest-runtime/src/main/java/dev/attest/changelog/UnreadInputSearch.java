package dev.attest.changelog;

import dev.attest.control.InputSearch;
import dev.attest.log.Cursor;
import dev.attest.log.InputNames;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.program.StageOffsets;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds those of some inputs that can have a committed record after a task's last commit. A deleted topic has none. */
public final class UnreadInputSearch implements InputSearch {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnreadInputSearch.class);
    private static final int MAX_CONCURRENT_CHECK_COUNT = 32;

    private final Log log;
    private final String changelogTopic;
    private final Scheduling scheduling;
    private final LogReader reader;
    private final Request<LogDescription> description;
    private final List<PartitionCheck> checks = new ArrayList<>();
    private final SortedSet<String> unreadTopics = new TreeSet<>();
    private @Nullable Iterator<TopicPartition> partitions;
    private @Nullable TopicPartition next;

    public UnreadInputSearch(Log log, String changelogTopic, List<String> inputs, Scheduling scheduling) {
        this.log = log;
        this.changelogTopic = changelogTopic;
        this.scheduling = scheduling;
        reader = log.openReader(LogReader.Purpose.CONTROL);
        description = new Request<>(
                "describe " + inputs,
                scheduling,
                () -> log.describeTopics(Stream.concat(inputs.stream(), Stream.of(changelogTopic))
                        .toList()));
    }

    @Override
    public @Nullable Set<String> poll(Predicate<Set<String>> isSufficient) {
        if (!description.poll()) {
            return null;
        }
        do {
            checks.removeIf(PartitionCheck::poll);
        } while (!isSufficient.test(unreadTopics) && startNextCheck());
        return checks.isEmpty() || isSufficient.test(unreadTopics) ? unreadTopics : null;
    }

    private boolean startNextCheck() {
        if (partitions == null) {
            partitions = description.getResult().topics().entrySet().stream()
                    .filter(topic -> !topic.getKey().equals(changelogTopic))
                    .flatMap(topic -> IntStream.range(0, topic.getValue().getPartitionCount())
                            .mapToObj(partition -> new TopicPartition(topic.getKey(), partition)))
                    .iterator();
        }
        TopicPartition input = next == null && partitions.hasNext() ? partitions.next() : next;
        next = input;
        // A reader has one cursor per changelog partition.
        if (input == null
                || checks.size() == MAX_CONCURRENT_CHECK_COUNT
                || checks.stream().anyMatch(check -> getTask(check.input) == getTask(input))) {
            return false;
        }
        next = null;
        checks.add(new PartitionCheck(input));
        return true;
    }

    private int getTask(TopicPartition input) {
        LogDescription.Topic changelog = description.getResult().topics().get(changelogTopic);
        return changelog == null ? input.partition() : input.partition() % changelog.getPartitionCount();
    }

    @Override
    public void close() {
        checks.forEach(PartitionCheck::close);
        reader.close();
    }

    private final class PartitionCheck {
        private final TopicPartition input;
        private final RebuildStartSearch search;
        private @Nullable Cursor cursor;
        private @Nullable Request<Long> endOffset;
        private InputPosition position = new InputPosition(LogReader.EARLIEST, -1);

        PartitionCheck(TopicPartition input) {
            this.input = input;
            search = new RebuildStartSearch(
                    new Changelog(new TopicPartition(changelogTopic, getTask(input)), log, reader, scheduling), 0);
        }

        /** Returns whether the check has ended, and is closed. */
        boolean poll() {
            try {
                if (!readToEnd()) {
                    return false;
                }
            } catch (LogException | LogDamageException e) {
                LOGGER.warn("Cannot tell whether {} has unread records: {}", input, e.getMessage());
                unreadTopics.add(input.topic());
            }
            close();
            return true;
        }

        private boolean readToEnd() {
            if (cursor == null || endOffset == null) {
                if (!search.pollLastCommit()) {
                    return false;
                }
                CommitHeader last = search.getLastCommit();
                if (last != null && StageOffsets.hasUnprocessedRecords(last.progress(), input.topic())) {
                    unreadTopics.add(input.topic());
                    return true;
                }
                position = last == null
                        ? position
                        : last.progress()
                                .positions()
                                .getOrDefault(InputNames.formatName(input, getTask(input)), position);
                cursor = reader.openCursor(input, position, scheduling::wake);
                endOffset = new Request<>("find the end of " + input, scheduling, () -> log.getHighWatermark(input));
            }
            for (Cursor.Batch batch = cursor.poll(); batch != null; batch = cursor.poll()) {
                if (batch.records().size() > 0) {
                    unreadTopics.add(input.topic());
                    return true;
                }
                position = batch.next();
            }
            return endOffset.poll() && Math.max(0, position.offset()) >= endOffset.getResult();
        }

        void close() {
            search.close();
            if (cursor != null) {
                cursor.close();
            }
        }
    }
}
