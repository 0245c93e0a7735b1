package dev.attest.execution;

import dev.attest.log.Cursor;
import dev.attest.log.ForwardingCursor;
import dev.attest.log.InputGaps;
import dev.attest.log.LogReader;
import dev.attest.log.PositionLostException;
import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Request;
import dev.attest.store.InputPosition;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table, and passes a gap only while that cannot hide an expired tombstone. Transactions leave gaps between records
 * too, so a suspected batch is fetched again with a cursor that refuses only those of compaction.
 */
final class TableCursor extends ForwardingCursor {
    private final TopicPartition partition;
    private final ExecutionContext context;
    private final TableFreshness freshness;
    private Cursor delegate;
    private InputPosition position;
    private boolean isMerged;
    private boolean isGapless;
    private boolean mayHaveRows;
    private long suspicionTimeMs;
    private @Nullable Batch heldBatch;
    private @Nullable Request<Long> brokerTime;

    TableCursor(TopicPartition partition, InputPosition start, TableFreshness freshness, ExecutionContext context) {
        this.partition = partition;
        this.context = context;
        this.freshness = freshness;
        position = start;
        mayHaveRows = start.offset() != LogReader.EARLIEST;
        delegate = new GapReportingCursor(partition, start, freshness.getGaps(), context);
    }

    @Override
    public @Nullable Batch poll() {
        freshness.renew(position.offset());
        if (freshness.isAwaitingFirstTime()) {
            return null;
        }
        if (isGapless && !freshness.mayHaveMissedTombstone(suspicionTimeMs)) {
            switchCursor();
        }
        Batch batch = heldBatch != null ? heldBatch : pollDelegate();
        String refusal = freshness.getGaps().findRefusal();
        if (refusal != null && freshness.getGaps().hasRange()) {
            throw createRefusal(refusal);
        }
        if (batch == null) {
            return null;
        }
        boolean hasGap =
                batch.next().offset() - position.offset() > batch.records().size();
        if (hasGap && mayHaveRows && !isGapless && freshness.needsCheck() && !admitGap(batch)) {
            return null;
        }
        if (hasGap) {
            freshness.getLoad().recordGap(position.offset(), delegate.getEndOffset());
        }
        position = batch.next();
        mayHaveRows |= !batch.records().isEmpty();
        return batch;
    }

    private boolean admitGap(Batch batch) {
        if (brokerTime == null) {
            brokerTime = context.queries().requestBrokerTimeMs();
            heldBatch = batch;
        }
        if (!brokerTime.poll()) {
            return false;
        }
        suspicionTimeMs = brokerTime.getResult();
        brokerTime = null;
        heldBatch = null;
        if (freshness.mayHaveMissedTombstone(suspicionTimeMs)) {
            switchCursor();
        }
        return !isGapless;
    }

    private void switchCursor() {
        delegate.close();
        isGapless = !isGapless;
        delegate = isGapless
                ? context.reader().openGaplessCursor(partition, position, 0, context.wakeup())
                : new GapReportingCursor(partition, position, freshness.getGaps(), context);
        if (isMerged) {
            delegate.markMerged();
        }
    }

    private @Nullable Batch pollDelegate() {
        try {
            return delegate.poll();
        } catch (PositionLostException e) {
            if (InputGaps.reportsGap(e, partition) && freshness.getLoad().tryScheduleReload()) {
                switchCursor();
                return delegate.poll();
            }
            String refusal = freshness.getGaps().findRefusal();
            throw InputGaps.reportsGap(e, partition) && refusal != null
                    ? createRefusal(refusal)
                    : TableFreshness.explainGap(e, partition, position.offset(), freshness.isMaterialized());
        }
    }

    private PositionLostException createRefusal(String reason) {
        return new PositionLostException(InputGaps.describeGap(partition) + "at or after offset " + position.offset()
                + ". " + reason + ". " + TableFreshness.LAG_ADVICE);
    }

    @Override
    public void markMerged() {
        isMerged = true;
        delegate.markMerged();
    }

    @Override
    protected Cursor getDelegate() {
        return delegate;
    }
}
