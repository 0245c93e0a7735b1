package dev.attest.task;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.ControlWriter;
import dev.attest.control.Erasures;
import dev.attest.execution.ErasureTombstones;
import dev.attest.program.Erasure;
import dev.attest.program.ErasureQueue;
import dev.attest.runtime.Request;
import dev.attest.snapshot.StoredErasure;
import dev.attest.store.CommitField;
import dev.attest.store.InputProgress;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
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

    private final int partition;
    private final ErasureQueue queue;
    private final WorkerContext context;
    private final TaskHost host;
    private final ControlView control;
    private final Set<UUID> knownRequests = new HashSet<>();
    private final Set<UUID> knownTombstones = new HashSet<>();

    /** Those of the acquired state that the control topic has lost. A replay from an earlier state needs them. */
    private final List<Erasure> lostTombstones;

    private List<ErasureQueue.Outcome> sealed;
    private List<ErasureQueue.Outcome> committed;
    private @Nullable Request<Long> publication;

    /** The {@link Erasures#getVersion} for which nothing remains to be done. */
    private long handledVersion;

    TaskErasures(
            int partition,
            InputProgress progress,
            StateReader state,
            ErasureQueue queue,
            WorkerContext context,
            TaskHost host) {
        this.partition = partition;
        this.queue = queue;
        this.context = context;
        this.host = host;
        control = context.ownership().control();
        Applied applied = progress.findField(FIELD);
        sealed = applied == null ? List.of() : applied.outcomes();
        committed = sealed;
        lostTombstones = context.program().supportsErasure()
                ? ErasureTombstones.listTombstones(state).stream()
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
        boolean isNeeded = context.program().supportsErasure()
                && (!erasures.listRequests().isEmpty()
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
                queue.addErasure(tombstone);
            }
        }
        for (Erasure request : erasures.listRequests()) {
            if (!knownTombstones.contains(request.id()) && knownRequests.add(request.id())) {
                queue.addErasure(request);
            }
        }
        if (publication == null || (publication.poll() && publication.getResult() < control.getPosition())) {
            publication = startPublication(erasures);
            handledVersion = publication == null ? version : -1;
        }
    }

    private @Nullable Request<Long> startPublication(Erasures erasures) {
        ControlWriter writer =
                new ControlWriter(context.log(), context.program().getTopics().getControl());
        List<Erasure> unpublished = Stream.concat(
                        committed.stream()
                                .filter(outcome -> !isPublished(outcome, erasures))
                                .map(outcome -> outcome.tombstone().orElseThrow()),
                        lostTombstones.stream()
                                .filter(tombstone ->
                                        !erasures.getTombstones(partition).containsKey(tombstone.id())))
                .limit(1)
                .toList();
        if (!unpublished.isEmpty()) {
            Erasure tombstone = unpublished.get(0);
            StoredErasure stored = new StoredErasure(
                    partition,
                    tombstone,
                    context.monitor().getChangelog().id(),
                    control.getReplacedChangelogs().stream().sorted().toList());
            return new Request<>(
                    "publish an erasure of task " + partition,
                    host,
                    () -> stored.writeTo(context.snapshots(), context.settings().applicationId())
                            .thenCompose(
                                    unused -> writer.append(new ControlRecord.CommittedErasure(partition, tombstone))));
        }
        List<UUID> requestIds = erasures.listRequests().stream()
                .map(Erasure::id)
                .filter(id ->
                        committed.stream().anyMatch(outcome -> outcome.id().equals(id)))
                .toList();
        return requestIds.stream().allMatch(id -> erasures.isReported(partition, id))
                ? null
                : new Request<>(
                        "report the erasures of task " + partition,
                        host,
                        () -> writer.append(new ControlRecord.ErasureReport(partition, requestIds)));
    }

    private boolean isPublished(ErasureQueue.Outcome outcome, Erasures erasures) {
        return outcome.tombstone()
                .map(tombstone ->
                        tombstone.equals(erasures.getTombstones(partition).get(tombstone.id())))
                .orElse(true);
    }

    /** Returns {@code progress} with the field of the next commit. It follows {@link dev.attest.program.Execution#drain}. */
    InputProgress saveField(InputProgress progress) {
        List<ErasureQueue.Outcome> staged = queue.drainOutcomes();
        if (!staged.isEmpty() || !sealed.isEmpty()) {
            sealed = Stream.concat(
                            sealed.stream()
                                    .filter(earlier -> isNeeded(earlier)
                                            && staged.stream()
                                                    .noneMatch(outcome ->
                                                            outcome.id().equals(earlier.id()))),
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
        return erasures.listRequests().stream().anyMatch(request -> request.id().equals(outcome.id()))
                || !isPublished(outcome, erasures)
                || control.getTask(partition).claims().size() != 1;
    }

    /** Follows the confirmation of the last sealed commit. */
    void recordCommit() {
        if (!committed.equals(sealed)) {
            committed = sealed;
            handledVersion = -1;
            host.scheduleStep(0);
        }
    }
}
