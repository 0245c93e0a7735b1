package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.BatchProcessor;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.Processor;
import dev.attest.api.SliceDeserializer;
import dev.attest.api.TransientException;
import dev.attest.log.FetchedRecords;
import dev.attest.program.EventTimeState;
import dev.attest.program.ExecutionContext;
import dev.attest.program.FailurePolicy;
import dev.attest.program.FailurePolicy.Outcome;
import dev.attest.program.FailurePolicy.Removal;
import dev.attest.program.InterruptedStoreException;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordFingerprints;
import dev.attest.program.RecordId;
import dev.attest.runtime.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes one input partition's records to its processor. A group of records is deserialized and prefetched ahead of that. */
final class InputRunner<K, V> {
    private static final Logger LOGGER = LoggerFactory.getLogger(InputRunner.class);
    static final int MAX_GROUP_RECORDS = 512;
    private static final int MAX_GROUP_BYTES = 128 * 1024;

    /** The groups that follow a batch which its processor has failed to prepare, or has mostly declined. */
    private static final int UNBATCHED_GROUP_COUNT = 32;

    /** Declined records get no prefetch, so batches end once they are this many more than the others. */
    private static final int MAX_DECLINE_BALANCE = 16;

    /** Stands for a record that is deserialized just before it is processed. */
    private static final Object DEFERRED = new Object();

    /** Stands for a record that a {@link BatchProcessor} has processed. */
    private static final Object PROCESSED = new Object();

    private final Application.InputBinding<K, V> binding;
    private final String topic;
    private final int partition;
    private final InputQueue queue;
    private final InputChecks checks;
    private final TaskScope scope;
    private final @Nullable DeadLetters deadLetters;
    /** For each of the queue's first records, its {@link InputRecord}, {@link Removal}, {@link Throwable} or {@link #DEFERRED}. */
    private ArrayDeque<Object> prepared = new ArrayDeque<>();

    /** What the runners of all partitions of one input share. */
    private static final class SharedProcessor<K, V> {
        @Nullable
        Processor<K, V> instance;

        boolean isPriorityDeclined;
    }

    private final SharedProcessor<K, V> processor;
    private final LookupGate lookups;

    /** The offset of the record that user code is called with, or -1. Not volatile, since it changes for each record. */
    private long callOffset = -1;

    /** Starts small: in a new JVM, a full group of every task would delay the first results by 0.3 s. */
    private int maxGroupRecords = 16;

    private int groupEndIndex = Integer.MAX_VALUE;

    /** Stands for the queue's first records instead of {@link #prepared}. */
    private @Nullable BatchCalls batch;

    private int declineBalance;
    private int unbatchedGroupCount;

    InputRunner(
            Application.InputBinding<K, V> binding,
            InputQueue queue,
            InputChecks checks,
            TaskScope scope,
            @Nullable DeadLetters deadLetters) {
        this(binding, queue, checks, scope, deadLetters, new SharedProcessor<>());
    }

    private InputRunner(
            Application.InputBinding<K, V> binding,
            InputQueue queue,
            InputChecks checks,
            TaskScope scope,
            @Nullable DeadLetters deadLetters,
            SharedProcessor<K, V> processor) {
        this.binding = binding;
        this.processor = processor;
        lookups = queue.createLookupGate();
        topic = queue.getPartition().topic();
        partition = queue.getPartition().partition();
        this.queue = queue;
        this.checks = checks;
        this.scope = scope;
        this.deadLetters = deadLetters;
    }

    /** Returns a runner of the same input for the records of a {@link StageInput}. */
    InputRunner<K, V> createBufferedRunner(Application application, ExecutionContext context) {
        InputQueue buffered = new InputQueue(queue);
        var bufferedChecks = checks.createBufferedChecks(application, binding, buffered, context);
        return new InputRunner<>(binding, buffered, bufferedChecks, scope, deadLetters);
    }

    /** Returns a runner for an added partition of the same input, which calls the same processor. */
    InputRunner<K, V> createAddedRunner(InputQueue addedQueue, InputChecks addedChecks) {
        return new InputRunner<>(binding, addedQueue, addedChecks, scope, deadLetters, processor);
    }

    Application.InputBinding<K, V> getBinding() {
        return binding;
    }

    String getTopic() {
        return topic;
    }

    /** See {@link InputQueue#getName}. */
    String getName() {
        return queue.getName();
    }

    /** Returns whether the partition has another number than the task. */
    boolean isAdded() {
        return partition != scope.getPartition();
    }

    InputMode getMode() {
        return binding.mode();
    }

