package dev.attest.migration;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltNote;
import dev.attest.log.Log;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Records, in the halts of the applications that one has replaced, what their resume cannot find after its reset. */
record ResetNotes(Cluster cluster, Applications applications, String applicationId) {
    /** Call it before the first topic of {@code applicationId} is deleted. It can be repeated. */
    void annotatePredecessors() {
        if (applications.isApplication(applicationId)) {
            var unused = applications.listOthers(applicationId, this::annotateApplication);
        }
    }

    /** Returns whether {@code id} is a predecessor. */
    private boolean annotateApplication(String id) {
        Set<String> successorIds = applications.listSuccessors(id);
        // This record outlasts the predecessor's control topic.
        boolean isRecorded =
                applications.getHistory(applicationId).hasPredecessor(id).orElse(false);
        if (successorIds.isEmpty() && !isRecorded) {
            return false;
        }
        ApplicationMetadata own = applications.getMetadata(applicationId);
        Optional<ApplicationMetadata> other = applications.findMetadata(id);
        // An earlier reset can have deleted a record of the succession.
        boolean isPredecessor = isRecorded
                || successorIds.contains(applicationId)
                || (other.filter(metadata -> own.findOutputTopic()
                                                .filter(metadata::usesTopic)
                                                .isPresent()
                                        && own.streamInputTopics().anyMatch(metadata::usesTopic))
                                .isPresent()
                        && !applications.listSuccessors(applicationId).contains(id));
        if (!isPredecessor) {
            return false;
        }
        Set<HaltNote> notes = EnumSet.of(HaltNote.OTHER_OUTPUT, HaltNote.IMPORTS_RESET);
        notes.removeIf(note -> listHalts(applicationId, own, note).isEmpty());
        var ownFiles = applications.getHistory(applicationId).listImportedFiles();
        var otherFiles = applications.getHistory(id).listImportedFiles();
        // A repeated file with totals reverts the predecessor's later ones, unless those were repeated after it.
        var revertedFiles = ImportAudit.listMissingFiles(ImportAudit.listRevertedFiles(otherFiles, ownFiles), ownFiles);
        if (!ImportAudit.listMissingFiles(ownFiles, otherFiles).isEmpty()
                || !revertedFiles.isEmpty()
                || hasErasure(own, id)
                || mayHaveUnrecordedImports(own)) {
            notes.add(HaltNote.IMPORTS_RESET);
        }
        notes.addAll(Set.of(HaltNote.DIVERGED, HaltNote.REPLACED));
        List<ControlRecord.Halt> halts = other.map(metadata -> listHalts(id, metadata, HaltNote.REPLACED))
                .orElse(List.of());
        Set<Integer> haltedTasks =
                halts.stream().map(ControlRecord.Halt::partition).collect(Collectors.toSet());
        if (other.isEmpty() || !halts.isEmpty()) {
            try (Log log = cluster.openWritingLog(id)) {
                ApplicationFence.appendHaltCopies(
                        cluster, log, id, applicationId, task -> other.isEmpty() || haltedTasks.contains(task), notes);
                ApplicationFence.appendHalts(cluster, log, id, halts.stream().map(halt -> halt.withNotes(notes)));
            }
        }
        return true;
    }

    /** A resume repeats no erasure of another application. */
    private boolean hasErasure(ApplicationMetadata own, String predecessorId) {
        return IntStream.range(0, own.getTaskCount(applicationId))
                .boxed()
                .flatMap(task -> own.control().getErasures().getTombstones(task).values().stream())
                .anyMatch(tombstone -> !tombstone.applicationId().equals(Optional.of(predecessorId)));
    }

    /** The record of the predecessors and those of the imports end together, with the control topic. */
    private boolean mayHaveUnrecordedImports(ApplicationMetadata own) {
        if (applications.getHistory(applicationId).hasPredecessorsRecord()) {
            return false;
        }
        ImportAudit audit = RepeatedImportCheck.auditApplication(
                cluster,
                applications,
                applicationId,
                Collections.nCopies(own.getTaskCount(applicationId), 0L),
                List.of(),
                /* acceptsBackup= */ true);
        return audit == null || audit.describeUnknownRows() != null;
    }

    static List<ControlRecord.Halt> listHalts(String id, ApplicationMetadata metadata, HaltNote note) {
        return IntStream.range(0, metadata.getTaskCount(id))
                .boxed()
                .flatMap(task ->
                        Stream.ofNullable(metadata.control().getTask(task).halt()))
                .filter(halt -> halt.hasNote(note))
                .toList();
    }
}
