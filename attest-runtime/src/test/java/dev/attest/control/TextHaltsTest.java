package dev.attest.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord.Halt;
import dev.attest.store.InputPosition;
import dev.attest.store.RebuildStart;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The reasons are in the format of 0.3.0, whose command can have begun a recovery. */
class TextHaltsTest {
    private static final UUID CHANGELOG_ID = new UUID(1, 2);
    private static final UUID INPUT_ID = new UUID(3, 4);

    @Test
    void interruptedRecoveryKeepsItsState() {
        Halt halt = decodeHalt(
                "the changelog was recreated with copies of its records. Reseed the task from a disk, then resume it"
                        + " [state and results can differ] [state of commit 7, hash 0a1b, changelog " + CHANGELOG_ID
                        + ", claim 12, rebuild start 3, app-import at 0, payments at 40 of " + INPUT_ID + "]"
                        + " [reseed from commit 8, offset 21] [import only on a disk] [lost import at offset 5, epoch -1]"
                        + ". Former topic IDs: {app-changelog=" + CHANGELOG_ID + ", payments=" + INPUT_ID + "}");

        assertThat(halt.cause()).isEqualTo(new HaltCause.MirroredChangelog());
        assertThat(halt.recovery().notes()).containsExactly(HaltNote.DIVERGED, HaltNote.IMPORT_ON_DISK);
        assertThat(halt.recovery().stateSource())
                .contains(new RecoveryState.StateSource(
                        7,
                        "0a1b",
                        CHANGELOG_ID,
                        12,
                        3,
                        new TreeMap<>(Map.of("app-import", 0L, "payments", 40L)),
                        new TreeMap<>(Map.of("payments", INPUT_ID)),
                        Optional.empty(),
                        Optional.empty()));
        assertThat(halt.recovery().reseedStart()).contains(new RebuildStart(8, 21));
        assertThat(halt.recovery().lostImports()).isEqualTo(List.of(new InputPosition(5, -1)));
        assertThat(halt.recovery().formerTopicIds())
                .contains(new TreeMap<>(Map.of("app-changelog", CHANGELOG_ID, "payments", INPUT_ID)));
        assertThat(ControlCodec.decodeValue(ControlCodec.encodeValue(halt))).isEqualTo(halt);
    }

    @Test
    void lostCommitsRequireAComparisonWithTheResults() {
        assertThat(decodeHalt("the disk is ahead of the log").hasNote(HaltNote.DIVERGED))
                .isTrue();
        assertThat(decodeHalt("an input position is out of range").hasNote(HaltNote.DIVERGED))
                .isFalse();
    }

    /** A halt without a cause and a recovery state has the bytes that 0.3.0 writes. */
    private static Halt decodeHalt(String reason) {
        return (Halt) ControlCodec.decodeValue(ControlCodec.encodeValue(new Halt(0, reason)));
    }
}