    boolean isManaged() {
        return binding.topic().isManaged();
    }

    InputChecks getChecks() {
        return checks;
    }

    Request<Long> requestEndOffset() {
        if (getMode() != InputMode.PRIORITY) {
            return queue.requestEndOffset(null);
        }
        Processor<K, V> current = getProcessor();
        return queue.requestEndOffset(scope.callReadOnly(
                        () -> Optional.ofNullable(current.createBarrier()), () -> "createBarrier() of topic " + topic)
                .orElse(null));
    }

    /** Returns whether the prepared records only wait for their lookups. */
    boolean isWaitingForLookups() {
        return lookups.isWaiting();
    }

    /** Makes the next {@link #processFirst} start again at the first record of the queue. */
    void discardPreparedRecords() {
        prepared.clear();
        batch = null;
    }

    /** Replaces the content of a buffered runner's queue. The next {@code recordCount} records will probably run in this order. */
    void setRecords(FetchedRecords records, int firstIndex, int recordCount) {
        discardPreparedRecords();
        queue.setRecords(records, firstIndex);
        groupEndIndex = firstIndex + recordCount;
    }

    /** Returns whether the first record of the queue is deserialized, and is the one at {@code index} of {@code records}. */
    @SuppressWarnings("ReferenceEquality") // The index refers to this instance.
    boolean hasPreparedRecord(FetchedRecords records, int index) {
        return !prepared.isEmpty() && queue.getRecords() == records && queue.getFirstIndex() == index;
    }

    InputQueue getQueue() {
        return queue;
    }

    /**
     * Processes and removes the first record of the queue.
     *
     * @return whether it was the {@linkplain dev.attest.program.FailurePolicy#getRemoval record to remove}
     * @throws ProcessingException if the record has failed and stays first; it then has had no effect
     */
    boolean processFirst() {
        return attemptFirst(/* isRetry= */ false);
    }

    private boolean attemptFirst(boolean isRetry) {
        Processor<K, V> current = getProcessor();
        if (prepared.isEmpty() && (batch == null || !batch.hasNext(queue, current))) {
            prepareGroup(current);
            lookups.startLookups();
        }
        lookups.endWait();
        Object outcome = batch == null ? prepared.removeFirst() : callBatch(batch);
        if (outcome == DEFERRED) {
            outcome = tryDeserialize(queue.getFirstIndex());
            scope.getAccess().endCall();
        }
        Throwable failure = null;
        if (outcome instanceof InputRecord<?, ?> record) {
            String misrouting = checks.getMisrouting();
            failure =
                    misrouting == null ? callCheckedProcessor(current, record) : new InvalidRecordException(misrouting);
        } else if (outcome instanceof Removal removal) {
            applyRemoval(removal);
        } else if (outcome != PROCESSED) {
            failure = (Throwable) outcome;
        }
        if (failure != null && !handleFailure(failure, isRetry)) {
            return attemptFirst(/* isRetry= */ true);
        }
        scope.getTransaction().commit();
        scope.getOutputs().releaseHeaders();
        queue.removeFirst();
        lookups.endRecord();
        processor.isPriorityDeclined = false;
        return outcome instanceof Removal;
    }

    /** See {@link dev.attest.program.Execution#findCurrentRecord}. */
    @Nullable
    RecordId findCurrentRecord() {
        BatchCalls calls = batch;
        long offset = callOffset < 0 && calls != null ? calls.findCallOffset() : callOffset;
        return offset < 0 ? null : new RecordId(getName(), scope.getPartition(), offset);
    }

    /** Returns the result of {@link Processor#hasPriority}. */
    boolean hasPriority() {
        if (!processor.isPriorityDeclined) {
            Processor<K, V> current = getProcessor();
            processor.isPriorityDeclined =
                    !scope.callReadOnly(current::hasPriority, () -> "hasPriority() of topic " + topic);
        }
        return !processor.isPriorityDeclined;
    }

    /** Calls the factory only for its lookups. The processor that runs is created at its first record, and sees the state then. */
    void probeFactory() {
        var unused = getProcessor();
        processor.instance = null;
    }

    private Processor<K, V> getProcessor() {
        scope.getLateRecords().createHandlers();
        if (processor.instance == null) {
            processor.instance = scope.callFactory(
                    binding.factory(), "processor of topic " + topic, EventTimeState.nameTopic(topic));
        }
        return processor.instance;
    }

