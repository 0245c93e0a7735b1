package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.audit.PartitionMonitor.PartitionRange;
import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.LogDamageException;
import dev.attest.changelog.OutputHeader;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlView;
import dev.attest.control.HaltCause;
import dev.attest.control.OutputOffsets;
import dev.attest.control.PublishedCommit;
import dev.attest.log.BatchHeader;
import dev.attest.log.OffsetRange;
import dev.attest.log.PublishedOffset;
import dev.attest.log.WriteReceipt;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitPoint;
import dev.attest.store.FeatureLevel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Compares a task's last commit with the evidence outside the changelog: the consumer group and the outputs. A later
 * commit explains any finding, so the caller must rule one out afterwards.
 */
public final class LostCommitCheck {
    /** An output topic to whose partition only this task writes, and that partition's high watermark. */
    public record OutputEnd(String topic, UUID topicId, long offset) {}

    private final TopicPartition changelog;
    private final EvidenceReader reader;
    private final @Nullable CommitPoint last;
    private final ControlRecord.Baseline baseline;
    private final boolean lacksFirstBaseline;
    private final List<CompletableFuture<Optional<LogDamageException>>> searches = new ArrayList<>();
    private final List<WriteReceipt.Append> lostAppends = new ArrayList<>();
    private final List<CompletableFuture<Optional<LogDamageException>>> lastSearches = new ArrayList<>();
    /** By output topic, whether its ended search has covered every offset at which a lost commit can have a result. */
    private final Map<String, BooleanSupplier> proofs = new HashMap<>();

    private @Nullable WriteReceipt receipt;
    private @Nullable CompletableFuture<?> receiptCheck;

    /**
     * Creates the check of a changelog that ends with {@code last}.
     *
     * @param headerOffsets the {@link OutputHeader} of {@code last}
     * @param recorded the task's baseline in the control topic
     */
    public LostCommitCheck(
            EvidenceReader reader,
            TopicPartition changelog,
            @Nullable CommitPoint last,
            OutputOffsets headerOffsets,
            ControlRecord.@Nullable Baseline recorded) {
        this.reader = reader;
        this.changelog = changelog;
        this.last = last;
        CommitHash hash = last == null ? CommitHash.NONE : last.header().hash();
        lacksFirstBaseline =
                last == null && (recorded == null || !recorded.commitHash().equals(hash));
        baseline = recorded != null && recorded.commitHash().equals(hash)
                ? recorded
                : new ControlRecord.Baseline(
                        changelog.partition(), recorded == null ? 0 : recorded.generation(), hash, headerOffsets);
    }

    /** Returns the baseline of the last commit. */
    public ControlRecord.Baseline getBaseline() {
        return baseline;
    }

    /** Returns whether the comparison of the changelog with the task's {@link WriteReceipt} in {@code offsets} has ended. */
    public boolean pollReceipt(Map<TopicPartition, PublishedOffset> offsets, UUID changelogId) {
        if (receiptCheck == null) {
            receipt = Optional.ofNullable(offsets.get(changelog))
                    .flatMap(WriteReceipt::decodeOffset)
                    .filter(stored -> stored.origin().changelogId().equals(changelogId)
                            && stored.origin().generation() >= baseline.generation())
                    .orElse(null);
            receiptCheck =
                    EvidenceReader.runAll(receipt == null ? List.of() : receipt.listAppends(), this::checkAppend);
        }
        return reader.poll(receiptCheck);
    }

    /** A record below the log start is not lost. */
    private CompletableFuture<Void> checkAppend(WriteReceipt.Append append) {
        return reader.findEndOffset(changelog).thenCompose(end -> {
            if (append.offset() >= end) {
                lostAppends.add(append);
                return completedFuture(null);
            }
            return reader.scanPages(changelog, append.offset(), (offset, page) -> {
                if (page.batches().stream()
                        .anyMatch(batch -> batch.baseOffset() <= offset
                                && (batch.isMarker()
                                        || !batch.getTransactionId().equals(append.transaction())))) {
                    lostAppends.add(append);
                }
                return page.nextOffset() > offset ? -1 : offset;
            });
        });
    }

