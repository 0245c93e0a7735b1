package dev.attest.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Partitioner;
import dev.attest.config.ConfigurationException;
import dev.attest.payments.Payments;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which backup an application restores and which of its files it has, as properties of the tasks' {@link ImportLedger}s. */
final class RestoreState {
    /** Set by every import that has succeeded. */
    static final String IMPORTED = "imported";

    /** Set by every import that has succeeded with totals that are not of a backup. */
    static final String IMPORTED_ROWS = "imported-rows";

    static final String TRUE = "true";

    static final String FILE_PREFIX = "file/";

    /** Precedes the backup's latest stream time in a property's name. With another partition count, the tasks get the earliest. */
    static final String STREAM_TIME_PREFIX = "stream-time/";

    private static final String TASK_PREFIX = "task/";
    private static final String IMPORT_TOPIC_PREFIX = "import-topic/";
    private static final String SOURCE_PREFIX = "source/";

    private static final String PARTITIONER_PREFIX = "partitioner/";
    private static final String REPLAY_END_PREFIX = "replay-end/";
    private static final String ORIGIN_HASH_PREFIX = "#";
    private static final int MAX_LISTED_COUNT = 5;

    /**
     * One exported task.
     *
     * @param windowSeconds 0 if the backup does not state it
     * @param origin its {@linkplain #hashOrigin hash} is equal for all tasks of one application. Empty if it is unknown
     * @param erasureCount see {@link ExportNotes#erasureCount}
     */
    record SourceTask(
            int partition,
            int partitionCount,
            long nextOffset,
            String topicId,
            String idsChecksum,
            String totalsChecksum,
            long importOffset,
            String inputFingerprint,
            long windowSeconds,
            String origin,
            int erasureCount) {
        static SourceTask parseValue(String value) {
            String[] parts = value.split(",", -1);
            return new SourceTask(
                    Integer.parseInt(parts[0]),
                    Integer.parseInt(parts[1]),
                    Long.parseLong(parts[2]),
                    parts[3],
                    parts[4],
                    parts[5],
                    parts.length > 6 ? Long.parseLong(parts[6]) : 0,
                    parts.length > 7 ? parts[7] : InputFingerprint.UNKNOWN,
                    parts.length > 8 ? Long.parseLong(parts[8]) : 0,
                    parts.length > 9 ? parts[9] : "",
                    parts.length > 10 ? Integer.parseInt(parts[10]) : -1);
        }
    }

    private final SortedMap<String, String> properties;
    private final Map<String, String> additions = new TreeMap<>();
    private boolean isOtherInput;

    RestoreState(SortedMap<String, String> properties) {
        this.properties = new TreeMap<>(properties);
    }

    void addTask(SnapshotPosition position) {
        TaskContent content =
                Objects.requireNonNullElse(position.content(), new TaskContent("", 0, 0, "", 0, "", 0, "", 0, ""));
        String origin =
                position.content() == null ? position.topicId() : content.applicationId() + "/" + content.output();
        String prefix = position.partition() + "," + content.partitionCount() + "," + position.nextOffset() + ","
                + position.topicId() + "," + content.idsChecksum() + "," + content.totalsChecksum() + ","
                + content.importOffset() + "," + content.inputFingerprint() + "," + content.windowSeconds() + ",";
        String suffix =
                content.notes().erasureCount() < 0 ? "" : "," + content.notes().erasureCount();
        boolean fitsProperty = (prefix + origin + suffix).getBytes(UTF_8).length <= Payments.MAX_ID_BYTES;
        addProperty(
                TASK_PREFIX + position.computeChecksum(),
                prefix + (fitsProperty ? origin : hashOrigin(origin)) + suffix);
        if (!content.notes().importTopicId().isEmpty()) {
            addProperty(
                    IMPORT_TOPIC_PREFIX + content.notes().importTopicId(),
                    content.notes().importTopicId());
        }
        if (!content.output().isEmpty()) {
            addSource(position.topicId(), content.output(), content.applicationId());
        }
    }

