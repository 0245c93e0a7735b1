package dev.attest.execution;

import dev.attest.log.InputGaps;
import dev.attest.log.InputNames;
import dev.attest.log.LogDescription;
import dev.attest.log.PositionLostException;
import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Request;
import dev.attest.store.InputProgress;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a time of the brokers' clock before which a task has read every record of a table. Kafka retains each later
 * tombstone for {@code delete.retention.ms} from then. The worker's clock only selects when that time is renewed.
 */
public final class TableFreshness {
    public static final String ATTRIBUTE_PREFIX = "table:";

    /** The attribute names the table's store once another processor has put an entry there, which a reload would delete. */
    public static final String WRITER_ATTRIBUTE_PREFIX = "table-writer:";

    /** Ends the reason of a halt at a gap of a materialized table. */
    public static final String RELOAD_ADVICE = "Run 'attest recover move-input' to load the table again";

    /** Ends the reason of a halt at a call that would read a reloaded table before it is complete. */
    public static final String INCOMPLETE_ADVICE =
            "Run 'attest recover move-input --skip-results' to continue without the rows that compaction has removed";

    /** Follows that advice if the gap is younger than {@code delete.retention.ms}. */
    static final String LAG_ADVICE =
            "To avoid this, keep min.compaction.lag.ms of the topic above the longest downtime or lag";

    private static final String RETENTION_SUFFIX = "#retention";
    private static final long UNKNOWN = -1;
    private static final long MIN_RENEWAL_INTERVAL_MS = 1_000;
    private static final int RENEWALS_PER_RETENTION = 24;

    private final TopicPartition partition;
    private final ExecutionContext context;
    private final String attributeName;
    private final String valuePrefix;
    private final TopicSettings settings;
    private final boolean isMaterialized;
    private final TableLoad load;
    private final TableGaps gaps;

    /** The shortest retention under which Kafka can have removed an unread tombstone. */
    private long retentionMs;

    private long configuredRetentionMs;
    private @Nullable Request<Long> retentionChangeTime;
    private long currentAsOfMs = UNKNOWN;
    private boolean areGapsAccepted;
    private boolean hasChanged;
    private long lastRenewalMs = Long.MIN_VALUE;
    private long renewalStartMs;
    private @Nullable Request<Long> brokerTime;
    private @Nullable Request<Long> endOffset;

    /** {@code isMaterialized} says that a {@link TableReload} can repair the table. */
    TableFreshness(TopicPartition partition, ExecutionContext context, boolean isMaterialized) {
        this.isMaterialized = isMaterialized;
        this.partition = partition;
        this.context = context;
        LogDescription.Topic topic = Destination.describeTopic(context, partition.topic());
        String name = InputNames.formatName(partition, context.partition());
        attributeName = ATTRIBUTE_PREFIX + name;
        valuePrefix = formatValuePrefix(topic);
        load = new TableLoad(name, valuePrefix, context);
        gaps = new TableGaps(name, valuePrefix, context.progress(), load.isAccepted());
        settings = new TopicSettings(partition.topic(), context);
        retentionMs = topic.tombstoneRetentionMs();
        configuredRetentionMs = retentionMs;
        areGapsAccepted = TableReload.isPending(context.progress(), name);
        if (!areGapsAccepted && context.progress().positions().containsKey(name)) {
            retentionMs = getRetentionMs(context.progress(), name, topic);
            currentAsOfMs = getCurrentAsOfMs(context.progress(), name, topic);
        }
    }

    private static String formatValuePrefix(LogDescription.Topic topic) {
        return "1;" + topic.id() + ";";
    }

    private static long getRetentionMs(InputProgress progress, String name, LogDescription.Topic topic) {
        String committed = progress.attributes().get(ATTRIBUTE_PREFIX + name + RETENTION_SUFFIX);
        return Math.min(topic.tombstoneRetentionMs(), committed == null ? Long.MAX_VALUE : Long.parseLong(committed));
    }

    TableLoad getLoad() {
        return load;
    }

    TableGaps getGaps() {
        return gaps;
    }

    boolean isMaterialized() {
        return isMaterialized;
    }

    /** Without a committed time, as after an older release, stream time is the estimate of when the task last ran. */
    private static long getCurrentAsOfMs(InputProgress progress, String name, LogDescription.Topic topic) {
        String value = progress.attributes().getOrDefault(ATTRIBUTE_PREFIX + name, "");
        String prefix = formatValuePrefix(topic);
        return value.startsWith(prefix) ? Long.parseLong(value.substring(prefix.length())) : progress.streamTimeMs();
    }