    private void prepareGroup(Processor<K, V> current) {
        declineBalance = batch == null ? 0 : Math.max(0, declineBalance + batch.getDeclineBalance());
        if (declineBalance >= MAX_DECLINE_BALANCE) {
            unbatchedGroupCount = UNBATCHED_GROUP_COUNT;
        }
        batch = null;
        if (unbatchedGroupCount > 0) {
            unbatchedGroupCount--;
        } else if (current instanceof BatchProcessor<K, V> batchProcessor && allowsBatch()) {
            prepareBatch(batchProcessor);
        }
        if (batch == null) {
            prefetchGroup(current, deserializeGroup(current));
        }
    }

    /** A retry, and whatever the runtime decides for single records, is left to {@link #deserializeGroup}. */
    private boolean allowsBatch() {
        return maxGroupRecords > 1
                && scope.getFailurePolicy().getRemoval() == null
                && scope.getFailurePolicy().getHeldRecord() == null
                && queue.getRecords().getDefect() == null
                && !checks.isRepartitionStage()
                && !queue.isLookback(queue.getFirstOffset());
    }

    private void prepareBatch(BatchProcessor<K, V> current) {
        FetchedRecords records = queue.getRecords();
        int firstIndex = queue.getFirstIndex();
        int maxEndIndex = Math.min(Math.min(records.size(), groupEndIndex), firstIndex + maxGroupRecords);
        maxGroupRecords = Math.min(MAX_GROUP_RECORDS, 2 * maxGroupRecords);
        int endIndex = firstIndex;
        for (long byteCount = 0; endIndex < maxEndIndex && byteCount < MAX_GROUP_BYTES; endIndex++) {
            byteCount += records.getValueLength(endIndex);
        }
        batch = new BatchCalls(current, records, firstIndex, endIndex - firstIndex);
        scope.getAccess().endCall();
        try {
            batch.callPrepare();
            scope.getTransaction().rethrowStoreInterruption();
        } catch (Throwable cause) {
            batch = null;
            unbatchedGroupCount = UNBATCHED_GROUP_COUNT;
            LOGGER.warn(
                    "prepareBatch() failed for topic {}, partition {}",
                    topic,
                    partition,
                    abortCall(queue.getFirstOffset(), cause));
        }
    }

    /** Returns {@link #PROCESSED}, {@link #DEFERRED} if the first record is declined, or its failure. */
    private Object callBatch(BatchCalls calls) {
        String misrouting = checks.getMisrouting();
        if (misrouting != null) {
            batch = null;
            return new InvalidRecordException(misrouting);
        }
        if (checks.findStrayKeyGate() != null) {
            batch = null;
            return DEFERRED;
        }
        FetchedRecords records = queue.getRecords();
        int index = queue.getFirstIndex();
        scope.getOutputs()
                .setDefaults(
                        records.getTimestamp(index), records.hasHeaders(index) ? records.readHeaders(index) : null);
        scope.getTransaction().begin();
        try {
            boolean isProcessed = calls.callProcessor();
            scope.getTransaction().rethrowStoreInterruption();
            if (isProcessed) {
                return PROCESSED;
            }
            scope.getTransaction().discardWrites();
            return DEFERRED;
        } catch (Throwable cause) {
            // The processor's fields can reflect the writes that were just discarded.
            processor.instance = null;
            return abortCall(records.getOffset(index), cause);
        }
    }

    /** A loop of its own, because a load of bytes that were just copied waits until they have reached the cache. */
    private void prefetchGroup(Processor<K, V> current, List<Object> outcomes) {
        // A store into an old array costs a memory fence in G1.
        prepared = new ArrayDeque<>(outcomes.size());
        for (Object outcome : outcomes) {
            prepared.addLast(tryPrefetch(current, outcome));
            if (scope.getAccess().isOverdue()) {
                maxGroupRecords = 1;
                return;
            }
        }
    }

    /** Returns {@code outcome}, or the failure of {@link Processor#prefetch}. */
    @SuppressWarnings("unchecked") // tryDeserialize() returns no other InputRecord.
    private Object tryPrefetch(Processor<K, V> current, Object outcome) {
        if (outcome instanceof InputRecord<?, ?> record) {
            scope.getAccess().endCall();
            try {
                callOffset = record.getOffset();
                current.prefetch((InputRecord<K, V>) record);
                callOffset = -1;
                scope.getTransaction().rethrowStoreInterruption();
            } catch (Throwable cause) {
                return abortCall(record.getOffset(), cause);
            }
        }
        return outcome;
    }

