package dev.attest.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.RunningWorker;
import dev.attest.cli.ConnectionOptions;
import dev.attest.config.ConfigurationException;
import dev.attest.execution.HandoverState;
import dev.attest.harness.cluster.ClusterAdmin;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's part in {@code --start-from-group}: it starts the held tasks, and keeps the old group fenced. */
public final class GroupStart {
    private static final Logger LOG = LoggerFactory.getLogger(GroupStart.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);
    private static final Duration MONITOR_INTERVAL = Duration.ofSeconds(2);

    private final ConnectionOptions connection;
    private final InputOffsets input;
    private final GroupFence fence;
    private final String groupId;

    private GroupStart(ConnectionOptions connection, InputOffsets input, String groupId) {
        this.connection = connection;
        this.input = input;
        this.groupId = groupId;
        fence = new GroupFence(
                input.admin(), connection, groupId, input.description().name());
    }

    /** Refuses a group without offsets, unless the application has positions of its own, in which case it returns nothing. */
    public static Optional<GroupStart> checkGroup(
            ConnectionOptions connection, String inputTopic, String groupId, boolean startsTasks) {
        Admin admin = connection.connectAdmin();
        boolean isUsed = false;
        try {
            InputOffsets input = InputOffsets.open(admin, inputTopic);
            GroupStart start = new GroupStart(connection, input, groupId);
            boolean hasOffsets = !input.fetchCommitted(groupId).isEmpty();
            boolean isNew = input.fetchCommitted(connection.createConfig().getApplicationId())
                    .isEmpty();
            if (isNew && !hasOffsets) {
                throw input.createMissingGroupError(groupId);
            }
            if (isNew
                    && startsTasks
                    && Predecessors.isApplication(
                            groupId, ClusterAdmin.getResult(admin.listTopics().names()))) {
                throw new ConfigurationException("Consumer group " + groupId
                        + " is that of an attest application, whose workers are no members and whose results can follow its offsets."
                        + " Add --await-cutover, and take over with 'attest cutover'");
            }
            isUsed = hasOffsets;
            return isUsed ? Optional.of(start) : Optional.empty();
        } catch (ExecutionException e) {
            throw new KafkaException("Cannot describe topic " + inputTopic + ": " + e.getCause(), e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } finally {
            if (!isUsed) {
                admin.close();
            }
        }
    }

    /** Runs until the process ends. Without {@code startsTasks}, it only renews and monitors the fence of {@code attest cutover}. */
    public void startThread(boolean startsTasks, boolean isOldSystemStopped, String outputTopic, RunningWorker worker) {
        ProducerFence producers = new ProducerFence(
                connection.createConfig(), input.admin(), groupId, outputTopic, isOldSystemStopped, LOG::info);
        OldGroupMonitor monitor = new OldGroupMonitor(connection.createConfig(), input, groupId, worker);
        Thread thread = new Thread(() -> runLoop(startsTasks, producers, monitor), "attest-group-fence");
        thread.setDaemon(true);
        thread.start();
    }

    private void runLoop(boolean startsTasks, ProducerFence producers, OldGroupMonitor monitor) {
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
                    isPending = isPending && !pollStart(producers);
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
                } catch (RuntimeException | ExecutionException e) {
                    LOG.warn("Cannot take over from consumer group {}: {}", groupId, e.toString());
                }
                Thread.sleep(delay.toMillis());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** A task that has started ignores the record. */
    private boolean pollStart(ProducerFence producers) throws ExecutionException, InterruptedException {
        String applicationId = connection.createConfig().getApplicationId();
        // The producers were fenced before any task started.
        var committed = fence.pollFinalOffsets(
                input.listPartitions(),
                () -> !input.fetchCommitted(applicationId).isEmpty() || producers.pollFence());
        if (committed.isEmpty()) {
            return false;
        }
        long[] offsets = input.toArray(committed.get(), input.fetchOffsets(OffsetSpec.earliest()));
        ImportTopic topic = ImportTopic.open(input.admin(), applicationId);
        PrintWriter output = new PrintWriter(System.err, true, UTF_8);
        try (ImportSession session = topic.openSession(connection, ImportTopic.DEFAULT_TIMEOUT, output)) {
            for (int partition = 0; partition < topic.getPartitionCount(); partition++) {
                session.sendHandover(partition, new HandoverState(offsets[partition], offsets[partition], true), 0);
            }
            session.flushBatches();
        }
        LOG.info("Consumer group {} is fenced, and new tasks start at its committed offsets", groupId);
        return true;
    }
}
