package dev.attest.task;

import dev.attest.log.Cursor;
import dev.attest.log.LogReader;
import dev.attest.store.InputPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Fetches the first batches of each partition once. Every cursor of a partition starts where its first one did. */
final class RecordedInput implements LogReader {
    private static final int MAX_BATCH_COUNT = 16;

    private record Recording(Cursor source, List<Cursor.Batch> batches) {}

    private final LogReader reader;
    private final Map<TopicPartition, Recording> recordings = new LinkedHashMap<>();

    RecordedInput(LogReader reader) {
        this.reader = reader;
    }

    @Override
    public Cursor openCursor(TopicPartition partition, InputPosition start, Runnable wakeup) {
        return new ReplayCursor(recordings.computeIfAbsent(
                partition, unused -> new Recording(reader.openCursor(partition, start, wakeup), new ArrayList<>())));
    }

    /** Closes the cursors of the underlying reader, which stays open. */
    @Override
    public void close() {
        recordings.values().forEach(recording -> recording.source().close());
    }

    private static final class ReplayCursor implements Cursor {
        private final Recording recording;
        private int nextIndex;

        ReplayCursor(Recording recording) {
            this.recording = recording;
        }

        @Override
        public @Nullable Batch poll() {
            List<Batch> batches = recording.batches();
            if (nextIndex == batches.size()) {
                Batch batch = nextIndex < MAX_BATCH_COUNT ? recording.source().poll() : null;
                if (batch == null) {
                    return null;
                }
                batches.add(batch);
            }
            return batches.get(nextIndex++);
        }

        @Override
        public long getEndOffset() {
            return recording.source().getEndOffset();
        }

        @Override
        public void close() {}
    }
}
