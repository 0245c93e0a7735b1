package dev.attest.cli.importer;

import dev.attest.config.ConfigurationException;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.log.OffsetRange;
import dev.attest.payments.ImportContent;
import dev.attest.payments.Payments;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Refuses a cut-over to an application that lacks an import of its {@link Predecessors}. */
record RepeatedImportCheck(Admin admin, RangeReader reader, String applicationId, int taskCount) {
    static final String OPTION = "--accept-missing-imports";

    private static final int MAX_LISTED_COUNT = 20;

    /** {@code backupOffsets} are the positions of the exported application in its import topic, and {@code snapshotOffsets} those in the input. */
    void requireImports(Predecessors predecessors, List<Long> backupOffsets, List<Long> snapshotOffsets) {
        requireImportsOf(predecessors.listImporters(snapshotOffsets), predecessors::isExported, backupOffsets);
    }

    /** Checks only {@code exportedId}, which has another input and so is not among the {@link Predecessors}. */
    void requireExportedImports(String exportedId, List<Long> backupOffsets) {
        requireImportsOf(List.of(new ImportLineage.Importer(exportedId, true)), exportedId::equals, backupOffsets);
    }

    private void requireImportsOf(
            List<ImportLineage.Importer> importers, Predicate<String> isExportedId, List<Long> backupOffsets) {
        List<ImportRun.File> actual =
                ImportHistory.readHistory(reader, applicationId).listImportedFiles();
        List<String> orderedIds = new ArrayList<>();
        List<ImportRun.File> expected = new ArrayList<>();
        List<String> causes = new ArrayList<>();
        for (ImportLineage.Importer importer : importers) {
            String id = importer.id();
            boolean isExported = isExportedId.test(id);
            ImportAudit audit = id.equals(applicationId)
                    ? null
                    : auditApplication(
                            id, isExported ? backupOffsets : Collections.nCopies(taskCount, 0L), !isExported);
            String unknownRows = audit == null ? "its topics were deleted or recreated" : audit.describeUnknownRows();
            if (audit != null && importer.isOrderKnown()) {
                orderedIds.add(id);
                if (isExported) {
                    expected.addAll(ImportAudit.listRevertedFiles(
                            ImportHistory.readHistory(reader, id).listImportedFiles(), actual));
                }
                expected.addAll(audit.listFiles());
            } else if (audit != null && !audit.listFiles().isEmpty()) {
                causes.add(
                        "The order of the snapshot and the imports of application " + id
                                + " is unknown. Do not repeat a file that precedes the snapshot: its totals would replace newer ones.");
            }
            if (unknownRows != null) {
                causes.add("The imports of application " + id + " are not all known: " + unknownRows + ".");
            }
        }
        List<ImportRun.File> missing = ImportAudit.listMissingFiles(expected, actual);
        if (!missing.isEmpty()) {
            causes.add(missing.size() + " file(s) of " + String.join(" and ", orderedIds)
                    + " are missing, in this order: "
                    + missing.stream()
                            .limit(MAX_LISTED_COUNT)
                            .map(file -> file.name() + " (" + file.partitioner() + ")")
                            .collect(Collectors.joining(", "))
                    + (missing.size() > MAX_LISTED_COUNT ? " and others." : "."));
        }
        if (!causes.isEmpty()) {
            throw new ConfigurationException(
                    "The old application can have rows that this one lacks. " + String.join(" ", causes)
                            + " Repeat its imports since the backup; once the replay has begun, that needs a new application."
                            + " If you have repeated them, or to omit them, pass " + OPTION);
        }
    }

    /** Returns null if nothing shows how far the import topic of {@code id} was written. */
    private @Nullable ImportAudit auditApplication(String id, List<Long> startOffsets, boolean acceptsBackup) {
        String topic = Payments.IMPORTS.resolveName(id);
        List<OffsetRange> retained = reader.fetchRanges(topic);
        List<ImportRun> runs = ImportHistory.readHistory(reader, id).listRuns();
        Set<String> topicIds = runs.stream().map(ImportRun::topicId).collect(Collectors.toCollection(HashSet::new));
        if (!retained.isEmpty()) {
            topicIds.add(ClusterAdmin.getResult(admin.describeTopics(List.of(topic))
                            .topicNameValues()
                            .get(topic))
                    .topicId()
                    .toString());
        }
        var published =
                ClusterAdmin.getResult(admin.listConsumerGroupOffsets(id).partitionsToOffsetAndMetadata());
        if (topicIds.size() > 1
                || (retained.isEmpty() ? published.isEmpty() : retained.size() != taskCount)
                || runs.stream().anyMatch(run -> run.startOffsets().size() != taskCount)) {
            return null;
        }
        List<Long> endOffsets = new ArrayList<>();
        for (int partition = 0; partition < taskCount; partition++) {
            OffsetAndMetadata offset = published.get(new TopicPartition(topic, partition));
            long endOffset = Math.max(
                    offset == null ? 0 : offset.offset(),
                    retained.isEmpty() ? 0 : retained.get(partition).end());
            if (endOffset < startOffsets.get(partition)) {
                return null;
            }
            endOffsets.add(endOffset);
        }
        return new ImportAudit(
                runs,
                startOffsets,
                endOffsets,
                acceptsBackup,
                (partition, range) -> retained.isEmpty()
                        || retained.get(partition).start() > range.start()
                        || retained.get(partition).end() < range.end()
                        || reader.hasRecord(
                                new TopicPartition(topic, partition),
                                range,
                                record -> record.value() != null && ImportContent.hasRows(record.value())));
    }
}
