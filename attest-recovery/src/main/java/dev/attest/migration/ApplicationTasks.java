package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.payments.ImportLedger;
import dev.attest.payments.ImportMarker;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Request;
import dev.attest.store.CommittedRecord;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.engine.KeyValueReplay;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Sends records to the tasks of one application, and reads their effect from its changelog. */
public final class ApplicationTasks implements AutoCloseable {
    /** A task writes both entries in each commit that covers a marker. */
    private static final class ImportState {
        ImportLedger ledger = ImportLedger.decodeValue(null);
        List<ImportMarker> markers = List.of();

        void applyCommit(CommittedRecord commit) {
            byte[] ledgerValue =
                    KeyValueReplay.findWrittenValue(commit, ImportLedger.STORE_NAME, ImportLedger.getStoreKey());
            if (ledgerValue != null) {
                ImportLedger previous = ledger;
                ledger = ImportLedger.decodeValue(ledgerValue);
                if (previous.markerOffset() >= 0 && previous.markerOffset() != ledger.markerOffset()) {
                    markers = List.of();
                }
            }
            byte[] markersValue =
                    KeyValueReplay.findWrittenValue(commit, ImportLedger.STORE_NAME, ImportMarker.getStoreKey());
            if (markersValue != null) {
                markers = ImportMarker.decodeMarkers(markersValue);
            }
        }
    }

    private final Cluster cluster;
    private final String applicationId;
    private final TopicView importTopic;
    private final ChangelogSource changelog;
    private final ImportSession session;

    /** @param timeout how long the workers may make no progress */
    ApplicationTasks(Cluster cluster, String applicationId, Duration timeout, PrintWriter output) {
        this.cluster = cluster;
        this.applicationId = applicationId;
        importTopic = ImportSession.requireImportTopic(cluster, applicationId);
        session = ImportSession.openSession(cluster, applicationId, timeout, output);
        changelog = cluster.openChangelog(applicationId);
    }

    /** Returns whether {@code id} is that of a payments application. */
    public static boolean isApplication(Cluster cluster, String id) {
        return Applications.isApplication(id, cluster.listTopics().keySet());
    }

    public static InputProgress readLastProgress(ChangelogSource changelog, int task) {
        CommittedRecord last = changelog.findLastCommit(task);
        return last == null ? InputProgress.INITIAL : last.record().getHeader().progress();
    }

    /** Waits for no task. */
    List<InputProgress> readLastProgress() {
        return readTasks(task -> readLastProgress(changelog, task));
    }

    Cluster getCluster() {
        return cluster;
    }

    String getApplicationId() {
        return applicationId;
    }

    TopicView getImportTopic() {
        return importTopic;
    }

    ImportSession getSession() {
        return session;
    }

    Log getLog() {
        return changelog.getLog();
    }

    Applications observeApplications() {
        return new Applications(cluster, getLog());
    }

    ApplicationMetadata readMetadata() {
        return ApplicationMetadata.readControlTopic(cluster, getLog(), applicationId);
    }

    ImportHistory readHistory() {
        return ImportHistory.readHistory(cluster, applicationId);
    }

    /** Waits for {@code timeout}, because the first worker sets the level after it has created the topics. */
    void requireFeatureLevel(FeatureLevel expected, Duration timeout) {
        long deadlineMs = cluster.getClock().getMonotonicMs() + timeout.toMillis();
        while (true) {
            FeatureLevel actual = readMetadata().control().getFeatureLevel();
            if (actual.isAtLeast(expected)) {
                return;
            }
            if (cluster.getClock().getMonotonicMs() >= deadlineMs) {
                throw new ConfigurationException("The application has feature level " + actual.getNumber()
                        + ", and this command needs " + expected.getNumber()
                        + ". Start the workers of this release, and see 'attest upgrade'");
            }
            cluster.sleepMs(ImportProgress.POLL_INTERVAL_MS);
        }
    }

    /** Returns the topic {@code name}, unless the application cannot be reading it. */
    TopicView requireInput(String name) {
        TopicView input = TopicView.requireInput(cluster, name);
        if (input.partitionCount() % importTopic.partitionCount() != 0) {
            throw new ConfigurationException("Topic " + name + " has " + input.partitionCount()
                    + " partitions, but the application has " + importTopic.partitionCount() + " tasks; check --input");
        }
        readMetadata().requireInput(name);
        return input;
    }

