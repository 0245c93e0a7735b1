package dev.attest.harness.check;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Each input's wait until a {@code read_committed} reader sees its result, grouped by when the wait began. */
public final class WaitRecorder {
    /** When a wait begins. */
    public enum Origin {
        /** When the checker's own {@code read_committed} reader receives the input. Needs no common clock. */
        INPUT_VISIBLE,
        /** At the input's timestamp, which adds the time that producing it took. */
        INPUT_TIMESTAMP
    }

    /** The waits that began in the interval from {@code startMs}. Percentiles are within 1%; the maximum is exact. */
    public record Summary(long startMs, long recordCount, long p50Ms, long p99Ms, long maxMs) {}

    private static final long BUCKET_MS = 100;

    private static final class Bucket {
        final Histogram histogram = new Histogram(2);
        final Map<Integer, Long> maxMsByPartition = new HashMap<>();
        long maxMs;
    }

    private final Origin origin;
    private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();

    WaitRecorder(Origin origin) {
        this.origin = origin;
    }

    synchronized void recordWait(int partition, long inputReadMs, long inputTimestampMs, long resultReadMs) {
        long startMs = origin == Origin.INPUT_VISIBLE ? inputReadMs : inputTimestampMs;
        long waitMs = Math.max(0, resultReadMs - startMs);
        Bucket bucket = buckets.computeIfAbsent(startMs - startMs % BUCKET_MS, unused -> new Bucket());
        bucket.histogram.recordValue(waitMs);
        bucket.maxMs = Math.max(bucket.maxMs, waitMs);
        bucket.maxMsByPartition.merge(partition, waitMs, Math::max);
    }

    public Summary summarizeAll() {
        return summarize(0, Long.MAX_VALUE);
    }

    /** Summarizes the waits that began between two epoch times, each rounded down to 100 ms. */
    public synchronized Summary summarize(long fromMs, long toMs) {
        Histogram histogram = new Histogram(2);
        long maxMs = 0;
        for (Bucket bucket : getBuckets(fromMs, toMs)) {
            histogram.add(bucket.histogram);
            maxMs = Math.max(maxMs, bucket.maxMs);
        }
        return new Summary(
                fromMs,
                histogram.getTotalCount(),
                Math.min(maxMs, histogram.getValueAtPercentile(50)),
                Math.min(maxMs, histogram.getValueAtPercentile(99)),
                maxMs);
    }

    /** Returns a {@code percentile}, from 0 to 100, of the waits that {@link #summarize} covers. */
    public synchronized long getPercentileMs(long fromMs, long toMs, double percentile) {
        Histogram histogram = new Histogram(2);
        getBuckets(fromMs, toMs).forEach(bucket -> histogram.add(bucket.histogram));
        return histogram.getValueAtPercentile(percentile);
    }

    /** Returns each partition's longest wait among those that {@link #summarize} covers. */
    public synchronized Map<Integer, Long> getMaxMsByPartition(long fromMs, long toMs) {
        Map<Integer, Long> maxima = new TreeMap<>();
        for (Bucket bucket : getBuckets(fromMs, toMs)) {
            bucket.maxMsByPartition.forEach((partition, maxMs) -> maxima.merge(partition, maxMs, Math::max));
        }
        return maxima;
    }

    private Collection<Bucket> getBuckets(long fromMs, long toMs) {
        return buckets.subMap(fromMs - fromMs % BUCKET_MS, toMs - toMs % BUCKET_MS)
                .values();
    }

    /** Returns one summary for each interval with a record. {@code intervalMs} is a multiple of 100. */
    public synchronized List<Summary> getSeries(long intervalMs) {
        return buckets.keySet().stream()
                .map(startMs -> startMs - startMs % intervalMs)
                .distinct()
                .map(startMs -> summarize(startMs, startMs + intervalMs))
                .toList();
    }
}
