package dev.attest.cli.state;

import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.TaskIdentity;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the commits of an application's changelog with blocking calls. It writes no barrier and takes no claim. */
public final class ChangelogSource implements AutoCloseable {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
    private static final long POLL_INTERVAL_MS = 50;
    private static final int SPAN_FACTOR = 8;

    private final Log log;
    private final LogReader reader;
    private final String topicName;
    private final String clusterId;
    private final LogDescription.Topic topic;

    public ChangelogSource(AttestConfig config) {
        topicName = Topics.createInternal(config.getApplicationId()).getChangelog();
        log = KafkaLog.connect(config, config.getApplicationId());
        LogDescription description = log.describeTopics(List.of(topicName)).join();
        clusterId = description.clusterId();
        topic = Optional.ofNullable(description.topics().get(topicName))
                .orElseThrow(() -> new ConfigurationException(
                        "topic " + topicName + " does not exist: check --bootstrap-server and --application-id"));
        reader = log.openReader(LogReader.Purpose.CHANGELOG);
    }

    public Log getLog() {
        return log;
    }

    public int getPartitionCount() {
        return topic.getPartitionCount();
    }

    public TaskIdentity getIdentity(int partition) {
        return new TaskIdentity(clusterId, topic.id(), partition);
    }

    public Changelog openChangelog(int partition) {
        return new Changelog(new TopicPartition(topicName, partition), log, reader, new BlockingScheduling());
    }

    public static OffsetRange getOffsets(Changelog changelog) {
        return changelog.log().getOffsets(changelog.partition()).join();
    }

    /**
     * Returns the last commit below the last stable offset, or null. Unlike a worker's {@code RebuildStartSearch}, it
     * does not wait for an open transaction, which a tool does not fence.
     */
    public static @Nullable CommittedRecord findLastCommit(Changelog changelog) {
        OffsetRange range = getOffsets(changelog);
        AtomicReference<@Nullable CommittedRecord> last = new AtomicReference<>();
        long startOffset = range.end();
        for (long span = SPAN_FACTOR; last.get() == null && startOffset > range.start(); span *= SPAN_FACTOR) {
            startOffset = Math.max(range.start(), range.end() - span);
            readCommits(changelog, startOffset, startOffset, last::set);
        }
        return last.get();
    }

    /** Reads the commits after {@code anchor}, or throws {@code LogDamageException} unless they extend it. */
    public static void readDescendants(Changelog changelog, CommitPoint anchor, Consumer<CommittedRecord> action) {
        ChainCheck chain = new ChainCheck(changelog.partition(), anchor);
        if (anchor.offset() < getOffsets(changelog).end()) {
            readCommits(changelog, anchor.offset(), anchor.offset() + 1, commit -> {
                if (chain.accept(commit)) {
                    action.accept(commit);
                }
            });
        }
        chain.checkAnchored();
    }

    /** Reads from {@code startOffset} up to a recent last stable offset, and at least up to {@code minimumEnd}. */
    static void readCommits(Changelog changelog, long startOffset, long minimumEnd, Consumer<CommittedRecord> action) {
        try (CommitReader commits = new CommitReader(changelog, startOffset)) {
            long endOffset = Long.MAX_VALUE;
            long deadlineNanos = System.nanoTime() + IDLE_TIMEOUT.toNanos();
            while (true) {
                CommittedRecord commit = commits.poll();
                if (commit != null) {
                    action.accept(commit);
                    deadlineNanos = System.nanoTime() + IDLE_TIMEOUT.toNanos();
                }
                if (endOffset == Long.MAX_VALUE && commits.getLag() >= 0) {
                    endOffset = Math.max(minimumEnd, commits.getPosition() + commits.getLag());
                }
                if (commits.getPosition() >= endOffset) {
                    return;
                }
                if (System.nanoTime() > deadlineNanos) {
                    throw new LogException(
                            changelog.partition() + " did not advance past offset " + commits.getPosition() + " for "
                                    + IDLE_TIMEOUT,
                            null);
                }
                if (commit == null) {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS));
                }
            }
        }
    }

    @Override
    public void close() {
        log.close();
    }
}