    /** Returns the short form of {@code origin}, or {@code origin} if it has that form. The tasks of one backup can have either. */
    private static String hashOrigin(String origin) {
        return origin.startsWith(ORIGIN_HASH_PREFIX)
                ? origin
                : ORIGIN_HASH_PREFIX
                        + Long.toHexString(
                                UUID.nameUUIDFromBytes(origin.getBytes(UTF_8)).getLeastSignificantBits());
    }

    /** Records an input and an {@linkplain TaskContent#output output} of the exported application. */
    void addSource(String inputTopicId, String output, String applicationId) {
        addProperty(formatSourceName(inputTopicId, output), applicationId);
    }

    /** Returns the exported application, whatever its input. */
    Optional<String> findApplicationId() {
        return streamValues(SOURCE_PREFIX).findFirst();
    }

    /** Returns the exported application if it has this input and this {@linkplain TaskContent#output output}. */
    Optional<String> findSourceApplication(String inputTopicId, String output) {
        return Optional.ofNullable(properties.get(formatSourceName(inputTopicId, output)));
    }

    /** Returns the exported application if it has this input. */
    Optional<String> findExportedApplication(String inputTopicId) {
        return streamValues(formatSourceName(inputTopicId, "")).findFirst();
    }

    /** Returns each task's position in the exported application's import topic, or 0 if the backup does not state it. */
    List<Long> listImportOffsets(int taskCount) {
        Map<Integer, Long> offsets = new HashMap<>();
        listTasks().forEach(task -> offsets.put(task.partition(), task.importOffset()));
        return IntStream.range(0, taskCount)
                .mapToObj(partition -> offsets.getOrDefault(partition, 0L))
                .toList();
    }

    /** Returns the IDs of the topics of {@link #listImportOffsets}. A backup of release 0.4.0 states none. */
    List<String> listImportTopicIds() {
        return streamValues(IMPORT_TOPIC_PREFIX).toList();
    }

    private static String formatSourceName(String inputTopicId, String output) {
        return SOURCE_PREFIX + inputTopicId + "/" + output.split("/", -1)[0];
    }

    /** Returns the end of a replay that a cut-over of release 0.3.0 has begun and not seen to its end, or 0. */
    long getReplayEnd(String inputTopicId, int partition) {
        return Long.parseLong(properties.getOrDefault(REPLAY_END_PREFIX + inputTopicId + "/" + partition, "0"));
    }

    SortedMap<String, String> getProperties() {
        return Collections.unmodifiableSortedMap(properties);
    }

    /** Returns 0 unless the backup has another partition count. */
    long getLatestStreamTimeMs() {
        return properties.keySet().stream()
                .filter(name -> name.startsWith(STREAM_TIME_PREFIX))
                .mapToLong(name -> Long.parseLong(name.substring(STREAM_TIME_PREFIX.length())))
                .max()
                .orElse(0);
    }

    /** Returns false after a repeated import of totals, which precedes the replay and so changes the totals of earlier results. */
    boolean hasOriginalTotals() {
        return !properties.containsKey(IMPORTED_ROWS);
    }

    /** Returns whether a backup is imported, and states no position in {@code input}. */
    boolean isOtherTopic(TopicView input) {
        String topicId = input.id().toString();
        return hasBackup()
                && findExportedApplication(topicId).isEmpty()
                && listTasks().stream().noneMatch(task -> task.topicId().equals(topicId));
    }

    /** Keeps the result of {@link #isOtherTopic}, which the {@linkplain #addSource source} of a copy changes. */
    void markOtherInput() {
        isOtherInput = true;
    }

    boolean isOtherInput() {
        return isOtherInput;
    }

    boolean hasBackup() {
        return !listTasks().isEmpty();
    }

    /** Returns whether a backup is imported that states no other input than {@code topicId}. */
    boolean mayReflectTopic(String topicId) {
        return hasBackup()
                && listTasks().stream().map(SourceTask::topicId).allMatch(id -> id.isEmpty() || id.equals(topicId));
    }

    void addFile(String checksum) {
        addProperty(FILE_PREFIX + checksum, TRUE);
    }

