package dev.attest.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.runtime.Stall;
import dev.attest.runtime.Stall.Cause;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StallFilterTest {
    @Test
    void routineWaitCountsOnlyInConsecutiveStatuses() {
        StallFilter filter = new StallFilter();

        assertThat(Stream.of(
                                Cause.BACKLOG,
                                Cause.HANDOVER,
                                Cause.COMMIT_PENDING,
                                Cause.COMMIT_PENDING,
                                Cause.HANDOVER,
                                Cause.DISK)
                        .map(cause -> filter.isStalled(0, new Stall(cause, "", 60_000))))
                .containsExactly(false, false, false, true, false, true);
    }
}
