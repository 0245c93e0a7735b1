package dev.attest.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.program.LogicalTime;
import dev.attest.program.TimeReport;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TaskWatermarksTest {
    private static final String STAGE = "stage";
    private static final long CLAIM_OFFSET = 10;
    private static final TimeReport REPORT =
            ReportAggregatorTest.createReport(0, 5).time();

    private final WatermarkMailbox mailbox = new WatermarkMailbox();
    private final List<CompletableFuture<Long>> lookups = new ArrayList<>();
    private final TaskWatermarks task = new TaskWatermarks(mailbox, 0, CLAIM_OFFSET, this::requestEndOffset, () -> {});

    @Test
    void watermarkAppliesAtTheEndOffsetFromAfterItsReceipt() {
        receiveWatermark(CLAIM_OFFSET, 50, GlobalTime.NO_PROBE);
        assertThat(task.pollWatermark(STAGE, 3)).isEqualTo(LogicalTime.MIN);
        receiveWatermark(CLAIM_OFFSET, 60, GlobalTime.NO_PROBE);
        lookups.get(0).complete(7L);
        assertThat(task.pollWatermark(STAGE, 6)).isEqualTo(LogicalTime.MIN);
        lookups.get(1).complete(9L);
        assertThat(task.pollWatermark(STAGE, 8).ms()).isEqualTo(50);
        assertThat(task.pollWatermark(STAGE, 9).ms()).isEqualTo(60);

        receiveWatermark(CLAIM_OFFSET, 50, GlobalTime.NO_PROBE);
        assertThat(task.pollWatermark(STAGE, 9).ms()).isEqualTo(60);
        assertThat(lookups).hasSize(2);
    }

    @Test
    void laggingTaskAppliesNoWatermarkEarlyAndReachesTheLast() {
        for (int index = 0; index < 1_000; index++) {
            receiveWatermark(CLAIM_OFFSET, index + 1, GlobalTime.NO_PROBE);
            task.pollWatermark(STAGE, 0);
            lookups.get(index).complete(index + 1L);
        }
        for (long offset = 0; offset < 1_000; offset++) {
            assertThat(task.pollWatermark(STAGE, offset).ms()).isLessThanOrEqualTo(offset);
        }
        assertThat(task.pollWatermark(STAGE, 1_000).ms()).isEqualTo(1_000);
    }

    @Test
    void messageFromBeforeTheClaimIsIgnored() {
        receiveWatermark(CLAIM_OFFSET - 1, 50, GlobalTime.NO_PROBE);
        task.pollWatermark(STAGE, 0);
        assertThat(lookups).isEmpty();
        assertThat(task.getHighestTime()).isEqualTo(LogicalTime.MIN);
    }

    @Test
    void reportIsVisibleFromItsCommitUntilTheExecutionEnds() {
        task.sealReport(REPORT);
        assertThat(mailbox.listTimeReports()).isEmpty();
        task.publishReport();
        assertThat(mailbox.listTimeReports()).containsExactly(REPORT);
        task.close();
        task.publishReport();
        assertThat(mailbox.listTimeReports()).isEmpty();
    }

    @Test
    void probeIsReportedOnceEveryStageHasReachedIt() {
        task.sealReport(REPORT);
        receiveWatermark(CLAIM_OFFSET, 50, 77);
        task.pollWatermark(STAGE, 0);
        task.pollWatermark("other", 0);
        lookups.forEach(lookup -> lookup.complete(4L));
        task.pollWatermark(STAGE, 4);
        assertThat(task.hasUnreportedProbe()).isFalse();

        task.pollWatermark("other", 4);
        assertThat(task.hasUnreportedProbe()).isTrue();
        task.sealReport(REPORT);
        task.publishReport();
        assertThat(task.hasUnreportedProbe()).isFalse();
        assertThat(mailbox.findReport(0).orElseThrow().probeId()).isEqualTo(77);
    }

    @Test
    void waitNamesTheSlowestTask() {
        receiveWatermark(CLAIM_OFFSET, 50, GlobalTime.NO_PROBE);
        assertThat(task.describeWait(STAGE)).contains("waits for task 3");
    }

    private void receiveWatermark(long maxClaimOffset, long timeMs, long probeId) {
        GlobalTime.Stage stage = new GlobalTime.Stage(LogicalTime.fromTimestamp(timeMs), 3);
        mailbox.setGlobalTime(new GlobalTime(
                maxClaimOffset,
                Optional.empty(),
                new TreeMap<>(Map.of(STAGE, stage, "other", stage)),
                stage.watermark(),
                List.of(),
                probeId));
    }

    private Request<Long> requestEndOffset(String stage) {
        CompletableFuture<Long> lookup = new CompletableFuture<>();
        lookups.add(lookup);
        return new Request<>("find the end of " + stage, new BlockingScheduling(), () -> lookup);
    }
}