    void addPartitioner(Partitioner partitioner) {
        addProperty(PARTITIONER_PREFIX + partitioner, partitioner.toString());
    }

    /** Returns the properties that were added since the last call. */
    Map<String, String> takeAdditions() {
        Map<String, String> taken = new TreeMap<>(additions);
        additions.clear();
        return taken;
    }

    /** Refuses two snapshots of one task, and rows that two partitioners have routed. */
    void requireSingleBackup() {
        List<SourceTask> tasks = listTasks();
        if (tasks.stream().map(SourceTask::partition).distinct().count() < tasks.size()
                || tasks.stream().map(SourceTask::partitionCount).distinct().count() > 1
                || tasks.stream()
                                .map(SourceTask::origin)
                                .filter(origin -> !origin.isEmpty())
                                .map(RestoreState::hashOrigin)
                                .distinct()
                                .count()
                        > 1) {
            throw new ConfigurationException(
                    "These files and those that the application has imported are not of one backup."
                            + " Restore one backup, with its own " + SnapshotPosition.FILE_NAME
                            + ", into a new application");
        }
        List<String> partitioners = streamValues(PARTITIONER_PREFIX).toList();
        if (partitioners.size() > 1) {
            throw new ConfigurationException("The partitioners " + partitioners
                    + " would each restore the backup's totals. Restore it into a new application");
        }
    }

    /** Returns the parts of the backup that are not imported, or null if there is none. */
    @Nullable
    String describeMissingParts() {
        List<SourceTask> tasks = listTasks();
        SortedSet<String> missing = new TreeSet<>();
        for (SourceTask task : tasks) {
            Map.of("ids", task.idsChecksum(), "totals", task.totalsChecksum()).forEach((kind, checksum) -> {
                if (!checksum.isEmpty() && !properties.containsKey(FILE_PREFIX + checksum)) {
                    missing.add(ExportFile.formatName(kind, task.partition()));
                }
            });
        }
        Set<Integer> partitions = tasks.stream().map(SourceTask::partition).collect(Collectors.toSet());
        IntStream.range(0, tasks.isEmpty() ? 0 : tasks.get(0).partitionCount())
                .filter(partition -> !partitions.contains(partition))
                .forEach(partition -> missing.add("the shard of task " + partition));
        return missing.isEmpty()
                ? null
                : missing.size() + " part(s) of the backup: "
                        + missing.stream().limit(MAX_LISTED_COUNT).collect(Collectors.joining(", "))
                        + (missing.size() > MAX_LISTED_COUNT ? " and others" : "");
    }

    /** Refuses to start on the topic with {@code topicId} at {@code positions}, unless the tasks have exactly the state for that. */
    void checkCutover(List<SnapshotPosition> positions, String topicId) {
        positions.stream().filter(position -> position.content() != null).forEach(this::addTask);
        TaskContent content = positions.get(0).content();
        if (content != null) {
            // A task that has read no payment has exported no topic ID.
            addSource(topicId, content.output(), content.applicationId());
        }
        requireSingleBackup();
        String missing = describeMissingParts();
        if (missing != null) {
            throw new ConfigurationException(
                    "The application lacks " + missing + ". Run 'attest import' on them first");
        }
        for (SourceTask task : listTasks()) {
            if (task.topicId().equals(topicId)
                    && task.nextOffset() != positions.get(task.partition()).nextOffset()) {
                throw new ConfigurationException(
                        "The imported backup continues at offset " + task.nextOffset() + " of partition "
                                + task.partition() + ", not at "
                                + positions.get(task.partition()).nextOffset()
                                + "; pass its " + SnapshotPosition.FILE_NAME + " as --positions");
            }
        }
    }

    private void addProperty(String name, String value) {
        if (properties.put(name, value) == null) {
            additions.put(name, value);
        }
    }

    List<SourceTask> listTasks() {
        return streamValues(TASK_PREFIX).map(SourceTask::parseValue).toList();
    }

    private Stream<String> streamValues(String prefix) {
        return properties.subMap(prefix, prefix + Character.MAX_VALUE).values().stream();
    }
}
