package dev.attest.snapshot;

import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.runtime.Scheduling;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the tails of one snapshot or erasure. It omits one that Kafka does not return, because only another topic needs it. */
final class TailCollector implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TailCollector.class);
    private static final long TIMEOUT_MS = 30_000;

    private final LogReader reader;
    private final Scheduling scheduling;
    private final Map<String, TailReader> pendingReaders = new TreeMap<>();
    private final SortedMap<String, RecordTail> tails = new TreeMap<>();
    private final long deadlineMs;

    TailCollector(Log log, Map<TopicPartition, Long> endOffsets, int recordCount, Scheduling scheduling) {
        this.scheduling = scheduling;
        reader = log.openReader(LogReader.Purpose.INPUT);
        deadlineMs = scheduling.getNowMs() + TIMEOUT_MS;
        endOffsets.forEach((partition, endOffset) -> pendingReaders.put(
                partition.toString(), new TailReader(log, reader, partition, endOffset, recordCount, scheduling)));
    }

    /** Returns whether {@link #getTails} is complete. */
    boolean poll() {
        pendingReaders.entrySet().removeIf(entry -> pollReader(entry.getKey(), entry.getValue()));
        return pendingReaders.isEmpty();
    }

    private boolean pollReader(String partitionName, TailReader tailReader) {
        String failure = "a timeout of " + TIMEOUT_MS + " ms";
        try {
            RecordTail tail = tailReader.pollTail();
            if (tail != null) {
                tails.put(partitionName, tail);
                return true;
            } else if (!scheduling.hasReached(deadlineMs)) {
                return false;
            }
        } catch (LogException e) {
            failure = Job.describeFailure(e);
        }
        LOGGER.warn(
                "The next snapshot or erasure cannot be located in a mirror of {}, whose read has failed: {}",
                partitionName,
                failure);
        tailReader.close();
        return true;
    }

    /** Returns the tails by {@link TopicPartition#toString}. */
    SortedMap<String, RecordTail> getTails() {
        return tails;
    }

    @Override
    public void close() {
        pendingReaders.values().forEach(TailReader::close);
        reader.close();
    }
}
