package dev.attest.control;

import dev.attest.program.Erasure;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Requests one erasure, and waits for the report of every task. The tasks finish it even if the caller ends. */
public final class ErasureCall {
    private final String subjectHash;
    private final Supplier<UUID> ids;
    private Erasure erasure;
    private final int taskCount;
    private final ControlView control;
    private final Reconciler reconciler;
    private boolean hasSeenRequest;
    private boolean isReported;

    /** Throws {@link IllegalStateException} if the feature level in {@code control}, which must be current, is too low. */
    public ErasureCall(
            String subjectHash,
            Supplier<UUID> ids,
            int taskCount,
            ControlWriter writer,
            ControlView control,
            Scheduling scheduling) {
        if (!control.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
            throw new IllegalStateException("an erasure needs feature level 4, but the application has level "
                    + control.getFeatureLevel().getNumber() + ". 'attest upgrade' shows what it waits for");
        }
        this.subjectHash = subjectHash;
        this.ids = ids;
        erasure = Erasure.createRequest(ids.get(), subjectHash);
        this.taskCount = taskCount;
        this.control = control;
        reconciler = new Reconciler(writer, control, scheduling);
    }

    /** Returns whether every task has committed and published the erasure. */
    public boolean poll() {
        List<Erasure> requests = control.getErasures().listRequests();
        boolean isLive = requests.contains(erasure);
        isReported |= listPendingTasks(erasure).isEmpty();
        if (hasSeenRequest && !isLive && !isReported) {
            // Kafka has lost the request, or later reports have replaced those for which another caller has removed it.
            erasure = Erasure.createRequest(ids.get(), subjectHash);
            hasSeenRequest = false;
        }
        hasSeenRequest |= isLive;
        if (!reconciler.pollReady()) {
            return false;
        }
        if (!hasSeenRequest && !isReported) {
            reconciler.append(new ControlRecord.ErasureRequest(erasure));
        } else if (isReported && isLive) {
            requests.stream()
                    .filter(request ->
                            request.equals(erasure) || listPendingTasks(request).isEmpty())
                    .forEach(request -> reconciler.appendTombstone(new ControlRecord.ErasureRequest(request)));
        }
        return isReported && !isLive;
    }

    public List<Integer> listPendingTasks() {
        return listPendingTasks(erasure);
    }

    private List<Integer> listPendingTasks(Erasure request) {
        return IntStream.range(0, taskCount)
                .filter(task -> !control.getErasures().isReported(task, request.id()))
                .boxed()
                .toList();
    }

    /** Returns, by task, the tombstone of each task that had entries. It follows a successful {@link #poll}. */
    public SortedMap<Integer, Erasure> getTombstones() {
        SortedMap<Integer, Erasure> tombstones = new TreeMap<>();
        for (int task = 0; task < taskCount; task++) {
            Erasure tombstone = control.getErasures().getTombstones(task).get(erasure.id());
            if (tombstone != null) {
                tombstones.put(task, tombstone);
            }
        }
        return tombstones;
    }
}
