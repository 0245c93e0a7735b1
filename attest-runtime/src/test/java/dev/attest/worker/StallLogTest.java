package dev.attest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StallLogTest {
    private final List<String> warnings = new ArrayList<>();
    private final StallLog log = new StallLog(10_000, warnings::add);

    @Test
    void sumsTheTasksOfOneCauseAndNamesTheLongestStall() {
        log.logChanges(createCopies(200, Stall.Cause.COMMIT_PENDING), 0);

        assertThat(warnings)
                .singleElement()
                .asString()
                .startsWith("Task 199 has not advanced for 3199 ms: COMMIT_PENDING: detail")
                .contains("(199): 0, 1, 2");
    }

    @Test
    void defersFurtherTasksOfACauseButNotAnotherCause() {
        log.logChanges(createCopies(1, Stall.Cause.COMMIT_PENDING), 0);
        log.logChanges(createCopies(2, Stall.Cause.COMMIT_PENDING), 9_000);
        assertThat(warnings).hasSize(1);

        log.logChanges(createCopies(1, Stall.Cause.DISK), 9_500);
        assertThat(warnings).hasSize(2);

        log.logChanges(createCopies(2, Stall.Cause.COMMIT_PENDING), 10_000);
        log.logChanges(createCopies(2, Stall.Cause.COMMIT_PENDING), 60_000);
        assertThat(warnings).hasSize(3).last().isEqualTo("Task 1 has not advanced for 3001 ms: COMMIT_PENDING: detail");
    }

    @Test
    void logsAStallAgainAfterItHasEnded() {
        log.logChanges(createCopies(1, Stall.Cause.DISK), 0);
        log.logChanges(List.of(), 5_000);
        log.logChanges(createCopies(1, Stall.Cause.DISK), 10_000);

        assertThat(warnings).hasSize(2);
    }

    private static List<CopyReport> createCopies(int count, Stall.Cause cause) {
        return IntStream.range(0, count)
                .mapToObj(partition -> CopyReport.createWithoutStall(
                                partition, PhaseName.RUNNING, 0, 0, 1, null, false, 0, 0)
                        .withStall(new Stall(cause, "detail", 3_000 + partition)))
                .toList();
    }
}
