package dev.attest.control;

import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Follows the control topic. One thread calls {@link #poll}; the view is thread-safe. */
public final class ControlReader implements ControlView, AutoCloseable {
    /** Below the topic's {@code delete.retention.ms}: a reader that was idle for longer can miss tombstones. */
    private static final long RELOAD_AFTER_MS = 600_000;

    private final Log log;
    private final TopicPartition partition;
    private final Scheduling scheduling;
    private final LogReader reader;
    private volatile ControlState visible = new ControlState();
    private ControlState loading = visible;
    private Cursor cursor;
    private @Nullable Request<OffsetRange> endRequest;
    private volatile @Nullable String cursorFailure;
    private long lastBatchMs;

    public ControlReader(Log log, TopicPartition partition, Scheduling scheduling) {
        this.log = log;
        this.partition = partition;
        this.scheduling = scheduling;
        reader = log.openReader(LogReader.Purpose.CONTROL);
        cursor = openCursor();
    }

    private Cursor openCursor() {
        lastBatchMs = scheduling.getNowMs();
        requestEnd();
        return reader.openCursor(partition, new InputPosition(LogReader.EARLIEST, -1), scheduling::wake);
    }

    /** Makes {@link #isCaughtUp} false until the reader has passed the log end as of now. */
    public void requestEnd() {
        endRequest = new Request<>("find the end of " + partition, scheduling, () -> log.getOffsets(partition));
    }

    public boolean isCaughtUp() {
        return endRequest == null;
    }

    /** Returns why the view cannot be trusted, or null. Read it after {@link #getPosition}. Thread-safe. */
    public @Nullable String getFault() {
        return cursorFailure != null ? cursorFailure : visible.getReadError();
    }

    /** Applies the fetched records and reports each changed partition. */
    public void poll(IntConsumer onTaskChanged) {
        if (cursorFailure != null) {
            return;
        }
        if (scheduling.getNowMs() - lastBatchMs > RELOAD_AFTER_MS) {
            cursor.close();
            loading = new ControlState();
            loading.raiseFeatureLevel(visible.getFeatureLevel());
            cursor = openCursor();
        }
        try {
            for (Cursor.Batch batch = cursor.poll(); batch != null; batch = cursor.poll()) {
                lastBatchMs = scheduling.getNowMs();
                loading.apply(batch, loading == visible ? onTaskChanged : changed -> {});
            }
        } catch (LogException e) {
            cursorFailure = "cannot read " + partition.topic() + ", so claims can be missing: " + e.getMessage()
                    + ". Restart the worker after repairing the log";
        }
        if (endRequest != null && endRequest.poll() && hasRead(endRequest.getResult())) {
            endRequest = null;
            if (loading != visible) {
                visible = loading;
                visible.listPartitions().forEach(onTaskChanged::accept);
            }
        }
    }

    private boolean hasRead(OffsetRange range) {
        return range.start() == range.end() || loading.getPosition() >= range.end();
    }

    @Override
    public long getPosition() {
        return visible.getPosition();
    }

    @Override
    public TaskControl getTask(int partition) {
        return visible.getTask(partition);
    }

    @Override
    public long getTaskChangePosition() {
        return visible.getTaskChangePosition();
    }

    @Override
    public List<Logged<ControlRecord.Beacon>> getRecentBeacons() {
        return visible.getRecentBeacons();
    }

    @Override
    public List<ControlRecord.Identity> getIdentities() {
        return visible.getIdentities();
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return visible.getFeatureLevel();
    }

    @Override
    public void close() {
        cursor.close();
        reader.close();
    }
}
