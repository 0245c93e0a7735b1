package dev.attest.task;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.ErasureTerms;
import dev.attest.control.Erasures;
import dev.attest.execution.ErasureTombstones;
import dev.attest.execution.PartialErasures;
import dev.attest.program.Erasure;
import dev.attest.program.ErasureCount;
import dev.attest.program.ErasureQueue;
import dev.attest.runtime.Request;
import dev.attest.snapshot.ErasureTails;
import dev.attest.snapshot.RecordTail;
import dev.attest.snapshot.StoredErasure;
import dev.attest.store.CommitField;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputProgress;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the erasures of the control topic to a running task, and publishes those that it has committed: first each tombstone in the
 * snapshot store and in the control topic, and then the report. Each commit lists what a later owner must neither repeat nor leave unpublished.
 */
final class TaskErasures {
    /** The erasures whose request is live, or whose tombstone is not published. */
    private record Applied(List<ErasureQueue.Outcome> outcomes) {}

    private static final CommitField<Applied> FIELD = new CommitField<>(17, Applied.class);

    private static final int MAX_PUBLICATION_COUNT = 64;

    private final int partition;
    private final TaskStore store;
    private final ErasureQueue queue;
    private final ErasureRewrite rewrite;
    private final ErasureTails tails;
    private final WorkerContext context;
    private final TaskHost host;
    private final ControlView control;
    private final ControlWriter writer;

    /** The worker's snapshot store, or else the one that has the task's snapshots. */
    private final @Nullable URI storeUri;

    private final Set<UUID> knownRequests = new HashSet<>();
    private final Set<UUID> knownTombstones = new HashSet<>();

    /** Those of the acquired state that the control topic has lost. A replay from an earlier state needs them. */
    private final List<Erasure> lostTombstones;

    private List<ErasureQueue.Outcome> sealed;
    private List<ErasureQueue.Outcome> committed;
    private @Nullable Request<Long> publication;
    private List<Erasure> publishing = List.of();

    /** The new tombstones of this owner. After a failover, the control topic has one before the snapshot store does. */
    private final Set<UUID> unstoredIds = new HashSet<>();

    /** The {@link Erasures#getVersion} for which nothing remains to be done. */
    private long handledVersion;

    private int inheritedCount;
    private long erasureCount;

    TaskErasures(
            int partition,
            InputProgress progress,
            TaskStore store,
            ErasureQueue queue,
            WorkerContext context,
            TaskHost host) {
        this.partition = partition;
        this.store = store;
        this.queue = queue;
        this.context = context;
        this.host = host;
        control = context.ownership().control();
        writer = new ControlWriter(context.log(), context.program().getTopics().getControl());
        SnapshotCatalog catalog = progress.findField(SnapshotCatalog.FIELD);
        URI ownUri = context.snapshots().getSettings().store();
        rewrite = new ErasureRewrite(context.settings().truncationDelayMs(), ownUri, host.getNowMs());
        storeUri = ownUri != null || catalog == null
                ? ownUri
                : URI.create(catalog.location().uri());
        tails = new ErasureTails(context.log(), partition, host);
        erasureCount = ErasureCount.getCount(progress);
        Applied applied = progress.findField(FIELD);
        sealed = applied == null ? List.of() : applied.outcomes();
        committed = sealed;
        lostTombstones = context.program().supportsErasure()
                ? ErasureTombstones.listTombstones(store.readCommitted()).stream()
                        .filter(tombstone ->
                                !control.getErasures().getTombstones(partition).containsKey(tombstone.id())
                                        && sealed.stream()
                                                .noneMatch(
                                                        outcome -> outcome.id().equals(tombstone.id())))
                        .toList()
                : List.of();
        handledVersion = sealed.isEmpty() && lostTombstones.isEmpty() ? 0 : -1;
        sealed.forEach(outcome -> knownRequests.add(outcome.id()));
    }

    /** Returns the store of the tombstones if the task has one or can need one. Its addition costs an acquisition, once. */
    static List<StoreDefinition> listStores(int partition, TaskStore store, WorkerContext context) {
        Erasures erasures = context.ownership().control().getErasures();
        CommitPoint last = store.getLastCommit();
        boolean isNeeded = context.program().supportsErasure()
                && ((last != null && PartialErasures.isPending(last.header().progress()))
                        || !erasures.listRequests().isEmpty()
                        || !erasures.getTombstones(partition).isEmpty()
                        || !store.readCommitted()
                                .getKeyValueStore(StoreDefinition.ERASURES.name())
                                .scan(new byte[0], null, 1, 0)
                                .isEmpty());
        return isNeeded ? List.of(StoreDefinition.ERASURES) : List.of();
    }

    /** Precedes each slice of input. */
    void advance() {
        Erasures erasures = control.getErasures();
        long version = erasures.getVersion();
        if (version == handledVersion || !context.program().supportsErasure()) {
            return;
        }
        for (Erasure tombstone : erasures.getTombstones(partition).values()) {
            if (knownTombstones.add(tombstone.id())) {
                queue.addTombstone(tombstone);
                inheritedCount += tombstone.applicationId().isPresent() ? 1 : 0;
            }
        }
        for (ControlRecord.ErasureRequest request : erasures.listRequestRecords()) {
            UUID id = request.erasure().id();
            // A report without a tombstone shows that the task had no entry, even if a restore has undone that commit.
            if (!knownTombstones.contains(id) && knownRequests.add(id) && !erasures.isReported(partition, id)) {
                queue.addRequest(
                        request.erasure(),
                        request.terms().map(ErasureTerms::ends).orElse(null));
            }
        }
        if (publication == null || (publication.poll() && publication.getResult() < control.getPosition())) {
            publishing.forEach(tombstone -> unstoredIds.remove(tombstone.id()));
            publishing = List.of();
            List<Erasure> unpublished = listUnpublished(erasures);
            publication = unpublished.isEmpty() ? startReport(erasures) : startPublication(unpublished);
            handledVersion = publication == null && unpublished.isEmpty() ? version : -1;
        }
    }