    /** Waits until each task has a commit that covers the session's records, and returns its progress. */
    List<InputProgress> readProgress() {
        session.waitForAllTasks();
        return readTasks(task -> {
            AtomicReference<InputProgress> progress = new AtomicReference<>(InputProgress.INITIAL);
            cluster.getScheduling().waitUntil("the last commit of task " + task, () -> {
                InputProgress current = readLastProgress(changelog, task);
                progress.set(current);
                return session.isAppliedBy(task, current);
            });
            return Objects.requireNonNull(progress.get());
        });
    }

    /**
     * Records on the control topic that the tasks have committed the session's records, so that a task halts if Kafka loses
     * them with its last commits.
     */
    void confirmPositions() {
        List<ControlRecord.ConfirmedPosition> confirmed = new ArrayList<>();
        List<InputProgress> commits = readProgress();
        for (int task = 0; task < commits.size(); task++) {
            InputPosition position = commits.get(task).positions().get(importTopic.name());
            if (position != null) {
                confirmed.add(new ControlRecord.ConfirmedPosition(
                        task, importTopic.name(), TopicView.toUuid(importTopic.id()), position));
            }
        }
        appendToControl(confirmed);
        // An owner that has followed an earlier loss has not read those records.
        List<InputProgress> laterCommits = readLastProgress();
        for (ControlRecord.ConfirmedPosition record : confirmed) {
            InputPosition position =
                    laterCommits.get(record.partition()).positions().get(record.topic());
            if (position == null || position.offset() < record.position().offset()) {
                throw new IllegalStateException("Kafka has lost the last commits of task " + record.partition()
                        + ". Run 'attest recover', and then this command again");
            }
        }
    }

    void appendToControl(List<? extends ControlRecord> records) {
        TopicPartition control = Topics.createInternal(applicationId).getControl();
        ControlWriter writer = new ControlWriter(getLog(), control);
        BlockingScheduling scheduling = cluster.getScheduling();
        List<Request<Long>> appends = records.stream()
                .map(record -> new Request<>("append to " + control, scheduling, () -> writer.append(record)))
                .toList();
        scheduling.waitUntil(
                "an append to " + control,
                () -> appends.stream().filter(Request::poll).count() == appends.size());
    }

    /** Returns each task's current ledger. */
    List<ImportLedger> readLedgers() {
        return readImportStates().stream().map(state -> state.ledger).toList();
    }

    /** Returns the imports that are open in any task, whichever command or release has opened them. */
    Set<Long> readOpenImportIds() {
        return readImportStates().stream()
                .flatMap(state -> state.markers.stream())
                .map(ImportMarker::importId)
                .collect(Collectors.toSet());
    }

    private List<ImportState> readImportStates() {
        // The end of the log can be inside a commit record, so a read starts at a complete one.
        List<Long> startOffsets = readTasks(task -> {
            CommittedRecord last = changelog.findLastCommit(task);
            return last == null ? changelog.getOffsets(task).start() : last.offset();
        });
        session.requestLedgers();
        var unused = readProgress();
        // After a truncation, a later commit has the ledger.
        return readTasks(task -> changelog.retryAfterTruncation(task, () -> {
            ImportState state = new ImportState();
            changelog.readCommits(
                    task,
                    Math.max(startOffsets.get(task), changelog.getOffsets(task).start()),
                    0,
                    state::applyCommit);
            return state;
        }));
    }

    /** Returns the properties of all ledgers. */
    SortedMap<String, String> readProperties() {
        return mergeProperties(readLedgers());
    }

    static SortedMap<String, String> mergeProperties(List<ImportLedger> ledgers) {
        SortedMap<String, String> properties = new TreeMap<>();
        ledgers.forEach(ledger -> properties.putAll(ledger.properties()));
        return properties;
    }

    private <T> List<T> readTasks(IntFunction<T> reader) {
        Map<Integer, T> values = new ConcurrentSkipListMap<>();
        Jobs.runJobs(
                IntStream.range(0, importTopic.partitionCount())
                        .<Jobs.Job>mapToObj(task -> () -> values.put(task, reader.apply(task)))
                        .toList(),
                cluster.getReaderCount());
        return List.copyOf(values.values());
    }

    @Override
    public void close() {
        try (changelog) {
            session.close();
        }
    }
}
