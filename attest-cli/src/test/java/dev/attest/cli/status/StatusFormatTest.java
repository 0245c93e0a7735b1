package dev.attest.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatusFormatTest {
    private final StatusView status = SampleStatus.createStatus();

    @Test
    void showsRebuildProgressAndNoControlCharactersInTheTable() {
        assertThat(StatusTable.formatStatus(status))
                .startsWith("payments: 2045 of 2048 tasks running on 160 workers")
                .containsPattern("\nworker-0 +zone-0 +13 +12 +3 +1:02:05 +coordinator\n")
                .containsPattern("\n5 +ACQUIRING 40% +worker-5 +5 +worker-6 +REBUILD +no manifest\n")
                .containsPattern("\n13 +WORKER_DOWN ")
                .contains(", 2 standby(s) not caught up\n", "worker-22 (STANDBY, lag 5000)")
                .doesNotContain("\033");
    }

    @Test
    void writesTheDocumentedJsonFields() {
        assertThat(StatusJson.formatStatus(status)).contains("""
                "tasks":[{"partition":0,"phase":"RUNNING","worker":"worker-0","verdict":"REPLAY",\
                "reason":"3 commits behind","input_lag":0,""");
    }
}
