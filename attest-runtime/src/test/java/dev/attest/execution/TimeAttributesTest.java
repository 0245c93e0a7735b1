package dev.attest.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Feature level 3 permits no fields, so attributes hold the state of a task's times. */
class TimeAttributesTest {
    private static final long NOW_MS = 1_800_000_000_000L;

    @Test
    void disputeOfLevel3StaysOpenUntilTheClocksAgree() {
        InputProgress open = ClockDispute.updateField(
                InputProgress.INITIAL, FeatureLevel.LEVEL_3, NOW_MS, NOW_MS, NOW_MS + 2 * TaskTime.MAX_LEAD_MS);

        assertThat(open.fields().isEmpty()).isTrue();
        assertThat(ClockDispute.isOpenIn(open)).isTrue();
        for (FeatureLevel level : new FeatureLevel[] {FeatureLevel.LEVEL_3, FeatureLevel.LEVEL_4}) {
            assertThat(ClockDispute.isOpenIn(ClockDispute.updateField(open, level, NOW_MS, NOW_MS, NOW_MS)))
                    .isFalse();
        }
    }

    @Test
    void pendingCorrectionIsIgnoredAfterAnOlderReleaseHasAdvancedTheTime() {
        SortedMap<String, EpochCorrection> corrections = new TreeMap<>(
                Map.of("pending", new EpochCorrection(5, 0), "corrected", new EpochCorrection(5, NOW_MS)));
        InputProgress saved = EpochCorrection.saveField(InputProgress.INITIAL, corrections, FeatureLevel.LEVEL_3);
        InputProgress advanced =
                new InputProgress(saved.positions(), 9, saved.topicIds(), saved.attributes(), saved.fields());

        assertThat(saved.fields().isEmpty()).isTrue();
        assertThat(EpochCorrection.readField(saved)).isEqualTo(corrections);
        assertThat(EpochCorrection.readField(advanced)).containsOnlyKeys("corrected");
    }
}
