package dev.attest.migration;

import dev.attest.log.OffsetRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Accounts for each offset of one application's import topic since a backup, by its {@link ImportHistory} or by the record itself. */
final class ImportAudit {
    private final List<Long> startOffsets;
    private final List<Long> endOffsets;
    private final BiPredicate<Integer, OffsetRange> mayHaveRows;
    private final List<ImportRun.File> files = new ArrayList<>();
    private final List<Span> explainedSpans = new ArrayList<>();
    private @Nullable String unknownRows;

    private record Span(List<Long> startOffsets, List<Long> endOffsets) {}

    /**
     * @param startOffsets by partition, the first offset that the backup does not reflect
     * @param acceptsBackup whether a restore among {@code runs} is the application's initial state, which the backup replaces
     * @param mayHaveRows whether a range of a partition has rows, or deleted records
     */
    ImportAudit(
            List<ImportRun> runs,
            List<Long> startOffsets,
            List<Long> endOffsets,
            boolean acceptsBackup,
            BiPredicate<Integer, OffsetRange> mayHaveRows) {
        this.startOffsets = startOffsets;
        this.endOffsets = endOffsets;
        this.mayHaveRows = mayHaveRows;
        for (int index = 0; index < runs.size(); index++) {
            ImportRun run = runs.get(index);
            addRun(
                    run,
                    runs.stream()
                            .skip(index)
                            .filter(later -> later.completesRun(run))
                            .findFirst()
                            .orElse(null),
                    acceptsBackup);
        }
        for (int partition = 0; partition < startOffsets.size() && unknownRows == null; partition++) {
            checkGaps(partition);
        }
    }

    /** Returns the files that the backup does not reflect completely, in the order of their imports. */
    List<ImportRun.File> listFiles() {
        return files;
    }

    /** Describes rows since the backup that {@link #listFiles} can lack, or returns null. */
    @Nullable
    String describeUnknownRows() {
        return unknownRows;
    }

    /**
     * Returns those of {@code expected} that must follow {@code actual}, in order. A total replaces an earlier one, so files
     * with totals count only in the same order.
     */
    static List<ImportRun.File> listMissingFiles(List<ImportRun.File> expected, List<ImportRun.File> actual) {
        Map<String, Integer> lastIndexes = new HashMap<>();
        IntStream.range(0, actual.size())
                .forEach(index -> lastIndexes.put(actual.get(index).getContentKey(), index));
        Map<String, ImportRun.File> lastImports = new LinkedHashMap<>();
        for (ImportRun.File file : expected) {
            lastImports.remove(file.getContentKey());
            lastImports.put(file.getContentKey(), file);
        }
        List<ImportRun.File> missing = new ArrayList<>();
        int minTotalsIndex = 0;
        for (ImportRun.File file : lastImports.values()) {
            int index = lastIndexes.getOrDefault(file.getContentKey(), -1);
            boolean isMissing = index < (file.hasTotals() ? minTotalsIndex : 0);
            if (isMissing) {
                missing.add(file);
            }
            if (file.hasTotals()) {
                minTotalsIndex = isMissing ? Integer.MAX_VALUE : index;
            }
        }
        return missing;
    }

    /** Returns the files with totals in {@code history}, from the first one that {@code actual} repeats, which reverts the later ones. */
    static List<ImportRun.File> listRevertedFiles(List<ImportRun.File> history, List<ImportRun.File> actual) {
        Set<String> repeatedKeys =
                actual.stream().map(ImportRun.File::getContentKey).collect(Collectors.toSet());
        return history.stream()
                .filter(ImportRun.File::hasTotals)
                .dropWhile(file -> !repeatedKeys.contains(file.getContentKey()))
                .toList();
    }

    private void addRun(ImportRun run, @Nullable ImportRun completion, boolean acceptsBackup) {
        List<Long> laterOffsets = completion == null ? endOffsets : completion.endOffsets();
        Span span = new Span(run.startOffsets(), run.endOffsets().isEmpty() ? laterOffsets : run.endOffsets());
        List<Integer> partitions = IntStream.range(0, startOffsets.size())
                .filter(partition -> span.endOffsets().get(partition) > startOffsets.get(partition))
                .boxed()
                .toList();
        if (partitions.isEmpty()) {
            return;
        }
        boolean isEndedCutover =
                run.files().isEmpty() && !run.hasBackup() && !run.endOffsets().isEmpty();
        if (isEndedCutover) {
            explainedSpans.add(span);
        } else if (completion != null && (acceptsBackup || !run.hasBackup())) {
            explainedSpans.add(span);
            files.addAll(completion.files());
        } else if (partitions.stream()
                .anyMatch(partition -> mayHaveRows(
                        partition,
                        span.startOffsets().get(partition),
                        span.endOffsets().get(partition)))) {
            unknownRows = run.hasBackup()
                    ? "it has imported a backup"
                    : "a command has not succeeded"
                            + run.listNames().stream()
                                    .findFirst()
                                    .map(name -> " with file " + name)
                                    .orElse("");
        }
    }

    private void checkGaps(int partition) {
        List<Span> spans = new ArrayList<>(explainedSpans);
        spans.sort(Comparator.comparing(span -> span.startOffsets().get(partition)));
        spans.add(new Span(endOffsets, endOffsets));
        long offset = startOffsets.get(partition);
        for (Span span : spans) {
            if (mayHaveRows(partition, offset, span.startOffsets().get(partition))) {
                unknownRows = "no recorded command has written partition " + partition
                        + " of its import topic from offset " + offset;
                return;
            }
            offset = Math.max(offset, span.endOffsets().get(partition));
        }
    }

    private boolean mayHaveRows(int partition, long startOffset, long endOffset) {
        long firstOffset = Math.max(startOffset, startOffsets.get(partition));
        return firstOffset < endOffset && mayHaveRows.test(partition, new OffsetRange(firstOffset, endOffset));
    }
}
