package dev.attest.changelog;

import dev.attest.control.ControlRecord;
import dev.attest.control.OutputOffsets;
import dev.attest.control.PublishedCommit;
import dev.attest.log.OffsetRange;
import dev.attest.log.PublishedOffset;
import dev.attest.log.WriteReceipt;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitPoint;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Compares a task's last commit with the evidence outside the changelog: the consumer group and the outputs. A later
 * commit explains any finding, so the caller must rule one out afterwards.
 */
public final class LostCommitCheck {
    /** An output topic to whose partition only this task writes, and that partition's high watermark. */
    public record OutputEnd(String topic, UUID topicId, long offset) {}

    private final Changelog changelog;
    private final @Nullable CommitPoint last;
    private final ControlRecord.Baseline baseline;
    private final Map<TopicPartition, OrphanResultSearch> searches = new LinkedHashMap<>();
    private @Nullable WriteReceipt receipt;
    private List<ReceiptCheck> receiptChecks = List.of();

    /**
     * Creates the check of a changelog that ends with {@code last}.
     *
     * @param headerOffsets the {@link OutputHeader} of {@code last}
     * @param recorded the task's baseline in the control topic
     */
    public LostCommitCheck(
            Changelog changelog,
            @Nullable CommitPoint last,
            OutputOffsets headerOffsets,
            ControlRecord.@Nullable Baseline recorded) {
        this.changelog = changelog;
        this.last = last;
        CommitHash hash = last == null ? CommitHash.NONE : last.header().hash();
        baseline = recorded != null && recorded.commitHash().equals(hash)
                ? recorded
                : new ControlRecord.Baseline(
                        changelog.partition().partition(),
                        recorded == null ? 0 : recorded.generation(),
                        hash,
                        headerOffsets);
    }

    /** Returns the baseline of the last commit. */
    public ControlRecord.Baseline getBaseline() {
        return baseline;
    }

    /** Returns whether the comparison of the changelog with the task's {@link WriteReceipt} in {@code offsets} has ended. */
    public boolean pollReceipt(Map<TopicPartition, PublishedOffset> offsets, UUID changelogId) {
        if (receipt == null) {
            receipt = Optional.ofNullable(offsets.get(changelog.partition()))
                    .flatMap(WriteReceipt::decodeOffset)
                    .filter(stored -> stored.origin().changelogId().equals(changelogId)
                            && stored.origin().generation() >= baseline.generation())
                    .orElse(null);
            if (receipt != null) {
                receiptChecks = receipt.listAppends().stream()
                        .map(append -> new ReceiptCheck(changelog, append))
                        .toList();
            }
        }
        return receiptChecks.stream().filter(ReceiptCheck::poll).count() == receiptChecks.size();
    }

    /** Returns the origin of the first receipt after the barrier. Requires that {@link #pollReceipt} has returned true. */
    public WriteReceipt.Origin createReceiptOrigin(UUID changelogId, long barrierOffset) {
        return new WriteReceipt.Origin(
                changelogId, baseline.generation(), barrierOffset + 1, receipt == null ? null : receipt.getAppend());
    }

    /** Requires that {@link #pollReceipt} has returned true. */
    public boolean hasLostReceipt() {
        return findReceiptEvidence().isPresent();
    }

    private Optional<String> findReceiptEvidence() {
        return receiptChecks.stream()
                .map(ReceiptCheck::describeLoss)
                .filter(Objects::nonNull)
                .findFirst()
                .map(loss -> changelog.partition() + " has lost " + loss + ", which the consumer group names. "
                        + describeLogEnd());
    }

    /** Describes what the task's group {@code offsets} name and the changelog lacks, or returns null, after {@link #pollReceipt}. */
    public @Nullable String findGroupEvidence(Map<TopicPartition, PublishedOffset> offsets, UUID changelogId) {
        return PublishedCommit.streamCommits(offsets)
                .filter(commit -> commit.generation() >= baseline.generation()
                        && commit.isMissingFrom(changelogId, last == null ? null : last.header()))
                .max(Comparator.comparingLong(PublishedCommit::sequence))
                .map(commit -> changelog.partition() + " has lost commit " + commit.sequence() + " (hash "
                        + commit.hash() + "), which the consumer group names. " + describeLogEnd())
                .or(this::findReceiptEvidence)
                .orElse(null);
    }

    /** Starts to search {@code output} if the baseline has an offset in it. {@code producerIds} are known to be sessions'. */
    public void startSearch(OutputEnd output, long changelogEnd, List<Long> producerIds) {
        Long startOffset = baseline.outputs().findOffset(output.topicId());
        if (startOffset != null && startOffset < output.offset()) {
            TopicPartition partition =
                    new TopicPartition(output.topic(), changelog.partition().partition());
            searches.put(
                    partition,
                    new OrphanResultSearch(
                            changelog,
                            new OffsetRange(last == null ? 0 : last.offset(), changelogEnd),
                            partition,
                            new OffsetRange(startOffset, output.offset()),
                            producerIds));
        }
    }

    /** Returns whether all searches have ended. Only a caller that has fenced the task's sessions {@code awaitsMarkers}. */
    public boolean pollSearches(boolean awaitsMarkers) {
        return searches.values().stream()
                        .filter(search -> search.poll(awaitsMarkers))
                        .count()
                == searches.size();
    }

    /** Returns a number that grows while the searches advance. */
    public long getProgressCount() {
        return searches.values().stream()
                .mapToLong(OrphanResultSearch::getProgressCount)
                .sum();
    }

    /** Describes a result of a commit that the changelog lacks, or returns null, once the searches have ended. */
    public @Nullable String findOutputEvidence() {
        return searches.entrySet().stream()
                .filter(entry -> entry.getValue().getOrphanOffset() >= 0)
                .findFirst()
                .map(entry -> changelog.partition() + " has lost commits whose results are in " + entry.getKey()
                        + ", as at offset " + entry.getValue().getOrphanOffset() + ". " + describeLogEnd())
                .orElse(null);
    }

    private String describeLogEnd() {
        return last == null ? "It has no commit" : "It ends with " + ChainCheck.describe(last);
    }
}
