package dev.attest.cli.importer;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.state.ControlSnapshot;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.HaltNote;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.AuthorizationException;

/** Records, in the halts of the applications that one has replaced, what their resume cannot find after its reset. */
public final class ResetNotes {
    private final ConnectionOptions connection;
    private final RangeReader reader;
    private final Log log;
    private final String applicationId;

    private ResetNotes(ConnectionOptions connection, RangeReader reader, Log log, String applicationId) {
        this.connection = connection;
        this.reader = reader;
        this.log = log;
        this.applicationId = applicationId;
    }

    /** Call it before the first topic of {@code applicationId} is deleted. It can be repeated. */
    public static void annotatePredecessors(ConnectionOptions connection, Admin admin, String applicationId) {
        Set<String> topicNames =
                new HashSet<>(ClusterAdmin.getResult(admin.listTopics().names()));
        List<String> otherIds = Predecessors.streamApplicationIds(topicNames)
                .filter(id -> !id.equals(applicationId))
                .toList();
        if (otherIds.isEmpty() || !Predecessors.isApplication(applicationId, topicNames)) {
            return;
        }
        try (RangeReader reader = new RangeReader(connection);
                Log log = KafkaLog.connect(connection.createConfig(), applicationId)) {
            ResetNotes notes = new ResetNotes(connection, reader, log, applicationId);
            for (String id : otherIds) {
                try {
                    notes.annotateApplication(id);
                } catch (AuthorizationException e) {
                    // It belongs to another Kafka user.
                } catch (RuntimeException e) {
                    Predecessors.rethrowUnlessDeleted(e, id, admin, topicNames);
                }
            }
        }
    }

    private void annotateApplication(String id) {
        Set<String> successorIds = Predecessors.listSuccessors(reader, id);
        if (successorIds.isEmpty()) {
            return;
        }
        ApplicationMetadata own = readMetadata(applicationId);
        ApplicationMetadata other = readMetadata(id);
        boolean sharesOutput = own.findOutputTopic().filter(other::usesTopic).isPresent();
        // An earlier reset can have deleted a record of the succession.
        boolean isPredecessor = successorIds.contains(applicationId)
                || (sharesOutput
                        && own.streamInputTopics().anyMatch(other::usesTopic)
                        && !Predecessors.listSuccessors(reader, applicationId).contains(id));
        if (!isPredecessor) {
            return;
        }
        Set<HaltNote> notes = EnumSet.of(HaltNote.OTHER_OUTPUT, HaltNote.IMPORTS_RESET);
        notes.removeIf(note -> listHalts(applicationId, own, note).isEmpty());
        var ownFiles = ImportHistory.readHistory(reader, applicationId).listImportedFiles();
        var otherFiles = ImportHistory.readHistory(reader, id).listImportedFiles();
        // A repeated file with totals reverts the predecessor's later ones, unless those were repeated after it.
        var revertedFiles = ImportAudit.listMissingFiles(ImportAudit.listRevertedFiles(otherFiles, ownFiles), ownFiles);
        if (!ImportAudit.listMissingFiles(ownFiles, otherFiles).isEmpty() || !revertedFiles.isEmpty()) {
            notes.add(HaltNote.IMPORTS_RESET);
        }
        if (!notes.isEmpty()) {
            writeNotes(Topics.createInternal(id), listHalts(id, other, HaltNote.REPLACED), notes);
        }
    }

    private void writeNotes(Topics topics, List<ControlRecord.Halt> halts, Set<HaltNote> notes) {
        try (Log writingLog = KafkaLog.connectForWriting(connection.createConfig(), topics)) {
            ControlWriter writer = new ControlWriter(writingLog, topics.getControl());
            ApplicationFence.waitForAll(
                    "an append to " + topics.getControl(),
                    halts.stream().map(halt -> writer.append(halt.withNotes(notes))));
        }
    }

    static List<ControlRecord.Halt> listHalts(String id, ApplicationMetadata metadata, HaltNote note) {
        return IntStream.range(0, metadata.getTaskCount(id))
                .boxed()
                .flatMap(task ->
                        Stream.ofNullable(metadata.control().getTask(task).halt()))
                .filter(halt -> halt.hasNote(note))
                .toList();
    }

    private ApplicationMetadata readMetadata(String id) {
        return new ApplicationMetadata(new ControlSnapshot(log, Topics.createInternal(id)).getView());
    }
}
