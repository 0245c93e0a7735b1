package dev.attest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SliceSharesTest {
    @Test
    void givesMoreSlicesToLargerLagsUpToALimit() {
        assertThat(countExtraSlices(0, 0, 0)).containsExactly(0, 0, 0);
        assertThat(countExtraSlices(500, 500, 1_000, 2_000)).containsExactly(0, 0, 1, 3);
        assertThat(countExtraSlices(1, 1, 1, 1, 1, 1_000_000)).containsExactly(0, 0, 0, 0, 0, 3);
    }

    /** Returns the result of the second step with these lags. */
    private static List<Integer> countExtraSlices(long... inputLags) {
        SliceShares shares = new SliceShares();
        LongStream.of(inputLags).forEach(shares::countExtraSlices);
        shares.startStep();
        return LongStream.of(inputLags).mapToObj(shares::countExtraSlices).toList();
    }
}
