package dev.attest.migration;

import dev.attest.payments.ImportContent;
import dev.attest.payments.Payments;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds the imports of the {@link Predecessors} that the new application lacks.
 *
 * @param backupOffsets by task, the position of the exported application in its import topic
 * @param backupTopicIds the IDs of that topic, as far as the backup states them
 */
record RepeatedImportCheck(
        ApplicationTasks tasks, Applications applications, List<Long> backupOffsets, List<String> backupTopicIds) {
    Optional<String> describeMissingImports(List<ImportLineage.Importer> importers, Predicate<String> isExportedId) {
        List<ImportRun.File> actual =
                applications.getHistory(tasks.getApplicationId()).listImportedFiles();
        List<String> orderedIds = new ArrayList<>();
        List<ImportRun.File> expected = new ArrayList<>();
        List<String> causes = new ArrayList<>();
        for (ImportLineage.Importer importer : importers) {
            String id = importer.id();
            boolean isExported = isExportedId.test(id);
            ImportAudit audit = id.equals(tasks.getApplicationId()) || (isExported && mayPrecedeImportTopic(id))
                    ? null
                    : auditApplication(
                            tasks.getCluster(),
                            applications,
                            id,
                            isExported ? backupOffsets : Collections.nCopies(backupOffsets.size(), 0L),
                            isExported ? backupTopicIds : List.of(),
                            !isExported);
            String unknownRows = audit == null
                    ? "its topics were deleted or recreated, or can have been since the backup. The same holds for its erasures"
                    : audit.describeUnknownRows();
            if (audit != null && importer.isOrderKnown()) {
                orderedIds.add(id);
                if (isExported) {
                    expected.addAll(ImportAudit.listRevertedFiles(
                            applications.getHistory(id).listImportedFiles(), actual));
                }
                expected.addAll(audit.listFiles());
            } else if (audit != null && !audit.listFiles().isEmpty()) {
                causes.add(
                        "The order of the dump and the imports of application " + id
                                + " is unknown. Do not repeat a file that precedes the dump: its totals would replace newer ones");
            }
            if (unknownRows != null) {
                causes.add("The imports of application " + id + " are not all known: " + unknownRows);
            }
        }
        List<String> missing = ImportAudit.listMissingFiles(expected, actual).stream()
                .map(file -> file.name() + " (" + file.partitioner() + ")")
                .toList();
        if (!missing.isEmpty()) {
            causes.add(missing.size() + " file(s) of " + String.join(" and ", orderedIds)
                    + " are missing, in this order: " + ImportReceipts.formatNames(missing));
        }
        return PlanReview.joinFindings(
                        causes.stream(),
                        "Repeat its imports since the backup; once the replay has begun, that needs a new application")
                .map(description -> "The old application can have rows that this one lacks. " + description);
    }

    /** A backup of release 0.4.0 does not name its import topic. It is not older than its stream time, which the tasks have now. */
    private boolean mayPrecedeImportTopic(String id) {
        if (!backupTopicIds.isEmpty()) {
            return false;
        }
        long streamTimeMs = tasks.readLastProgress().stream()
                .mapToLong(InputProgress::streamTimeMs)
                .max()
                .orElse(0);
        return tasks.getCluster()
                .findTopic(Payments.IMPORTS.resolveName(id))
                .flatMap(applications.getHistory(id)::findPinTimeMs)
                .filter(timeMs -> timeMs > streamTimeMs)
                .isPresent();
    }

    /** Returns null if nothing shows how far the import topic of {@code id} was written. */
    static @Nullable ImportAudit auditApplication(
            Cluster cluster,
            Applications applications,
            String id,
            List<Long> startOffsets,
            List<String> startTopicIds,
            boolean acceptsBackup) {
        int taskCount = startOffsets.size();
        String name = Payments.IMPORTS.resolveName(id);
        TopicView topic = cluster.findTopic(name).orElse(null);
        List<ImportRun> runs = applications.getHistory(id).listRuns();
        Map<TopicPartition, Long> published = cluster.fetchGroupOffsets(id);
        if (Stream.concat(
                                        Stream.concat(
                                                startTopicIds.stream(),
                                                runs.stream().map(ImportRun::topicId)),
                                        Stream.ofNullable(topic)
                                                .map(view -> view.id().toString()))
                                .distinct()
                                .count()
                        > 1
                || (topic == null ? published.isEmpty() : topic.partitionCount() != taskCount)
                || runs.stream().anyMatch(run -> run.startOffsets().size() != taskCount)) {
            return null;
        }
        long[] logStarts = topic == null ? new long[taskCount] : topic.fetchOffsets(Cluster.Bound.LOG_START);
        long[] logEnds = topic == null ? new long[taskCount] : topic.fetchOffsets(Cluster.Bound.STABLE_OFFSET);
        List<Long> endOffsets = IntStream.range(0, taskCount)
                .mapToObj(task -> Math.max(published.getOrDefault(new TopicPartition(name, task), 0L), logEnds[task]))
                .toList();
        if (IntStream.range(0, taskCount).anyMatch(task -> endOffsets.get(task) < startOffsets.get(task))) {
            return null;
        }
        return new ImportAudit(
                runs,
                startOffsets,
                endOffsets,
                acceptsBackup,
                (task, range) -> topic == null
                        || logStarts[task] > range.start()
                        || logEnds[task] < range.end()
                        || topic.hasRecord(
                                task,
                                range.start(),
                                range.end(),
                                record -> record.value() != null && ImportContent.hasRows(record.value())));
    }
}
