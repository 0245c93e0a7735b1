package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.changelog.Barrier;
import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.TransactionId;
import dev.attest.store.CommitRecordDecoder;
import dev.attest.store.CorruptionException;
import dev.attest.store.InputProgress;
import dev.attest.store.MissingSchemaException;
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
    private static final int MIN_SPAN = 16;
    private static final int MAX_SPAN = 1 << 12;

    final EvidenceReader reader;
    final TopicPartition changelog;
    final UUID changelogId;
    final long endOffset;
    final BatchIndex batches;
    private final Map<TransactionId, LoggedTransaction> transactionsById = new HashMap<>();
    private final NavigableMap<Long, LoggedTransaction> transactions = new TreeMap<>();
    private final NavigableMap<Long, AuditCheckpoint> checkpointParts = new TreeMap<>();
    private final NavigableSet<Long> barrierOffsets = new TreeSet<>();
    private long startOffset;
    private long mirroredEndOffset;
    private CompletableFuture<Void> extension = completedFuture(null);

    public TaskHistory(EvidenceReader reader, TopicPartition changelog, UUID changelogId, long endOffset) {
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
                extension = batches.readRange(start, startOffset)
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

    /** Gives the input positions of {@link #findCommit}, or none if the changelog no longer has that commit or its schema. */
    CompletableFuture<InputProgress> findProgress(long offset) {
        List<InputProgress> decoded = new ArrayList<>(List.of(InputProgress.INITIAL));
        CommitRecordDecoder decoder = new CommitRecordDecoder();
        AtomicLong schemaOffset = new AtomicLong(-1);
        Function<Optional<LoggedTransaction>, CompletableFuture<Void>> decodeCommit = commit -> commit.isEmpty()
                ? completedFuture(null)
                : batches.readRecords(getTrace(commit.get()), (record, sequence) -> {
                    try {
                        var result = record.key() == null ? decoder.addPart(record.offset(), record.value()) : null;
                        if (result != null) {
                            decoded.set(0, result.record().getHeader().progress());
                        }
                    } catch (MissingSchemaException e) {
                        schemaOffset.set(e.getSchemaOffset());
                    } catch (CorruptionException e) {
                        decoder.discardParts();
                    }
                });
        return findCommit(offset)
                .thenCompose(commit -> commit.isEmpty()
                        ? completedFuture(commit)
                        : findPrevious(commit.get().getFirstOffset() + 1))
                .thenCompose(commit -> decodeCommit
                        .apply(commit)
                        .thenCompose(done -> schemaOffset.get() < 0
                                ? completedFuture(null)
                                : readTransactions(schemaOffset.get())
                                        .thenApply(later -> later.stream()
                                                .filter(candidate -> candidate.getFirstOffset() >= schemaOffset.get()
                                                        && isCommit(candidate))
                                                .findFirst())
                                        .thenCompose(decodeCommit)
                                        .thenCompose(hasSchema -> decodeCommit.apply(commit))))
                .thenApply(done -> decoded.get(0));
    }

    /** Gives the latest checkpoint. */
    CompletableFuture<Optional<AuditCheckpoint>> findCheckpoint() {
        return readBackWhile(
                        () -> getCheckpoint().isEmpty() && findOldCommitOffset().isEmpty(), -1)
                .thenApply(done -> getCheckpoint());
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

    boolean hasBarrierBetween(long firstOffset, long lastOffset) {
        return !barrierOffsets.subSet(firstOffset, lastOffset).isEmpty();
    }
}