    private List<Erasure> listUnpublished(Erasures erasures) {
        return Stream.concat(
                        committed.stream()
                                .filter(outcome -> !isPublished(outcome, erasures))
                                .map(outcome -> outcome.tombstone().orElseThrow()),
                        lostTombstones.stream()
                                .filter(tombstone ->
                                        !erasures.getTombstones(partition).containsKey(tombstone.id())))
                .limit(MAX_PUBLICATION_COUNT)
                .toList();
    }

    /** Returns null while it reads the tails, which all tombstones of one publication share. */
    private @Nullable Request<Long> startPublication(List<Erasure> unpublished) {
        Erasure first = unpublished.get(0);
        boolean needsTails = storeUri != null && !lostTombstones.contains(first);
        SortedMap<String, RecordTail> read = needsTails ? tails.pollTails(first) : null;
        if (needsTails && read == null) {
            return null;
        }
        List<Erasure> batch = unpublished.stream()
                .takeWhile(tombstone -> !needsTails || tombstone.positions().equals(first.positions()))
                .toList();
        publishing = batch;
        return new Request<>(
                "publish the erasures of task " + partition,
                host,
                () -> batch.stream()
                        .map(tombstone -> publishTombstone(tombstone, read))
                        .reduce((earlier, later) -> earlier.thenCombine(later, Math::max))
                        .orElseThrow());
    }

    private @Nullable Request<Long> startReport(Erasures erasures) {
        Set<UUID> committedIds =
                committed.stream().map(ErasureQueue.Outcome::id).collect(Collectors.toSet());
        List<UUID> requestIds = erasures.listRequests().stream()
                .map(Erasure::id)
                .filter(id -> committedIds.contains(id) || erasures.isReported(partition, id))
                .toList();
        return requestIds.stream().allMatch(id -> erasures.isReported(partition, id))
                ? null
                : new Request<>(
                        "report the erasures of task " + partition,
                        host,
                        () -> writer.append(new ControlRecord.ErasureReport(partition, requestIds)));
    }

    private CompletableFuture<Long> publishTombstone(Erasure tombstone, @Nullable SortedMap<String, RecordTail> read) {
        CompletableFuture<?> write = storeUri == null
                ? CompletableFuture.completedFuture(true)
                : new StoredErasure(
                                partition,
                                tombstone,
                                context.monitor().getChangelog().id(),
                                control.getReplacedChangelogs().stream()
                                        .sorted()
                                        .toList(),
                                Optional.ofNullable(read))
                        .writeTo(
                                context.snapshots(),
                                storeUri,
                                context.settings().applicationId());
        return write.thenCompose(unused -> writer.append(new ControlRecord.CommittedErasure(partition, tombstone)));
    }

    private boolean isPublished(ErasureQueue.Outcome outcome, Erasures erasures) {
        return outcome.tombstone()
                .map(tombstone -> !unstoredIds.contains(tombstone.id())
                        && tombstone.equals(erasures.getTombstones(partition).get(tombstone.id())))
                .orElse(true);
    }

    /** Returns {@code progress} with the fields of the next commit. It follows {@link dev.attest.program.Execution#drain}. */
    InputProgress saveField(InputProgress drained) {
        List<ErasureQueue.Outcome> staged = queue.drainOutcomes();
        long stagedCount = staged.isEmpty()
                ? 0
                : staged.stream()
                        .filter(outcome -> outcome.tombstone().isPresent())
                        .count();
        erasureCount += stagedCount;
        InputProgress progress = ErasureRewrite.saveAttribute(
                ErasureCount.saveAttribute(
                        InheritedErasureCount.saveAttribute(queue.saveField(drained), inheritedCount), erasureCount),
                store.getLastCommit(),
                stagedCount > 0);
        if (!staged.isEmpty() || !sealed.isEmpty()) {
            Set<UUID> stagedIds = staged.stream().map(ErasureQueue.Outcome::id).collect(Collectors.toSet());
            staged.forEach(outcome -> outcome.tombstone().ifPresent(tombstone -> unstoredIds.add(tombstone.id())));
            sealed = Stream.concat(
                            sealed.stream().filter(earlier -> isNeeded(earlier) && !stagedIds.contains(earlier.id())),
                            staged.stream())
                    .toList();
        }
        if (!sealed.isEmpty()) {
            return progress.withField(FIELD, new Applied(sealed));
        }
        return progress.fields().findField(FIELD.tag()) == null
                ? progress
                : progress.withFields(progress.fields().withoutField(FIELD.tag()));
    }

    /** The claim of the next owner must follow the removal of a request. That owner could otherwise see it as new. */
    private boolean isNeeded(ErasureQueue.Outcome outcome) {
        Erasures erasures = control.getErasures();
        return erasures.hasRequest(outcome.id())
                || !isPublished(outcome, erasures)
                || control.getTask(partition).claims().size() != 1;
    }

    boolean isScanning() {
        return queue.isScanning();
    }

    /** See {@link ErasureRewrite}. */
    boolean needsRewrite() {
        return rewrite.isDue(store.getLastCommit(), host.getNowMs());
    }

    /** Follows the confirmation of the last sealed commit. */
    void recordCommit() {
        if (!committed.equals(sealed)) {
            committed = sealed;
            handledVersion = -1;
            host.scheduleStep(0);
        }
    }

    void close() {
        tails.close();
    }
}
