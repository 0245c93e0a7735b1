package dev.attest.migration;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the imports of other applications relative to a snapshot and to each other.
 *
 * @param exportedId null unless the snapshot is a backup that names its application
 * @param isForeignSnapshot whether the old system is known not to be an attest application
 */
record ImportLineage(List<Long> snapshotOffsets, @Nullable String exportedId, boolean isForeignSnapshot) {
    /**
     * An application on the same input. Both offset lists are by task, and empty if its changelog is unreadable.
     *
     * @param successorIds the applications that have replaced it, transitively
     * @param hasBackup whether it has restored a backup
     */
    record Candidate(
            String id, Set<String> successorIds, boolean hasBackup, List<Long> startOffsets, List<Long> endOffsets) {}

    /** Unless {@code isOrderKnown}, repeating a file of application {@code id} can replace a newer total. */
    record Importer(String id, boolean isOrderKnown) {}

    /** Returns those of {@code candidates} that can have imported rows after the snapshot, oldest first. */
    List<Importer> listImporters(Collection<Candidate> candidates) {
        List<Importer> importers = new ArrayList<>();
        Set<String> descendantIds = Set.of();
        List<Candidate> others = new ArrayList<>();
        for (Candidate candidate : candidates) {
            if (candidate.id().equals(exportedId)) {
                importers.add(new Importer(candidate.id(), true));
                descendantIds = candidate.successorIds();
            } else {
                others.add(candidate);
            }
        }
        others.sort(
                Comparator.comparingInt(candidate -> -candidate.successorIds().size()));
        Candidate previous = null;
        for (Candidate candidate : others) {
            boolean isDescendant = descendantIds.contains(candidate.id());
            boolean isAncestor = exportedId != null && candidate.successorIds().contains(exportedId);
            if (isAncestor || (!isDescendant && endsBeforeSnapshot(candidate))) {
                continue;
            }
            importers.add(new Importer(
                    candidate.id(),
                    continuesSnapshot(candidate, isDescendant)
                            && (previous == null || previous.successorIds().contains(candidate.id()))));
            previous = candidate;
        }
        return importers;
    }

    /** An application that ends exactly at a backup can be its source, and can have imported rows since. */
    private boolean endsBeforeSnapshot(Candidate candidate) {
        return isAtMost(candidate.endOffsets(), snapshotOffsets)
                && !candidate.startOffsets().equals(snapshotOffsets)
                && (isForeignSnapshot || !candidate.endOffsets().equals(snapshotOffsets));
    }

    /** Without a backup, its files include its own snapshot, whose totals are valid only at its start offsets. */
    private boolean continuesSnapshot(Candidate candidate, boolean isDescendant) {
        return candidate.hasBackup()
                ? isDescendant || isAtMost(snapshotOffsets, candidate.startOffsets())
                : exportedId == null && candidate.startOffsets().equals(snapshotOffsets);
    }

    private static boolean isAtMost(List<Long> offsets, List<Long> limits) {
        return offsets.size() == limits.size()
                && IntStream.range(0, offsets.size()).allMatch(task -> offsets.get(task) <= limits.get(task));
    }
}