    /** Returns the origin of the first receipt after the barrier. Requires that {@link #pollReceipt} has returned true. */
    public WriteReceipt.Origin createReceiptOrigin(UUID changelogId, long barrierOffset) {
        return new WriteReceipt.Origin(
                changelogId, baseline.generation(), barrierOffset + 1, receipt == null ? null : receipt.getAppend());
    }

    /** Requires that {@link #pollReceipt} has returned true. */
    public boolean hasLostReceipt() {
        return !lostAppends.isEmpty();
    }

    /** Returns the finding of what the task's group {@code offsets} name and the changelog lacks, or null, after {@link #pollReceipt}. */
    public @Nullable LogDamageException findGroupEvidence(
            Map<TopicPartition, PublishedOffset> offsets, UUID changelogId) {
        return PublishedCommit.streamCommits(offsets)
                .filter(commit -> commit.generation() >= baseline.generation()
                        && commit.isMissingFrom(changelogId, last == null ? null : last.header()))
                .max(Comparator.comparingLong(PublishedCommit::sequence))
                .map(commit -> "commit " + commit.sequence() + " (hash " + commit.hash() + ")")
                .or(() -> lostAppends.stream()
                        .max(Comparator.comparingLong(WriteReceipt.Append::offset))
                        .map(append -> "the record of " + append.transaction() + " at offset " + append.offset()))
                .map(loss -> createLoss(loss + ", which the consumer group names"))
                .orElse(null);
    }

    /**
     * Starts an {@link OrphanResultSearch} of {@code output} if the baseline has an offset in it.
     *
     * @param awaitsMarkers true only if the caller has fenced the task's sessions
     */
    public void startSearch(OrphanScope scope, OutputEnd output, boolean awaitsMarkers) {
        Long startOffset = baseline.outputs().findOffset(output.topicId());
        // Sessions can have written results of this task, but no commit and no baseline shows where they begin.
        if (startOffset == null
                && lacksFirstBaseline
                && (scope.mayLackAllRecords()
                        || !scope.listProducerIds(changelog).isEmpty())) {
            startOffset = 0L;
        }
        NamedResultSearch named = new NamedResultSearch(scope);
        // An output that ends below the baseline has lost its tail, and can have had any results there.
        if (baseline.outputs().findOffset(output.topicId()) != null
                && Objects.requireNonNull(startOffset) <= output.offset()) {
            proofs.put(output.topic(), () -> !named.hasHiddenProducer());
        }
        if (startOffset != null && startOffset < output.offset()) {
            TopicPartition partition = new TopicPartition(output.topic(), changelog.partition());
            searches.add(new OrphanResultSearch(
                            scope,
                            named,
                            partition,
                            /* includesUnlisted= */ !lacksFirstBaseline || scope.mayLackAllRecords())
                    .findOrphan(new OffsetRange(startOffset, output.offset()), awaitsMarkers)
                    .thenCompose(orphan -> orphan.isPresent()
                            ? completedFuture(orphan.map(trace -> createException(partition, trace, named)))
                            : findNamedOrphan(named)));
            if (!lacksFirstBaseline || scope.mayLackAllRecords()) {
                lastSearches.add(scope.findExpiredRange(List.of(partition), startOffset, /* defaultOffset= */ -1));
            }
        }
    }

    /** Adds other evidence, which {@link #pollSearches} waits for. */
    public void addSearch(CompletableFuture<Optional<LogDamageException>> search) {
        searches.add(search);
    }

