package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.changelog.Barrier;
import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.TransactionId;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.MissingSchemaException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** The transactions, barriers and checkpoints of one task's changelog below an offset. It is read backwards, on demand. */
public final class TaskHistory {
    private static final int MAX_COMMITS_WITHOUT_RESULTS = 64;
    private static final int MIN_SPAN = 16;
    private static final int MAX_SPAN = 1 << 12;

    final EvidenceReader reader;
    final TopicPartition changelog;
    final UUID changelogId;
    final long endOffset;

    /** The leader epoch of the record at {@link #endOffset}, or -1 if unknown. */
    final int endEpoch;

    final BatchIndex batches;
    private final Map<TransactionId, LoggedTransaction> transactionsById = new HashMap<>();
    private final NavigableMap<Long, LoggedTransaction> transactions = new TreeMap<>();
    private final NavigableMap<Long, AuditCheckpoint> checkpointParts = new TreeMap<>();
    private final NavigableSet<Long> barrierOffsets = new TreeSet<>();
    private long startOffset;
    private long mirroredEndOffset;
    private CompletableFuture<Void> extension = completedFuture(null);

    public TaskHistory(EvidenceReader reader, TopicPartition changelog, UUID changelogId, long endOffset) {
        this(reader, changelog, changelogId, endOffset, /* endEpoch= */ -1);
    }

    /** Creates the history below a barrier at {@code endOffset}, which was appended in the leader epoch {@code endEpoch}. */
    public TaskHistory(
            EvidenceReader reader, TopicPartition changelog, UUID changelogId, long endOffset, int endEpoch) {
        this.endEpoch = endEpoch;
        this.reader = reader;
        this.changelog = changelog;
        this.changelogId = changelogId;
        this.endOffset = endOffset;
        startOffset = endOffset;
        batches = new BatchIndex(reader, changelog, this::addBatch);
    }

