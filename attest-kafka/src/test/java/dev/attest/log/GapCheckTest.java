package dev.attest.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.log.BatchHeader.Kind;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class GapCheckTest {
    private static final TopicPartition CHANGELOG = new TopicPartition("changelog", 0);

    @Test
    void emptyGapNeedsTheOwnBarrier() {
        assertThat(checkGap(GapCheck.Start.atBarrier(4, new byte[1]), 5, createPage(4, Kind.PLAIN)))
                .isCompleted();
        assertReplaced(GapCheck.Start.atBarrier(4, new byte[] {1}), Kind.PLAIN);
        assertReplaced(GapCheck.Start.atBarrier(4, new byte[1]), Kind.COMMIT);
    }

    @Test
    void gapAfterARotationNeedsTheOwnCommit() {
        assertThat(checkGap(
                        GapCheck.Start.atCommit(4, new TransactionId(7, 0)),
                        6,
                        createPage(4, Kind.TRANSACTIONAL),
                        createPage(5, Kind.COMMIT)))
                .isCompleted();
        assertReplaced(GapCheck.Start.atCommit(4, new TransactionId(8, 0)), Kind.TRANSACTIONAL);
    }

    @Test
    void deletedBarrierIsAccepted() {
        assertThat(checkGap(GapCheck.Start.atBarrier(4, new byte[1]), 5, new BatchPage(List.of(), 5, 6)))
                .isCompleted();
    }

    private static void assertReplaced(GapCheck.Start start, Kind actual) {
        assertThatThrownBy(checkGap(start, 5, createPage(4, actual))::join)
                .hasMessageContaining("offset 4 has another record");
    }

    @Test
    void markersBarriersAndTheOwnRecordAreAccepted() {
        assertThat(checkGap(
                        0, 3, createPage(0, Kind.COMMIT), createPage(1, Kind.PLAIN), createPage(3, Kind.TRANSACTIONAL)))
                .isCompleted();
    }

    @Test
    void undecidedCommitAfterAnEmptyPageIsRefused() {
        assertThatThrownBy(checkGap(0, 1, new BatchPage(List.of(), 0, 2), createPage(0, Kind.TRANSACTIONAL))::join)
                .hasMessageContaining("commit record at offset 0");
    }

    @Test
    void lostOffsetsAreRefused() {
        assertThatThrownBy(checkGap(5, 4)::join).hasMessageContaining("expected at least 5");
        assertThatThrownBy(checkGap(0, 1, new BatchPage(List.of(), 0, 0))::join)
                .hasMessageContaining("acknowledged offset 0");
    }

    private static CompletableFuture<Void> checkGap(long startOffset, long firstOffset, BatchPage... pages) {
        return checkGap(
                GapCheck.Start.atBarrier(startOffset - 1, new byte[1]),
                firstOffset,
                Stream.concat(Stream.of(createPage(startOffset - 1, Kind.PLAIN)), Stream.of(pages))
                        .toArray(BatchPage[]::new));
    }

    private static CompletableFuture<Void> checkGap(GapCheck.Start start, long firstOffset, BatchPage... pages) {
        Iterator<BatchPage> responses = List.of(pages).iterator();
        return GapCheck.checkGaps(
                (partition, offset) -> CompletableFuture.completedFuture(responses.next()),
                Map.of(CHANGELOG, start),
                partition -> firstOffset);
    }

    private static BatchPage createPage(long offset, Kind kind) {
        return new BatchPage(
                List.of(new BatchHeader(offset, offset, 7, 0, kind)),
                offset + 1,
                offset + 2,
                batch -> List.of(new ConsumerRecord<>(CHANGELOG.topic(), 0, offset, null, new byte[1])));
    }
}
