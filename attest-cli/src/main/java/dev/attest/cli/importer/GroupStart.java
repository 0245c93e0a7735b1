package dev.attest.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.RunningWorker;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.config.ConfigurationException;
import dev.attest.migration.ApplicationTasks;
import dev.attest.migration.GroupTakeover;
import dev.attest.migration.TopicView;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's part in {@code --start-from-group}: it starts the held tasks, and keeps the old group fenced. */
public final class GroupStart {
    private static final Logger LOG = LoggerFactory.getLogger(GroupStart.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);
    private static final Duration MONITOR_INTERVAL = Duration.ofSeconds(2);

    private final KafkaCluster cluster;
    private final TopicView input;
    private final KafkaOldSystem oldSystem;
    private final GroupFence fence;
    private final String groupId;

    private GroupStart(KafkaCluster cluster, TopicView input, String groupId) {
        this.cluster = cluster;
        this.input = input;
        this.groupId = groupId;
        oldSystem = new KafkaOldSystem(cluster, groupId, input.name(), LOG::info);
        fence = oldSystem.group();
    }

    /** Refuses a group without offsets, unless the application has positions of its own, in which case it returns nothing. */
    public static Optional<GroupStart> checkGroup(
            ConnectionOptions connection, String inputTopic, String groupId, boolean startsTasks) {
        KafkaCluster cluster = new KafkaCluster(connection);
        boolean isUsed = false;
        try {
            TopicView input = TopicView.requireInput(cluster, inputTopic);
            GroupStart start = new GroupStart(cluster, input, groupId);
            boolean hasOffsets = !input.fetchGroupOffsets(groupId).isEmpty();
            boolean isNew = input.fetchGroupOffsets(cluster.getApplicationId()).isEmpty();
            if (isNew && !hasOffsets) {
                throw input.createMissingGroupError(groupId);
            }
            if (isNew && startsTasks && ApplicationTasks.isApplication(cluster, groupId)) {
                throw new ConfigurationException("Consumer group " + groupId
                        + " is that of an attest application, whose workers are no members and whose results can follow its offsets."
                        + " Add --await-cutover, and take over with 'attest cutover'");
            }
            isUsed = hasOffsets;
            return isUsed ? Optional.of(start) : Optional.empty();
        } finally {
            if (!isUsed) {
                cluster.close();
            }
        }
    }

    /**
     * Returns the lowest offset, by partition, that the old system has not processed. It is {@link Long#MAX_VALUE} while that
     * system runs, and for an application that has already started.
     */
    public IntToLongFunction fetchStartOffsets() {
        if (!input.fetchGroupOffsets(cluster.getApplicationId()).isEmpty()
                || fence.fetchState() == GroupFence.State.HAS_OLD_MEMBERS) {
            return partition -> Long.MAX_VALUE;
        }
        Map<Integer, Long> offsets = input.fetchGroupOffsets(groupId);
        return partition -> offsets.getOrDefault(partition, 0L);
    }

    /** Runs until the process ends. Without {@code startsTasks}, it only renews and monitors the fence of {@code attest cutover}. */
    public void startThread(boolean startsTasks, boolean isOldSystemStopped, String outputTopic, RunningWorker worker) {
        BooleanSupplier start = () -> pollStart(outputTopic, isOldSystemStopped);
        OldGroupMonitor monitor = new OldGroupMonitor(cluster.getApplicationId(), input, groupId, worker);
        Thread thread = new Thread(() -> runLoop(startsTasks, start, monitor), "attest-group-fence");
        thread.setDaemon(true);
        thread.start();
    }

    private void runLoop(boolean startsTasks, BooleanSupplier start, OldGroupMonitor monitor) {
        boolean wasFenced = false;
        long renewalNs = System.nanoTime();
        boolean isPending = startsTasks;
        if (isPending) {
            LOG.info("New tasks start once consumer group {} has no member and no open transaction", groupId);
        }
        try {
            while (true) {
                Duration delay = RETRY_INTERVAL;
                try {
                    isPending = isPending && !start.getAsBoolean();
                    if (!isPending) {
                        monitor.checkOffsets();
                        GroupFence.State state = fence.fetchState();
                        wasFenced |= state == GroupFence.State.FENCED || startsTasks;
                        if (state == GroupFence.State.FENCED && System.nanoTime() - renewalNs >= 0) {
                            renewalNs = System.nanoTime() + fence.renewFence().toNanos();
                        } else if (state == GroupFence.State.EMPTY && !wasFenced && monitor.hasTakenOver()) {
                            // The fence has expired while no worker ran.
                            fence.joinGroup();
                        }
                    }
                    delay = isPending ? POLL_INTERVAL : MONITOR_INTERVAL;
                } catch (RuntimeException e) {
                    LOG.warn("Cannot take over from consumer group {}: {}", groupId, e.toString());
                }
                Thread.sleep(delay.toMillis());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** A task that has started ignores the record. */
    private boolean pollStart(String outputTopic, boolean isOldSystemStopped) {
        // The producers were fenced before any task started.
        boolean hasStarted =
                !input.fetchGroupOffsets(cluster.getApplicationId()).isEmpty();
        var committed = oldSystem.pollFinalOffsets(hasStarted ? null : outputTopic, isOldSystemStopped);
        if (committed.isEmpty()) {
            return false;
        }
        GroupTakeover.startTasks(
                cluster.getApplicationId(),
                TopicView.requireInput(cluster, input.name()),
                committed.get(),
                new PrintWriter(System.err, true, UTF_8));
        LOG.info("Consumer group {} is fenced, and new tasks start at its committed offsets", groupId);
        return true;
    }
}
