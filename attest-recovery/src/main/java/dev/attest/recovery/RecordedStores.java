package dev.attest.recovery;

import dev.attest.log.InputNames;
import dev.attest.objectstore.ObjectStore;
import dev.attest.plan.Loss;
import dev.attest.program.ErasureCount;
import dev.attest.recovery.CopySource.Copy;
import dev.attest.snapshot.SnapshotService;
import dev.attest.snapshot.StoredContext;
import dev.attest.snapshot.StoredErasure;
import dev.attest.store.InputProgress;
import dev.attest.store.SnapshotCatalog;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What has happened after some states, according to the command's snapshot store, or else to those that they and the workers name. */
final class RecordedStores {
    private interface Reader<T> {
        List<T> readAll(ObjectStore store, String applicationId) throws IOException;
    }

    private final DamagedLog log;
    private final ResultPolicy policy;
    private final SnapshotService service;
    private final SortedSet<String> uris = new TreeSet<>();
    private @Nullable List<StoredContext> contexts;
    private @Nullable List<StoredErasure> erasures;

    RecordedStores(DamagedLog log, List<Copy> states, ResultPolicy policy) {
        this.log = log;
        this.policy = policy;
        service = log.getSource().getSnapshots();
        URI configured = service.getSettings().store();
        if (configured != null) {
            uris.add(configured.toString());
        } else {
            uris.addAll(log.getControl().getSnapshotStores());
            states.stream()
                    .flatMap(state -> Stream.ofNullable(SnapshotCatalog.fromCommit(state.commit())))
                    .forEach(catalog -> uris.add(catalog.location().uri()));
        }
    }

    /** Blocks. */
    List<StoredContext> readContexts() {
        if (contexts == null) {
            contexts = readAll(StoredContext::readLatest, "the changes of the job");
        }
        return contexts;
    }

    /** Returns what {@code changelogIds} have replaced. The search for the erasures prints the loss of a store that cannot be read. Blocks. */
    Set<UUID> listPredecessors(Set<UUID> changelogIds) {
        Set<UUID> ids = new TreeSet<>();
        for (String uri : uris) {
            try {
                StoredContext.readLatest(
                                service.getStore(URI.create(uri)),
                                log.getTopics().applicationId())
                        .stream()
                        .filter(context -> changelogIds.contains(context.changelogId()))
                        .forEach(context -> ids.addAll(context.replacedChangelogs()));
            } catch (IOException | IllegalArgumentException e) {
                log.printLine("Cannot read the former changelogs in " + uri + ": " + e.getMessage());
            }
        }
        return ids;
    }

    /** Adds the step that copies to the control topic the tombstones that can follow {@code states}. Blocks. */
    void addTombstones(List<Copy> states) {
        if (uris.isEmpty()) {
            log.printLine(
                    "Without a snapshot store, only the tasks' states record their erasures. Repeat any erasure that"
                            + " was confirmed after the last commit of a recovered state");
            states.forEach(this::checkPublishedErasures);
            return;
        }
        if (erasures == null) {
            erasures = readAll(StoredErasure::readAll, "the erasures");
        }
        Set<UUID> ids = new TreeSet<>();
        for (Copy state : states) {
            ids.add(state.identity().changelogTopicId());
            readContexts().stream()
                    .filter(context -> context.continuesChangelog(state.identity()))
                    .forEach(context -> ids.add(context.changelogId()));
        }
        SnapshotLineage.addTombstones(
                log,
                erasures.stream()
                        .filter(erasure -> ids.contains(erasure.changelogId()))
                        .toList(),
                states.stream().map(state -> state.identity().partition()).toList());
    }

    /** Adds a loss if the consumer group has counted an erasure that neither {@code state} nor the control topic has. Blocks. */
    private void checkPublishedErasures(Copy state) {
        int task = state.identity().partition();
        InputProgress progress = state.commit().progress();
        List<TopicPartition> inputs = Stream.concat(
                        log.getTopics().inputs().stream(), progress.positions().keySet().stream())
                .distinct()
                .map(name -> InputNames.parseName(name, task))
                .toList();
        long publishedCount = log
                .waitForResult(
                        "the offsets of the consumer group",
                        log.getSource().getLog().fetchPublishedOffsets(inputs))
                .values()
                .stream()
                .mapToLong(ErasureCount::parseMetadata)
                .max()
                .orElse(0);
        if (publishedCount
                > Math.max(
                        ErasureCount.getCount(progress),
                        log.getControl().getErasures().getTombstones(task).size())) {
            log.addLoss(
                    Loss.Kind.INCOMPLETE_STATE,
                    task,
                    policy.mayRepeat(),
                    "its state precedes an erasure that nothing else records, so the erased entries return. Reseed from a"
                            + " newer disk, or erase those subjects again afterwards");
        }
    }

    /** Returns the tombstones of {@code task} in those stores that can be read. Blocks. */
    List<StoredErasure> listErasures(int task) {
        List<StoredErasure> found = new ArrayList<>();
        for (String uri : uris) {
            try {
                found.addAll(StoredErasure.readTask(
                        service.getStore(URI.create(uri)), log.getTopics().applicationId(), task));
            } catch (IOException | IllegalArgumentException e) {
                log.printLine("Cannot read the erasures in " + uri + ": " + e.getMessage());
            }
        }
        return found;
    }

    /** Adds a loss for each store that cannot be read. */
    private <T> List<T> readAll(Reader<T> reader, String content) {
        List<T> objects = new ArrayList<>();
        for (String uri : uris) {
            try {
                objects.addAll(reader.readAll(
                        service.getStore(URI.create(uri)), log.getTopics().applicationId()));
            } catch (IOException | IllegalArgumentException e) {
                log.printLine("Cannot read " + content + " in " + uri + ": " + e.getMessage());
                log.addLoss(
                        Loss.Kind.INCOMPLETE_STATE,
                        Loss.ALL_TASKS,
                        policy.mayRepeat(),
                        content + " after its state are unknown, because the snapshot store " + uri
                                + " cannot be read. Give the command access to it, or name a copy as snapshot.store in --config");
            }
        }
        return objects;
    }
}
