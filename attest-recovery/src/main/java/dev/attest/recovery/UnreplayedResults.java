package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of one input partition's mirrored results among those of several producers. Another producer's record can
 * have the merchant, the ID and the timestamp of a mirrored one. But the results cover a prefix of the source's input, so only
 * the mirror writes no record with a result after one without.
 */
final class UnreplayedResults {
    /** A producer whose records have this many consecutive results is a mirror, even if it has also written others. */
    private static final int MIRROR_RUN_LENGTH = 8;

    private static final class Result {
        final RecordSummary summary;
        final int index;
        boolean isPaired;

        Result(RecordSummary summary, int index) {
            this.summary = summary;
            this.index = index;
        }
    }

    private record Pair(int recordIndex, RecordSummary record, Result result) {}

    private final boolean comparesTimestamps;
    private final Map<Object, List<Result>> resultsByKey = new HashMap<>();
    private final List<RecordSummary> records = new ArrayList<>();
    private final Map<Long, List<Integer>> recordIndexesByProducer = new LinkedHashMap<>();

    /** The pairs of producers that are not known to be the mirror. */
    private final List<Pair> unprovenPairs = new ArrayList<>();

    /** The ranges of {@link #addPairedRecord}, by the number of {@link #records} before each. */
    private final Map<Integer, OffsetRange> pairedRanges = new HashMap<>();

    private int resultCount;
    private OptionalLong suspectOffset = OptionalLong.empty();

    UnreplayedResults(boolean comparesTimestamps) {
        this.comparesTimestamps = comparesTimestamps;
    }

    void addResult(RecordSummary result) {
        resultsByKey
                .computeIfAbsent(selectKey(result, result.id()), key -> new ArrayList<>(1))
                .add(new Result(result, resultCount++));
    }

    void addRecord(RecordSummary record, long producerId) {
        recordIndexesByProducer
                .computeIfAbsent(producerId, key -> new ArrayList<>())
                .add(records.size());
        records.add(record);
    }

    /** Adds the next record, whose result the caller has found and does not add. */
    void addPairedRecord(long offset) {
        pairedRanges.merge(
                records.size(),
                new OffsetRange(offset, offset + 1),
                (earlier, next) -> new OffsetRange(earlier.start(), next.end()));
    }

    /** Follows {@link #pairRecords}. */
    boolean hasUnpairedResult() {
        return resultsByKey.values().stream().flatMap(List::stream).anyMatch(result -> !result.isPaired);
    }

    boolean hasRecords() {
        return !records.isEmpty();
    }

    /** A rejection has no ID. */
    private Object selectKey(RecordSummary record, @Nullable String id) {
        return id != null ? id : comparesTimestamps ? (Object) record.timestampMs() : (Object) record.keyHash();
    }

    /**
     * Returns the offsets of the records that have results.
     *
     * @param mirrorIds producers that are known to be the mirror
     * @param isOrdered whether the results have the order of the source's input
     */
    List<OffsetRange> pairRecords(Set<Long> mirrorIds, boolean isOrdered) {
        Map<Long, Long> matchCounts = new HashMap<>();
        recordIndexesByProducer.forEach((producerId, indexes) -> matchCounts.put(
                producerId,
                indexes.stream()
                        .filter(index -> findResult(records.get(index)) != null)
                        .count()));
        boolean[] hasResult = new boolean[records.size()];
        recordIndexesByProducer.entrySet().stream()
                .sorted(Comparator.comparing(
                                (Map.Entry<Long, List<Integer>> entry) -> !mirrorIds.contains(entry.getKey()))
                        .thenComparingLong(entry -> -matchCounts.getOrDefault(entry.getKey(), 0L)))
                .forEachOrdered(
                        entry -> pairProducer(entry.getKey(), entry.getValue(), mirrorIds.contains(entry.getKey()))
                                .forEach(pair -> hasResult[pair.recordIndex()] = true));
        // A mirror copies in order, so it has no record after the first one that it lacks.
        int firstMissingIndex = resultsByKey.values().stream()
                .flatMap(List::stream)
                .filter(result -> isOrdered && !result.isPaired && result.summary.id() != null)
                .mapToInt(result -> result.index)
                .min()
                .orElse(resultCount);
        unprovenPairs.stream()
                .filter(pair -> pair.result().index > firstMissingIndex)
                // This cluster has written such a result after an earlier failover.
                .filter(pair ->
                        pair.result().summary.inputOffset() != pair.record().inputOffset())
                .forEach(pair -> hasResult[pair.recordIndex()] = false);
        return listRanges(hasResult);
    }

    private List<OffsetRange> listRanges(boolean[] hasResult) {
        List<OffsetRange> ranges = new ArrayList<>();
        for (int index = 0; index <= records.size(); index++) {
            OffsetRange paired = pairedRanges.get(index);
            boolean extendsLast = index > 0 && hasResult[index - 1];
            if (paired != null) {
                addRange(ranges, paired, extendsLast);
            }
            if (index < records.size() && hasResult[index]) {
                long offset = records.get(index).inputOffset();
                addRange(ranges, new OffsetRange(offset, offset + 1), extendsLast || paired != null);
            }
        }
        return ranges;
    }

    private static void addRange(List<OffsetRange> ranges, OffsetRange range, boolean extendsLast) {
        ranges.add(
                extendsLast ? new OffsetRange(ranges.remove(ranges.size() - 1).start(), range.end()) : range);
    }

    private List<Pair> pairProducer(long producerId, List<Integer> indexes, boolean isKnownMirror) {
        List<Pair> pairs = new ArrayList<>();
        int runLength = 0;
        boolean isMirror = isKnownMirror;
        for (int index : indexes) {
            Result result = findResult(records.get(index));
            if (result != null) {
                boolean extendsRun =
                        runLength > 0 && pairs.get(pairs.size() - 1).result().index + 1 == result.index;
                runLength = extendsRun ? runLength + 1 : 1;
                isMirror |= runLength >= MIRROR_RUN_LENGTH;
                result.isPaired = true;
                pairs.add(new Pair(index, records.get(index), result));
            } else {
                runLength = 0;
            }
        }
        // A wrong pair of a valid payment and a rejection would lose that payment. Producers without an ID cannot be
        // told apart.
        while (!(isMirror && producerId >= 0) && !pairs.isEmpty() && !isCertain(pairs.get(pairs.size() - 1))) {
            pairs.remove(pairs.size() - 1).result().isPaired = false;
        }
        if (pairs.isEmpty() || pairs.get(pairs.size() - 1).recordIndex() == indexes.get(pairs.size() - 1)) {
            unprovenPairs.addAll(isMirror ? List.of() : pairs);
            return pairs;
        }
        if (isMirror) {
            suspectOffset = OptionalLong.of(pairs.get(pairs.size() - 1).record().inputOffset());
            return pairs;
        }
        pairs.forEach(pair -> pair.result().isPaired = false);
        return List.of();
    }

    private boolean isCertain(Pair pair) {
        return pair.result().summary.isCertainResultOf(pair.record(), comparesTimestamps);
    }

    private @Nullable Result findResult(RecordSummary record) {
        return Stream.of(selectKey(record, record.id()), selectKey(record, null))
                .flatMap(key -> resultsByKey.getOrDefault(key, List.of()).stream())
                .filter(result -> !result.isPaired && result.summary.isResultOf(record, comparesTimestamps))
                .findFirst()
                .orElse(null);
    }

    /** Returns the offset of a record with a result that a mirror has written after one without, after {@link #pairRecords}. */
    OptionalLong getSuspectOffset() {
        return suspectOffset;
    }
}
