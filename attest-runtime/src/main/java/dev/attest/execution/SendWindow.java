package dev.attest.execution;

import dev.attest.program.LogicalTime;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * What one operator has sent to one stage above its watermark, which the receivers must hold. Only records strictly above the
 * watermark count, so the operator that holds the watermark back is never paused.
 */
final class SendWindow {
    private static final int CHUNK_COUNT = 8;

    /** Large records would otherwise each wait for a watermark. */
    private static final int MIN_CHUNK_RECORDS = 2;

    private final StageCaller stage;

    /** The time of the first record of each part of the budget. */
    private final ArrayDeque<LogicalTime> chunkTimes = new ArrayDeque<>();

    private long remainingChunkBytes;
    private long sentCount;

    SendWindow(StageCaller stage) {
        this.stage = stage;
    }

    StageCaller getStage() {
        return stage;
    }

    long getSentCount() {
        return sentCount;
    }

    void addRecord(LogicalTime time, long byteCount, long budgetBytes) {
        sentCount++;
        long chunkBytes = Math.max(MIN_CHUNK_RECORDS, budgetBytes / CHUNK_COUNT);
        remainingChunkBytes -= Math.min(byteCount, chunkBytes / MIN_CHUNK_RECORDS);
        if (remainingChunkBytes < 0) {
            remainingChunkBytes += chunkBytes;
            if (chunkTimes.size() == CHUNK_COUNT) {
                chunkTimes.removeFirst();
            }
            chunkTimes.addLast(time);
        }
    }

    /** A partition that lags behind the counted records can be the one that holds the watermark, so it may send. */
    boolean isFullFor(@Nullable LogicalTime sendTime) {
        return isFull() && (sendTime == null || !stage.addDelay(sendTime).isBefore(chunkTimes.getFirst()));
    }

    boolean isFull() {
        return chunkTimes.size() == CHUNK_COUNT && stage.getWatermark().isBefore(chunkTimes.getFirst());
    }
}