    /** Returns whether {@code progress} shows that the input {@code name} is a table, in which a gap halts the task at {@code nowMs}. */
    public static boolean refusesGaps(InputProgress progress, String name, LogDescription.Topic topic, long nowMs) {
        return progress.attributes().containsKey(ATTRIBUTE_PREFIX + name)
                && !TableReload.isPending(progress, name)
                && !TableLoad.isFirstLoad(progress, name)
                && nowMs - getCurrentAsOfMs(progress, name, topic) >= getRetentionMs(progress, name, topic);
    }

    /** Returns {@code cause}, or the reason of the halt if it reports a gap of the table at or after {@code offset}. */
    public static PositionLostException explainGap(
            PositionLostException cause, TopicPartition partition, long offset, boolean isMaterialized) {
        return InputGaps.reportsGap(cause, partition)
                ? new PositionLostException(InputGaps.describeGap(partition) + "at or after offset " + offset
                        + ". The task is more than delete.retention.ms behind, so its table can have deleted rows. "
                        + (isMaterialized ? RELOAD_ADVICE : InputGaps.CUSTOM_TABLE_ADVICE))
                : cause;
    }

    /** Returns whether a first load must wait, because the commit of a position needs the time at which the load began. */
    boolean isAwaitingFirstTime() {
        return currentAsOfMs == UNKNOWN && retentionMs != Long.MAX_VALUE;
    }

    /** Advances the renewal. The task has processed every record below {@code position}. */
    void renew(long position) {
        updateRetention();
        if (retentionMs == Long.MAX_VALUE) {
            return;
        }
        long intervalMs = Math.max(MIN_RENEWAL_INTERVAL_MS, retentionMs / RENEWALS_PER_RETENTION);
        long nowMs = context.clock().getMonotonicMs();
        if (brokerTime == null
                && nowMs >= lastRenewalMs + (load.isFirstLoad() ? MIN_RENEWAL_INTERVAL_MS : intervalMs)) {
            renewalStartMs = nowMs;
            brokerTime = context.queries().requestBrokerTimeMs();
        }
        if (brokerTime == null || !brokerTime.poll()) {
            return;
        }
        if (endOffset == null) {
            endOffset = context.queries().requestEndOffset(partition, null);
            // Compaction removes a row before the retention of its tombstone begins.
            currentAsOfMs = areGapsAccepted || currentAsOfMs == UNKNOWN ? brokerTime.getResult() : currentAsOfMs;
        }
        if (endOffset.poll() && position >= endOffset.getResult()) {
            currentAsOfMs = brokerTime.getResult();
            areGapsAccepted = false;
            hasChanged = true;
            brokerTime = null;
            endOffset = null;
            lastRenewalMs = nowMs;
            load.recordEnd(nowMs - renewalStartMs <= intervalMs);
            requestRetentionChangeTime();
        }
    }

    /** A longer retention counts only if no unread tombstone can have expired before it was set. */
    private void updateRetention() {
        long previousMs = retentionMs;
        long latestMs = settings.getLatest().tombstoneRetentionMs();
        if (latestMs != configuredRetentionMs) {
            configuredRetentionMs = latestMs;
            retentionMs = Math.min(retentionMs, latestMs);
            requestRetentionChangeTime();
        }
        if (retentionChangeTime != null && retentionChangeTime.poll()) {
            retentionMs = mayHaveMissedTombstone(retentionChangeTime.getResult()) ? retentionMs : latestMs;
            retentionChangeTime = null;
        }
        hasChanged |= retentionMs != previousMs;
    }

    private void requestRetentionChangeTime() {
        retentionChangeTime =
                configuredRetentionMs > retentionMs ? context.queries().requestBrokerTimeMs() : null;
    }

    /** Follows a {@link TableReload} that began at {@code startTimeMs} of the brokers' clock and last saw {@code stableOffset}. */
    void recordReload(long startTimeMs, long stableOffset) {
        if (load.isFirstLoad()) {
            gaps.recordFirstEnd(stableOffset);
        }
        load.recordReload(stableOffset);
        currentAsOfMs = startTimeMs;
        retentionMs = configuredRetentionMs;
        brokerTime = null;
        endOffset = null;
        areGapsAccepted = false;
    }

    boolean needsCheck() {
        return !areGapsAccepted && !load.isReloadDue() && retentionMs != Long.MAX_VALUE;
    }

    boolean mayHaveMissedTombstone(long brokerTimeMs) {
        return needsCheck() && brokerTimeMs - currentAsOfMs >= retentionMs;
    }

    boolean hasChanged() {
        return hasChanged;
    }

    void saveAttribute(Map<String, String> attributes) {
        hasChanged = false;
        if (currentAsOfMs == UNKNOWN || retentionMs == Long.MAX_VALUE) {
            attributes.remove(attributeName);
            attributes.remove(attributeName + RETENTION_SUFFIX);
        } else {
            attributes.put(attributeName, valuePrefix + currentAsOfMs);
            attributes.put(attributeName + RETENTION_SUFFIX, Long.toString(retentionMs));
        }
    }
}
