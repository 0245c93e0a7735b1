package dev.attest.execution;

import dev.attest.log.LogDescription;
import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Request;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a time of the brokers' clock before which a task has read every record of a table. Kafka retains each later
 * tombstone for {@code delete.retention.ms} from then. The worker's clock only selects when that time is renewed.
 */
final class TableFreshness {
    private static final long UNKNOWN = -1;
    private static final long MIN_RENEWAL_INTERVAL_MS = 1_000;
    private static final int RENEWALS_PER_RETENTION = 24;

    private final TopicPartition partition;
    private final ExecutionContext context;
    private final String attributeName;
    private final String valuePrefix;
    private final TopicSettings settings;

    /** The shortest retention under which Kafka can have removed an unread tombstone. */
    private long retentionMs;

    private long configuredRetentionMs;
    private @Nullable Request<Long> retentionChangeTime;
    private long currentAsOfMs = UNKNOWN;
    private boolean isFirstLoad;
    private boolean hasChanged;
    private long lastRenewalMs = Long.MIN_VALUE;
    private @Nullable Request<Long> brokerTime;
    private @Nullable Request<Long> endOffset;

    /** {@code startsAfresh} says that the committed time does not apply, because the table is loaded or its gaps are accepted. */
    TableFreshness(TopicPartition partition, ExecutionContext context, boolean startsAfresh) {
        this.partition = partition;
        this.context = context;
        LogDescription.Topic topic = Destination.describeTopic(context, partition.topic());
        attributeName = "table:" + partition.topic();
        valuePrefix = "1;" + topic.id() + ";";
        settings = new TopicSettings(partition.topic(), context);
        retentionMs = topic.tombstoneRetentionMs();
        configuredRetentionMs = retentionMs;
        String value = context.progress().attributes().getOrDefault(attributeName, "");
        isFirstLoad = startsAfresh || !value.startsWith(valuePrefix);
        if (!isFirstLoad) {
            currentAsOfMs = Long.parseLong(value.substring(valuePrefix.length()));
        }
    }

    /** Advances the renewal. The task has processed every record below {@code position}. */
    void renew(long position) {
        updateRetention();
        if (retentionMs == Long.MAX_VALUE) {
            return;
        }
        long intervalMs = Math.max(MIN_RENEWAL_INTERVAL_MS, retentionMs / RENEWALS_PER_RETENTION);
        if (brokerTime == null && context.clock().getMonotonicMs() >= lastRenewalMs + intervalMs) {
            brokerTime = context.queries().requestBrokerTimeMs();
        }
        if (brokerTime == null || !brokerTime.poll()) {
            return;
        }
        if (endOffset == null) {
            endOffset = context.queries().requestEndOffset(partition, null);
            // Compaction removes a row before the retention of its tombstone begins.
            currentAsOfMs = isFirstLoad ? brokerTime.getResult() : currentAsOfMs;
        }
        if (endOffset.poll() && position >= endOffset.getResult()) {
            currentAsOfMs = brokerTime.getResult();
            isFirstLoad = false;
            hasChanged = true;
            brokerTime = null;
            endOffset = null;
            lastRenewalMs = context.clock().getMonotonicMs();
            requestRetentionChangeTime();
        }
    }

    /** A longer retention counts only if no unread tombstone can have expired before it was set. */
    private void updateRetention() {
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
    }

    private void requestRetentionChangeTime() {
        retentionChangeTime =
                configuredRetentionMs > retentionMs ? context.queries().requestBrokerTimeMs() : null;
    }

    void beginLoad() {
        isFirstLoad = true;
    }

    boolean needsCheck() {
        return !isFirstLoad && retentionMs != Long.MAX_VALUE;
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
        } else {
            attributes.put(attributeName, valuePrefix + currentAsOfMs);
        }
    }
}