    /** Starts a {@link SharedOrphanSearch} of {@code topics} if the changelog can have lost commits. */
    public void startSharedSearch(OrphanScope scope, List<String> topics) {
        if (scope.hasElection()
                && !topics.isEmpty()
                && scope.control().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
            NamedResultSearch named = new NamedResultSearch(scope);
            // Otherwise the search needs the other tasks' changelogs, which a reseed or an older release can have
            // truncated.
            topics.forEach(topic -> proofs.put(topic, named::isComplete));
            lastSearches.add(
                    0,
                    SharedOrphanSearch.findOrphan(scope, named, topics)
                            .thenCompose(orphan -> findNamedOrphan(named)
                                    .thenApply(own -> own.or(() -> orphan.filter(found -> !named.excludesTask())
                                            .map(found -> createLoss(describeResults(found.getKey(), found.getValue())
                                                    + ", unless they are those of another task"
                                                    + describeHiddenProducer(named)))))));
            lastSearches.add(scope.findExpiredRange(
                    topics.stream()
                            .flatMap(topic ->
                                    PartitionRange.createForTopic(scope.description(), topic).listPartitions().stream())
                            .toList(),
                    /* baselineOffset= */ -1,
                    /* defaultOffset= */ (lacksFirstBaseline && scope.mayLackAllRecords())
                                    || !scope.listProducerIds(changelog).isEmpty()
                            ? 0
                            : -1));
        }
    }

    /** Only the {@link dev.attest.control.FirstStartCheck}'s halt tells a task whose changelog was lost from a new one, so its absence must be certain. */
    public void checkFirstStart(ControlView control) {
        if (lacksFirstBaseline && control.hasDeletedRecords()) {
            lastSearches.add(completedFuture(Optional.of(new LogDamageException(
                    new HaltCause.LostCommits(),
                    changelog
                            + " has no commit, and Kafka has deleted records of the control topic, so the task can have had"
                            + " commits that are lost"))));
        }
    }

    /** Returns the finding in shared outputs or of expired offsets, or null, once the searches have ended. */
    public @Nullable LogDamageException findIndirectEvidence() {
        return findFirst(lastSearches);
    }

    private static @Nullable LogDamageException findFirst(List<CompletableFuture<Optional<LogDamageException>>> ended) {
        return ended.stream()
                .flatMap(search -> search.join().stream())
                .findFirst()
                .orElse(null);
    }

    private CompletableFuture<Optional<LogDamageException>> findNamedOrphan(NamedResultSearch named) {
        return named.findOrphan()
                .thenApply(orphan -> orphan.map(result -> createLoss(
                        describeResults(new TopicPartition(result.topic(), result.partition()), result.offset()))));
    }

    private static String describeResults(TopicPartition output, long offset) {
        return "commits whose results are in " + output + ", as at offset " + offset;
    }

    private LogDamageException createException(TopicPartition output, Trace orphan, NamedResultSearch named) {
        BatchHeader first = orphan.batches().get(0);
        return orphan.isOpen()
                ? new HangingTransaction(output, first.baseOffset(), first.getTransactionId())
                        .createException(changelog)
                : createLoss(describeResults(output, first.baseOffset()) + describeHiddenProducer(named));
    }

    private static String describeHiddenProducer(NamedResultSearch named) {
        return named.hasHiddenProducer()
                ? ", unless another application wrote them, which only the ACL Describe on all transactional IDs shows"
                : "";
    }

    /**
     * Returns whether the ended searches of {@code topic} are a proof if they have no finding. It is false for a topic that
     * was not searched, or of which a search has left out a range or could not attribute a transaction.
     */
    public boolean isProof(String topic) {
        return proofs.containsKey(topic) && proofs.get(topic).getAsBoolean();
    }

    /** Returns whether all searches have ended. */
    public boolean pollSearches() {
        return searches.stream().allMatch(reader::poll)
                && reader.poll(CompletableFuture.allOf(lastSearches.toArray(CompletableFuture<?>[]::new)));
    }

    /** Returns the finding of a result whose commit the changelog lacks, or null, once the searches have ended. */
    public @Nullable LogDamageException findOutputEvidence() {
        return findFirst(searches);
    }

    private LogDamageException createLoss(String loss) {
        return new LogDamageException(
                new HaltCause.LostCommits(),
                changelog + " has lost " + loss
                        + (last == null ? ". It has no commit" : ". It ends with " + ChainCheck.describe(last)));
    }
}
