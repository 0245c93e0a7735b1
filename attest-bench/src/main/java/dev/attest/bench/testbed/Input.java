package dev.attest.bench.testbed;

import dev.attest.bench.system.Job;
import dev.attest.harness.load.LoadGenerator;
import dev.attest.harness.load.LoadSettings;
import dev.attest.harness.load.Workload;
import java.util.Map;

/**
 * An input topic. Event time advances by one window per {@code liveIdCount} events, whatever the rate of sending. Once
 * that many are processed, the state keeps its size, and IDs expire as fast as they arrive.
 *
 * <p>With imported IDs, event time is the clock, as it is for the import. The events continue the imported ones, so old
 * duplicates repeat imported IDs.
 */
public final class Input {
    /** 2000-01-01, so that event time stays behind the clock for more than a thousand windows. */
    private static final long START_MS = 946_684_800_000L;

    private final Topic topic;
    private final Workload workload;
    private final long liveIdCount;
    private final long importedIdCount;
    private boolean hasOpeningTotals;

    /** Creates the topic unless an earlier run with the same parameters left it. */
    public Input(
            Testbed testbed,
            String name,
            Workload workload,
            int partitionCount,
            long liveIdCount,
            long importedIdCount) {
        this.workload = workload;
        this.liveIdCount = liveIdCount;
        this.importedIdCount = importedIdCount;
        String suffix = importedIdCount == 0 ? "" : "-" + importedIdCount;
        topic = new Topic(testbed.getCluster(), name + "-" + liveIdCount + suffix, partitionCount);
        topic.createIfAbsent();
    }

    /** Sets whether every merchant of the workload starts with an imported total. */
    public Input setOpeningTotals(boolean value) {
        hasOpeningTotals = value;
        return this;
    }

    boolean hasOpeningTotals() {
        return hasOpeningTotals;
    }

    public Topic getTopic() {
        return topic;
    }

    public long getLiveIdCount() {
        return liveIdCount;
    }

    public long getImportedIdCount() {
        return importedIdCount;
    }

    Workload getWorkload() {
        return workload;
    }

    /** Appends events as fast as possible until the topic has {@code eventCount}. */
    public void extendTo(long eventCount) {
        long firstIndex = topic.sumEndOffsets();
        if (firstIndex < eventCount) {
            LoadGenerator.run(createSettings(workload)
                    .setRange(importedIdCount + firstIndex, eventCount - firstIndex)
                    .setThreadCount(4));
        }
    }

    /** Appends events at a fixed rate until the caller stops it. */
    public LoadGenerator startLoad(double eventsPerSecond) {
        return startLoad(workload, eventsPerSecond);
    }

    /** Appends the events of another workload, which may run beside this topic's own. */
    public LoadGenerator startLoad(Workload otherWorkload, double eventsPerSecond) {
        return LoadGenerator.start(createSettings(otherWorkload)
                .setRange(importedIdCount + topic.sumEndOffsets(), Long.MAX_VALUE / 2)
                .setRate(eventsPerSecond));
    }

    private LoadSettings createSettings(Workload content) {
        LoadSettings settings = new LoadSettings(topic.cluster().getBootstrapServers(), topic.name(), content)
                .addClientProperties(Map.of("compression.type", "lz4"));
        return importedIdCount > 0
                ? settings
                : settings.setEventTime(START_MS, (double) Job.WINDOW.toMillis() / liveIdCount);
    }
}