    private List<Object> deserializeGroup(Processor<K, V> current) {
        boolean canKeepRecords = Lookahead.createsIndependentObjects(binding.topic());
        boolean hasPrefetch = Lookahead.overridesPrefetch(current);
        FetchedRecords records = queue.getRecords();
        int endIndex = Math.min(Math.min(records.size(), groupEndIndex), queue.getFirstIndex() + maxGroupRecords);
        maxGroupRecords = Math.min(MAX_GROUP_RECORDS, 2 * maxGroupRecords);
        Removal removal = scope.getFailurePolicy().getRemoval();
        long removedOffset = removal != null && removal.record().source().equals(getName())
                ? removal.record().position()
                : -1;
        RecordId held = scope.getFailurePolicy().getHeldRecord();
        long heldOffset = held != null && held.source().equals(getName()) ? held.position() : -1;
        long groupBytes = 0;
        List<Object> outcomes = new ArrayList<>(endIndex - queue.getFirstIndex());
        for (int index = queue.getFirstIndex(); index < endIndex && groupBytes < MAX_GROUP_BYTES; index++) {
            groupBytes += records.getValueLength(index);
            if (removal != null
                    && records.getOffset(index) == removedOffset
                    && RecordFingerprints.matchesRecord(removal.fingerprint(), records, index)) {
                // No later record's call may precede the commit of the removal.
                outcomes.add(removal);
                break;
            }
            if (records.getOffset(index) == heldOffset) {
                outcomes.add(new TransientException(FailurePolicy.HOLD_REASON));
                break;
            }
            if (records.getDefect() != null) {
                outcomes.add(new InvalidRecordException(records.getDefect()));
                continue;
            }
            if (canKeepRecords) {
                outcomes.add(tryDeserialize(index));
            } else if (hasPrefetch && tryPrefetch(current, tryDeserialize(index)) instanceof Throwable failure) {
                outcomes.add(failure);
            } else {
                outcomes.add(DEFERRED);
            }
            if (scope.getAccess().isOverdue()) {
                break;
            }
        }
        return outcomes;
    }

    /** Returns the {@link InputRecord} at {@code index}, or the failure of a deserializer. */
    private Object tryDeserialize(int index) {
        FetchedRecords records = queue.getRecords();
        scope.getAccess().endCall();
        try {
            callOffset = records.getOffset(index);
            InputRecord<K, V> record = deserializeRecord(records, index);
            callOffset = -1;
            scope.getTransaction().rethrowStoreInterruption();
            return record;
        } catch (Throwable cause) {
            return abortCall(records.getOffset(index), cause);
        }
    }

    private InputRecord<K, V> deserializeRecord(FetchedRecords records, int index) {
        Deserializer<K> keys = binding.topic().keySerde().deserializer();
        Deserializer<V> values = binding.topic().valueSerde().deserializer();
        Headers headers =
                checks.isRepartitionStage() ? StageHeader.readUserHeaders(records, index) : records.readHeaders(index);
        byte[] key = records.copyKey(index);
        return new InputRecord<>(
                topic,
                partition,
                records.getOffset(index),
                records.getTimestamp(index),
                headers,
                key == null ? null : keys.deserialize(topic, headers, key),
                deserializeValue(records, index, headers, values));
    }

    private @Nullable V deserializeValue(FetchedRecords records, int index, Headers headers, Deserializer<V> values) {
        int length = records.getValueLength(index);
        if (length == FetchedRecords.NULL_LENGTH) {
            return null;
        }
        int start = records.getValueStart(index);
        return values instanceof SliceDeserializer<V> slices
                ? slices.deserializeSlice(records.getArray(), start, start + length)
                : values.deserialize(topic, headers, records.copyValue(index));
    }

    /** A record whose key belongs to another task fails if it uses that key in a store. An earlier release has accepted that from a custom partitioner. */
    private @Nullable Throwable callCheckedProcessor(Processor<K, V> current, InputRecord<?, ?> record) {
        ResizeGate gate = checks.findStrayKeyGate();
        if (gate == null) {
            return callProcessor(current, record);
        }
        scope.getAccess().setKeyListener((node, key) -> {
            String reason = gate.findSecondState(node, key);
            if (reason != null && !scope.predatesFeatureLevel5() && scope.hasStateInOneTask(node)) {
                throw scope.getTransaction().interruptCall(new TransientException(reason));
            }
        });
        try {
            Throwable failure = callProcessor(current, record);
            if (failure == null) {
                gate.acceptStrayKey();
            }
            return failure;
        } finally {
            scope.getAccess().setKeyListener(null);
        }
    }

