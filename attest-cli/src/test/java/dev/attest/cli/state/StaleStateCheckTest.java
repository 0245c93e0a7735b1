package dev.attest.cli.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord.Halt;
import dev.attest.control.HaltCause;
import dev.attest.control.HaltNote;
import java.util.List;
import org.junit.jupiter.api.Test;

class StaleStateCheckTest {
    private static final Halt HALT = new Halt(0, "reason");

    @Test
    void changelogOfAnUnfinishedRestoreGivesNoAnswer() {
        assertThat(List.of(
                        HALT.withNotes(List.of(HaltNote.RESEEDED)),
                        HALT.withNotes(List.of(HaltNote.DIVERGED)),
                        new Halt(0, "reason", new HaltCause.LostCommits()),
                        new Halt(0, "reason", new HaltCause.LostTopics()),
                        new Halt(0, "reason", new HaltCause.Failover())))
                .allMatch(halt -> StaleStateCheck.mayLackCommits(halt, /* hasCommit= */ true));
        assertThat(StaleStateCheck.mayLackCommits(null, /* hasCommit= */ false)).isTrue();
    }

    @Test
    void anotherHaltLeavesTheLastCommitReadable() {
        assertThat(StaleStateCheck.mayLackCommits(HALT, /* hasCommit= */ true)).isFalse();
    }
}