    private void addBatch(BatchPage page, BatchHeader batch) {
        if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL) {
            LoggedTransaction transaction =
                    transactionsById.computeIfAbsent(batch.getTransactionId(), LoggedTransaction::new);
            transactions.remove(transaction.getFirstOffset());
            transaction.addBatch(changelog, batch, page.decodeRecords(batch));
            transactions.put(transaction.getFirstOffset(), transaction);
        } else if (batch.kind() == BatchHeader.Kind.PLAIN) {
            for (ConsumerRecord<byte[], byte[]> record : page.decodeRecords(batch)) {
                AuditCheckpoint part = AuditCheckpoint.decodePart(record);
                // A mirror, or an append after a lost tail, has positions of another log.
                if (part != null && part.changelogId().equals(changelogId) && part.position() <= record.offset()) {
                    checkpointParts.put(record.offset(), part);
                } else if (Barrier.isBarrier(record)) {
                    barrierOffsets.add(record.offset());
                } else if (part != null
                        ? !part.changelogId().equals(changelogId)
                        : LoggedTransaction.isLastPart(record)) {
                    mirroredEndOffset = Math.max(mirroredEndOffset, record.offset() + 1);
                }
            }
        }
    }

    /** Gives the transactions with a record from {@code offset} on, in order. */
    CompletableFuture<List<LoggedTransaction>> readTransactions(long offset) {
        return readBackWhile(() -> startOffset > offset, offset)
                .thenApply(done -> transactions.headMap(endOffset).values().stream()
                        .filter(transaction -> getTrace(transaction).getRecordEndOffset() > offset)
                        .toList());
    }

    /** Each step reads from {@code targetOffset}, or a growing span if that is -1. */
    private CompletableFuture<Void> readBackWhile(BooleanSupplier condition, long targetOffset) {
        return reader.repeatWhile(() -> {
            if (extension.isDone()) {
                extension.join();
                if (startOffset == 0 || !condition.getAsBoolean()) {
                    return completedFuture(false);
                }
                long span = Math.min(MAX_SPAN, Math.max(MIN_SPAN, 3 * (endOffset - startOffset)));
                long start = targetOffset >= 0 ? targetOffset : Math.max(0, startOffset - span);
                extension = batches.readRetainedRange(
                                start,
                                startOffset,
                                startOffset == endOffset
                                        ? EvidenceReader.TAIL_PAGE_BYTES
                                        : EvidenceReader.MIN_PAGE_BYTES)
                        .thenRun(() -> startOffset = batches.hasGapAfter(start) ? 0 : start);
            }
            return extension.thenApply(done -> true);
        });
    }

    /** Gives the last transaction that begins below {@code offset}. */
    CompletableFuture<Optional<LoggedTransaction>> findPrevious(long offset) {
        Supplier<Optional<LoggedTransaction>> previous =
                () -> Optional.ofNullable(transactions.lowerEntry(offset)).map(Map.Entry::getValue);
        return readBackWhile(
                        () -> previous.get()
                                .filter(LoggedTransaction::hasFirstBatch)
                                .isEmpty(),
                        -1)
                .thenApply(done -> previous.get());
    }

    /** Gives the last transaction below {@code offset} that has committed a commit record. */
    CompletableFuture<Optional<LoggedTransaction>> findCommit(long offset) {
        Supplier<Optional<LoggedTransaction>> commit =
                () -> transactions.headMap(offset, false).descendingMap().values().stream()
                        .filter(this::isCommit)
                        .findFirst();
        return readBackWhile(() -> commit.get().isEmpty(), -1).thenApply(done -> commit.get());
    }

    private boolean isCommit(LoggedTransaction transaction) {
        return transaction.hasCommitRecord() && getTrace(transaction).isCommitted();
    }

    /**
     * Gives the next commit if the changelog has not committed {@code transaction}, although Kafka had confirmed it to its
     * owner. Requires that the later transactions were read with their markers.
     */
    CompletableFuture<Optional<LoggedTransaction>> findDescendant(LoggedTransaction transaction) {
        long offset = transaction.getFirstOffset();
        Optional<LoggedTransaction> next = !transaction.hasCommitRecord() || isCommit(transaction)
                ? Optional.empty()
                : findNextCommit(transaction).filter(commit -> !hasBarrierBetween(offset, commit.getFirstOffset()));
        // A fenced session can also write after a barrier, but that leaves no gap in the chain.
        return next.isEmpty()
                ? completedFuture(next)
                : findHeader(offset)
                        .thenCompose(before -> findHeader(next.get().getFirstOffset() + 1)
                                .thenApply(after -> next.filter(commit -> after.isPresent()
                                        && after.get().sequence()
                                                > before.map(header -> header.sequence() + 1)
                                                        .orElse(hasFirstCommit() ? 1 : Long.MAX_VALUE))));
    }

    /** Requires that the changelog was read back to its start. */
    private boolean hasFirstCommit() {
        return !batches.hasGapAfter(0) && mirroredEndOffset == 0;
    }

    boolean hasCommitAfter(LoggedTransaction transaction) {
        return findNextCommit(transaction).isPresent();
    }

    private Optional<LoggedTransaction> findNextCommit(LoggedTransaction transaction) {
        return transactions.tailMap(transaction.getFirstOffset(), false).values().stream()
                .filter(later -> later.getFirstOffset() < endOffset && isCommit(later))
                .findFirst();
    }

    /** Gives the input positions of {@link #findHeader}, or none. */
    CompletableFuture<InputProgress> findProgress(long offset) {
        return findHeader(offset)
                .thenApply(header -> header.map(CommitHeader::progress).orElse(InputProgress.INITIAL));
    }

    /** Gives the header of {@link #findCommit}, unless the changelog no longer has that commit or its schema. */
    private CompletableFuture<Optional<CommitHeader>> findHeader(long offset) {
        CommitRecordDecoder decoder = new CommitRecordDecoder();
        AtomicLong schemaOffset = new AtomicLong(-1);
        Function<LoggedTransaction, CompletableFuture<Optional<CommitHeader>>> decodeCommit = commit -> {
            List<CommitHeader> decoded = new ArrayList<>();
            return batches.readRecords(getTrace(commit), (record, sequence) -> {
                        try {
                            var result = record.key() == null ? decoder.addPart(record.offset(), record.value()) : null;
                            if (result != null) {
                                decoded.add(0, result.record().getHeader());
                            }
                        } catch (MissingSchemaException e) {
                            schemaOffset.set(e.getSchemaOffset());
                        } catch (CorruptionException e) {
                            decoder.discardParts();
                        }
                    })
                    .thenApply(done -> decoded.stream().findFirst());
        };
        // The schema is in the first commit from its offset on, which the changelog can have aborted.
        Supplier<CompletableFuture<Void>> decodeSchema = () -> readTransactions(schemaOffset.get())
                .thenApply(later -> later.stream()
                        .filter(candidate ->
                                candidate.getFirstOffset() >= schemaOffset.get() && candidate.hasCommitRecord())
                        .iterator())
                .thenCompose(candidates -> reader.repeatWhile(() -> {
                    LoggedTransaction candidate = candidates.hasNext() ? candidates.next() : null;
                    return candidate == null
                            ? completedFuture(false)
                            : decodeCommit.apply(candidate).thenApply(header -> !isCommit(candidate));
                }));
        return findCommit(offset)
                .thenCompose(commit -> commit.isEmpty()
                        ? completedFuture(commit)
                        : findPrevious(commit.get().getFirstOffset() + 1))
                .thenCompose(commit -> commit.isEmpty()
                        ? completedFuture(Optional.empty())
                        : decodeCommit
                                .apply(commit.get())
                                .thenCompose(header -> schemaOffset.get() < 0
                                        ? completedFuture(header)
                                        : decodeSchema.get().thenCompose(done -> decodeCommit.apply(commit.get()))));
    }

    /** Gives the latest checkpoint. */
    CompletableFuture<Optional<AuditCheckpoint>> findCheckpoint() {
        return readBackWhile(
                        () -> getCheckpoint().isEmpty() && findOldCommitOffset().isEmpty(), -1)
                .thenApply(done -> getCheckpoint());
    }

    /** Gives the history up to the changelog's present end, with the checkpoints that other owners have appended since. */
    CompletableFuture<TaskHistory> extendToEnd() {
        return reader.findEndOffset(changelog).thenApply(end -> new TaskHistory(reader, changelog, changelogId, end));
    }

    /**
     * Gives whether the reads so far have met deleted records from {@code offset} on, although no checkpoint covers them. No
     * owner deletes those, so the changelog was truncated by another client, or has lost that checkpoint.
     */
    CompletableFuture<Boolean> hasUnauditedGap(long offset) {
        long gapEnd = batches.getLastGapEnd();
        if (gapEnd <= offset || findOldCommitOffset().isPresent()) {
            return completedFuture(false);
        }
        return extendToEnd()
                .thenCompose(current -> current.findCheckpoint().thenCompose(checkpoint -> {
                    if (checkpoint.map(AuditCheckpoint::position).orElse(0L) >= gapEnd) {
                        return completedFuture(false);
                    }
                    // A concurrent truncation can have deleted the checkpoint.
                    return current.batches.hasGapAfter(gapEnd)
                            ? current.hasUnauditedGap(offset)
                            : completedFuture(current.findOldCommitOffset().isEmpty());
                }));
    }

    private Optional<AuditCheckpoint> getCheckpoint() {
        return AuditCheckpoint.joinParts(checkpointParts.headMap(endOffset).values())
                .reduce((first, second) -> first.position() > second.position() ? first : second);
    }

    /** Returns where the history without checkpoints ends, if it was read: at its last commit, or after mirrored records. */
    Optional<Long> findOldCommitOffset() {
        if (mirroredEndOffset > 0) {
            return Optional.of(endOffset);
        }
        return transactions.descendingMap().values().stream()
                .filter(transaction -> transaction.predatesCheckpoints() && isCommit(transaction))
                .map(LoggedTransaction::getFirstOffset)
                .findFirst();
    }

    /**
     * Like {@link #findOldCommitOffset}, but passes up to {@link #MAX_COMMITS_WITHOUT_RESULTS} commits to reach the last
     * transaction with results. An output loses only its tail, so that one shows whether the earlier ones are present.
     */
    CompletableFuture<Optional<Long>> findOldResultsOffset() {
        Optional<Long> commitOffset = findOldCommitOffset();
        if (commitOffset.isEmpty() || mirroredEndOffset > 0) {
            return completedFuture(commitOffset);
        }
        Supplier<List<LoggedTransaction>> commits =
                () -> transactions.headMap(commitOffset.get(), true).descendingMap().values().stream()
                        .filter(transaction -> transaction.hasFirstBatch() && isCommit(transaction))
                        .limit(MAX_COMMITS_WITHOUT_RESULTS + 1)
                        .toList();
        Supplier<Optional<Long>> found = () -> commits.get().stream()
                .filter(commit -> !commit.getRanges().isEmpty())
                .map(LoggedTransaction::getFirstOffset)
                .findFirst();
        return readBackWhile(() -> found.get().isEmpty() && commits.get().size() <= MAX_COMMITS_WITHOUT_RESULTS, -1)
                // An operator's checkpoint has accepted the losses before it.
                .thenApply(done -> found.get()
                        .map(offset -> Math.max(
                                offset,
                                getCheckpoint().map(AuditCheckpoint::position).orElse(0L)))
                        .filter(offset -> offset < commitOffset.get())
                        .or(() -> commitOffset));
    }

    /** Gives the epochs that the commit at {@code commitOffset} and the checkpoints after it state. */
    CompletableFuture<List<AuditedEpochs>> listAuditedEpochs(long commitOffset) {
        return readTransactions(commitOffset)
                .thenApply(tail -> Stream.concat(
                                tail.stream()
                                        .limit(1)
                                        .map(LoggedTransaction::getAuditedEpochs)
                                        .filter(Objects::nonNull),
                                getCheckpoint().map(AuditCheckpoint::epochs).stream())
                        .toList());
    }

    Trace getTrace(LoggedTransaction transaction) {
        return batches.getTrace(transaction.id, transaction.getFirstOffset());
    }

    CompletableFuture<Trace> waitForMarker(LoggedTransaction transaction) {
        Trace trace = getTrace(transaction);
        return trace.isOpen()
                ? batches.waitForMarker(transaction.id, transaction.getFirstOffset(), Long.MAX_VALUE)
                : completedFuture(trace);
    }

    /**
     * A power loss can remove a decision that the first coordinator had replicated. The abort of the producer's next
     * transaction has a higher producer epoch than {@code first}, and a barrier's writer has checked the markers before it.
     */
    boolean hasOppositeMarker(BatchHeader first) {
        return batches.getBatches(first.producerId()).tailMap(first.baseOffset(), false).values().stream()
                .takeWhile(batch -> batch.isMarker() && !hasBarrierBetween(first.baseOffset(), batch.baseOffset()))
                .anyMatch(marker -> marker.producerEpoch() == first.producerEpoch()
                        && marker.coordinatorEpoch() > first.coordinatorEpoch()
                        && marker.kind() != first.kind());
    }

    private boolean hasBarrierBetween(long firstOffset, long lastOffset) {
        return !barrierOffsets.subSet(firstOffset, lastOffset).isEmpty();
    }
}