    @SuppressWarnings("unchecked") // tryDeserialize() returns no other InputRecord.
    private @Nullable Throwable callProcessor(Processor<K, V> current, InputRecord<?, ?> record) {
        scope.getOutputs().setDefaults(record.getTimestampMs(), record.getHeaders());
        scope.getTransaction().begin();
        try {
            callOffset = record.getOffset();
            if (!queue.isLookback(record.getOffset())) {
                current.process((InputRecord<K, V>) record);
            } else if (queue.isLookbackExtension(record.getOffset())) {
                current.processLookbackExtension((InputRecord<K, V>) record);
            } else {
                current.processLookback((InputRecord<K, V>) record);
            }
            callOffset = -1;
            scope.getTransaction().rethrowStoreInterruption();
            return null;
        } catch (Throwable cause) {
            // The processor's fields can reflect the writes that were just discarded.
            processor.instance = null;
            return abortCall(record.getOffset(), cause);
        }
    }

    /** Discards the writes of a call that threw {@code cause}, and returns it unless the store is affected. */
    private Throwable abortCall(long offset, Throwable cause) {
        callOffset = -1;
        Throwable failure = scope.getTransaction().abort(cause);
        if (failure instanceof InterruptedStoreException) {
            throw new ProcessingException(new RecordId(getName(), scope.getPartition(), offset), failure);
        }
        return failure;
    }

    /** Returns false if the record needs a retry before it may be dead-lettered. */
    private boolean handleFailure(Throwable cause, boolean isRetry) {
        RecordId record = new RecordId(getName(), scope.getPartition(), queue.getFirstOffset());
        String defect = queue.getRecords().getDefect();
        if (defect != null && callReject(defect)) {
            scope.getFailurePolicy().onRemoved(new Removal(record, Outcome.REJECTED, defect));
        } else if (deadLetters != null && scope.getFailurePolicy().isPermanent(record, cause)) {
            if (!isRetry && scope.getFailurePolicy().needsRetry(record)) {
                ProcessingException failure = prepareRetry(record, cause);
                if (scope.getAccess().isOverdue()) {
                    // A second slow call in this step could exceed the progress timeout.
                    throw failure;
                }
                return false;
            }
            beginRemoval();
            finishRemoval(new Removal(record, Outcome.DEAD_LETTERED, ProcessingException.describeCause(cause)));
        } else {
            throw prepareRetry(record, cause);
        }
        return true;
    }

    private void applyRemoval(Removal removal) {
        if (!callReject(removal.reason())) {
            beginRemoval();
        }
        finishRemoval(removal);
    }

    private InputRecord<byte[], byte[]> beginRemoval() {
        InputRecord<byte[], byte[]> source = checks.readFirstRecord();
        scope.getOutputs().setDefaults(source.getTimestampMs(), source.getHeaders());
        scope.getTransaction().begin();
        return source;
    }

    private void finishRemoval(Removal removal) {
        if (removal.outcome() == Outcome.DEAD_LETTERED) {
            try {
                if (deadLetters == null) {
                    throw new IllegalStateException("the application has no dead-letter topic");
                }
                deadLetters.addRecord(
                        queue.getRecords().get(queue.getFirstIndex()),
                        queue.getRecords().getDefect(),
                        removal.reason());
            } catch (RecordTooLargeException | InvalidRecordException | IllegalStateException e) {
                scope.getTransaction().discardWrites();
                throw prepareRetry(
                        removal.record(), new IllegalStateException(removal.reason() + "; " + e.getMessage(), e));
            }
        }
        scope.getFailurePolicy().onRemoved(removal);
    }

    /** Returns the result of {@link Processor#reject} for the first record. Its writes are pending only if that is true. */
    private boolean callReject(String reason) {
        Processor<K, V> current = getProcessor();
        scope.beginAuxiliaryCall();
        InputRecord<byte[], byte[]> source = beginRemoval();
        try {
            boolean isRejected = current.reject(source, reason);
            scope.getTransaction().rethrowStoreInterruption();
            if (!isRejected) {
                scope.getTransaction().discardWrites();
            }
            return isRejected;
        } catch (Throwable cause) {
            processor.instance = null;
            LOGGER.warn(
                    "reject() failed for topic {}, partition {}, offset {}",
                    topic,
                    source.getPartition(),
                    source.getOffset(),
                    abortCall(source.getOffset(), cause));
            return false;
        } finally {
            scope.endAuxiliaryCall();
        }
    }

    /** The next attempt deserializes again: the processor can have changed the objects, and a Serde can recover. */
    private ProcessingException prepareRetry(RecordId record, Throwable cause) {
        discardPreparedRecords();
        maxGroupRecords = 1;
        return new ProcessingException(record, cause);
    }
}
