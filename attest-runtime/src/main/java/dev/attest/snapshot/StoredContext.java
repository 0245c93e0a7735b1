package dev.attest.snapshot;

import dev.attest.control.DefinitionHistory;
import dev.attest.objectstore.ObjectContent;
import dev.attest.objectstore.ObjectStore;
import dev.attest.store.TaskIdentity;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.RecordCodec;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * An application's definitions in the snapshot store, for the restore of a state that precedes the last of them.
 *
 * @param epoch that of the agreement in the topic {@code controlTopicId} at the time of the write
 * @param isIntent whether it was written before the proposal of the last definition, which can have failed
 */
public record StoredContext(
        String clusterId,
        UUID changelogId,
        UUID controlTopicId,
        int epoch,
        List<UUID> replacedChangelogs,
        DefinitionHistory history,
        boolean isIntent) {
    private static final Pattern NAME = Pattern.compile("(" + StoredTask.CHANGELOG_ID_PATTERN + "-){2}\\d+(-intent)?");

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Encoded(
            String clusterId,
            UUID changelogId,
            UUID controlTopicId,
            int epoch,
            List<UUID> replacedChangelogs,
            byte[] history,
            boolean isIntent) {}

    private static final RecordCodec<Encoded> CODEC = new RecordCodec<>(Encoded.class);

    private static String formatPrefix(String applicationId) {
        return applicationId + "/contexts/";
    }

    /** Blocks. */
    public void writeTo(ObjectStore store, String applicationId) throws IOException {
        store.putObject(
                formatPrefix(applicationId) + changelogId + "-" + controlTopicId + "-" + epoch
                        + (isIntent ? "-intent" : ""),
                ObjectContent.fromBytes(CODEC.encode(new Encoded(
                        clusterId,
                        changelogId,
                        controlTopicId,
                        epoch,
                        replacedChangelogs,
                        history.encode(),
                        isIntent))));
    }

    /**
     * Returns the contexts of the last epoch of each changelog and control topic. An earlier one can have a longer history, which
     * a failover or a restore has replaced. Blocks.
     */
    public static List<StoredContext> readLatest(ObjectStore store, String applicationId) throws IOException {
        String prefix = formatPrefix(applicationId);
        List<StoredContext> contexts = new ArrayList<>();
        for (Map.Entry<String, Long> object : store.listObjects(prefix).entrySet()) {
            if (!NAME.matcher(object.getKey().substring(prefix.length())).matches()) {
                continue;
            }
            try (InputStream input = store.openObject(object.getKey(), 0, object.getValue())) {
                Encoded encoded = CODEC.decode(input.readAllBytes());
                contexts.add(new StoredContext(
                        encoded.clusterId,
                        encoded.changelogId,
                        encoded.controlTopicId,
                        encoded.epoch,
                        encoded.replacedChangelogs,
                        DefinitionHistory.decode(encoded.history),
                        encoded.isIntent));
            } catch (CorruptionException e) {
                throw new IOException(
                        "the object " + object.getKey()
                                + " is damaged, or was replaced during the read. Run the command"
                                + " again. If it stays damaged, delete it: a change of the job after the last snapshot is"
                                + " then unknown",
                        e);
            }
        }
        List<StoredContext> latest = contexts.stream()
                .filter(context -> contexts.stream().noneMatch(context::isSupersededBy))
                .toList();
        return latest.stream()
                .map(context -> context.withIndirectPredecessors(latest))
                .toList();
    }

    /** A recovery that cannot read the store records only the changelog of its disks. */
    private StoredContext withIndirectPredecessors(List<StoredContext> contexts) {
        SortedSet<UUID> ids = new TreeSet<>(replacedChangelogs);
        int formerCount;
        do {
            formerCount = ids.size();
            contexts.stream()
                    .filter(context -> ids.contains(context.changelogId))
                    .forEach(context -> ids.addAll(context.replacedChangelogs));
            ids.remove(changelogId);
        } while (ids.size() > formerCount);
        return new StoredContext(clusterId, changelogId, controlTopicId, epoch, List.copyOf(ids), history, isIntent);
    }

    private boolean isSupersededBy(StoredContext other) {
        return changelogId.equals(other.changelogId)
                && controlTopicId.equals(other.controlTopicId)
                && epoch < other.epoch;
    }

    /**
     * Returns whether this is of the changelog of {@code task}, or of one that a restore in place has derived from it. One on
     * another cluster can be a drill's.
     */
    public boolean continuesChangelog(TaskIdentity task) {
        return changelogId.equals(task.changelogTopicId())
                || (clusterId.equals(task.clusterId()) && replacedChangelogs.contains(task.changelogTopicId()));
    }
}
