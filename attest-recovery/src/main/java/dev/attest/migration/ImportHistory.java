package dev.attest.migration;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.control.WireReader;
import dev.attest.control.WireWriter;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Request;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The commands that have written an application's import topic. They are records of its control topic, which workers
 * skip, because the import topic is truncated, and a restore usually follows a loss of the changelog.
 */
final class ImportHistory {
    private static final int RUN_TYPE = 45;
    private static final int SUCCESSOR_TYPE = 46;
    private static final int PREDECESSORS_TYPE = 47;
    private static final int RETIRED_INPUT_TYPE = 48;
    private static final int FORMAT_VERSION = 2;
    private static final String KEY_PREFIX = "import/";
    private static final String SUCCESSOR_KEY = KEY_PREFIX + "successor";
    private static final String IDENTITY_KEY_PREFIX = "identity/";
    private static final String PREDECESSORS_KEY = "predecessors";
    private static final String RETIRED_INPUT_KEY = "retired-input";

    /** An absent run leaves offsets unexplained, for which {@link ImportAudit} refuses. */
    private static final int MAX_RUN_BYTES = 768 << 10;

    private static final int MAX_HISTORY_BYTES = 2 << 20;

    private final Cluster cluster;
    private final TopicPartition control;

    /** By key, in the order of their last writes. */
    private final Map<String, byte[]> values = new LinkedHashMap<>();

    private final Map<UUID, Long> pinTimesMs = new HashMap<>();

    private byte @Nullable [] predecessors;
    private byte @Nullable [] retiredInput;

    private ImportHistory(Cluster cluster, String applicationId) {
        this.cluster = cluster;
        control = Topics.createInternal(applicationId).getControl();
    }

    /** Returns an empty history if the control topic does not exist. */
    static ImportHistory readHistory(Cluster cluster, String applicationId) {
        ImportHistory history = new ImportHistory(cluster, applicationId);
        cluster.findTopic(history.control.topic())
                .ifPresent(topic -> topic.readPartition(0, record -> {
                    String key = record.key() == null ? "" : new String(record.key(), StandardCharsets.UTF_8);
                    history.values.remove(key);
                    if (key.startsWith(KEY_PREFIX) && record.value() != null) {
                        history.values.put(key, record.value());
                    } else if (key.equals(PREDECESSORS_KEY)) {
                        history.predecessors = record.value();
                    } else if (key.equals(RETIRED_INPUT_KEY)) {
                        history.retiredInput = record.value();
                    } else if (record.value() != null && key.startsWith(IDENTITY_KEY_PREFIX)) {
                        history.addIdentity(record.value(), record.timestamp());
                    }
                }));
        return history;
    }

    private void addIdentity(byte[] value, long timestampMs) {
        if (ControlCodec.decodeValue(value) instanceof ControlRecord.Identity identity) {
            identity.topics().values().forEach(topic -> pinTimesMs.merge(topic.id(), timestampMs, Math::min));
        }
    }

    /** Returns the time of the first retained identity record that has {@code topic}. */
    Optional<Long> findPinTimeMs(TopicView topic) {
        return Optional.ofNullable(pinTimesMs.get(TopicView.toUuid(topic.id())));
    }

    /** Returns the runs in the order of their ends. */
    List<ImportRun> listRuns() {
        return values.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(SUCCESSOR_KEY))
                .map(entry -> ImportRun.readFields(openValue(entry.getValue())))
                .toList();
    }

    /** Returns the files of the successful runs, in order. */
    List<ImportRun.File> listImportedFiles() {
        return listRuns().stream()
                .flatMap(run -> run.listImportedFiles().stream())
                .toList();
    }

    /** Returns the application that has replaced this one after its last successful import. */
    Optional<String> findSuccessor() {
        return values.entrySet().stream()
                .filter(entry -> entry.getKey().equals(SUCCESSOR_KEY)
                        || !ImportRun.readFields(openValue(entry.getValue()))
                                .listImportedFiles()
                                .isEmpty())
                .reduce((first, second) -> second)
                .filter(entry -> entry.getKey().equals(SUCCESSOR_KEY))
                .map(entry -> openValue(entry.getValue()).readString());
    }

    void writeSuccessor(Log log, String successorId) {
        appendValue(
                log,
                SUCCESSOR_KEY,
                new WireWriter(FORMAT_VERSION)
                        .writeLong(SUCCESSOR_TYPE)
                        .writeString(successorId)
                        .toByteArray());
    }

    /** Returns whether this application's cut-over has replaced {@code applicationId}, or nothing without its record. */
    Optional<Boolean> hasPredecessor(String applicationId) {
        return Optional.ofNullable(predecessors)
                .map(value ->
                        List.of(openValue(value).readString().split(",", -1)).contains(applicationId));
    }

    boolean hasPredecessorsRecord() {
        return predecessors != null;
    }

    void writePredecessors(Log log, Set<String> applicationIds) {
        appendValue(
                log,
                PREDECESSORS_KEY,
                new WireWriter(FORMAT_VERSION)
                        .writeLong(PREDECESSORS_TYPE)
                        .writeString(String.join(",", applicationIds))
                        .toByteArray());
    }

    Optional<RetiredInput> findRetiredInput() {
        return Optional.ofNullable(retiredInput)
                .map(value -> RetiredInput.CODEC.decode(openValue(value).readBytes()));
    }

    void writeRetiredInput(Log log, RetiredInput input) {
        appendValue(
                log,
                RETIRED_INPUT_KEY,
                new WireWriter(FORMAT_VERSION)
                        .writeLong(RETIRED_INPUT_TYPE)
                        .writeBytes(RetiredInput.CODEC.encode(input))
                        .toByteArray());
    }

    /** Replaces the entry {@code runId}, and removes the oldest ones above the size limit. */
    void writeRun(Log log, UUID runId, ImportRun run) {
        WireWriter writer = new WireWriter(FORMAT_VERSION).writeLong(RUN_TYPE);
        run.writeFields(writer);
        byte[] value = writer.toByteArray();
        if (value.length > MAX_RUN_BYTES) {
            return;
        }
        appendValue(log, KEY_PREFIX + runId, value);
        long totalBytes =
                values.values().stream().mapToLong(bytes -> bytes.length).sum();
        for (var entries = values.entrySet().iterator(); totalBytes > MAX_HISTORY_BYTES; entries.remove()) {
            var oldest = entries.next();
            appendValue(log, oldest.getKey(), null);
            totalBytes -= oldest.getValue().length;
        }
    }

    private void appendValue(Log log, String key, byte @Nullable [] value) {
        BlockingScheduling scheduling = cluster.getScheduling();
        Request<Long> append = new Request<>(
                "append to " + control,
                scheduling,
                () -> log.append(control, key.getBytes(StandardCharsets.UTF_8), value));
        scheduling.waitUntil("an append to " + control + ", which needs the ACL Write", append::poll);
    }

    private static WireReader openValue(byte[] value) {
        WireReader reader = new WireReader("import history record", value, FORMAT_VERSION);
        var unused = reader.readCount();
        return reader;
    }
}
