package dev.attest.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DateTimeException;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.ToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampsTest {
    private static final String ALPHABET = "01234567890123456789+-:.,TZzt";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-02-29T23:59:59Z",
                "2027-01-31T00:00:00.5+18:00",
                "1999-12-01T09:30:07.123456789-0330",
                "2027-06-30T14:01:50.04-00"
            })
    void fastPathAgreesWithTheJdkOnEditedTimes(String original) {
        assertThat(Timestamps.parseCommonForm(original)).isEqualTo(Timestamps.parseAnyForm(original));
        Random random = new Random(1);
        for (int trial = 0; trial < 10_000; trial++) {
            StringBuilder text = new StringBuilder(original);
            for (int editCount = 1 + random.nextInt(3); editCount > 0; editCount--) {
                int index = random.nextInt(text.length());
                char character = ALPHABET.charAt(random.nextInt(ALPHABET.length()));
                switch (random.nextInt(6)) {
                    case 0 -> text.deleteCharAt(index);
                    case 1 -> text.insert(index + 1, character);
                    default -> text.setCharAt(index, character);
                }
            }
            assertThat(tryParse(Timestamps::parseEpochMs, text))
                    .as(text.toString())
                    .isEqualTo(tryParse(Timestamps::parseAnyForm, text));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-04 09:30:00.250 UTC",
                "2027-01-04T09:30:00.25 UTC",
                "2027-01-04 09:30:00.250000 +0000",
                "2027-01-04 04:00:00.25 -05:30"
            })
    void acceptsASpaceBeforeTheOffset(String text) {
        assertThat(Timestamps.parseEpochMs(text)).isEqualTo(Timestamps.parseAnyForm("2027-01-04T09:30:00.250Z"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"2027-01-04 09:30:00 CST", "2027-01-04 09:30:00+01 UTC", "2027-01-04 UTC", "2027-01-04 09:30:00"
            })
    void refusesAnAmbiguousTime(String text) {
        assertThat(tryParse(Timestamps::parseEpochMs, text)).isEmpty();
    }

    private static OptionalLong tryParse(ToLongFunction<String> parser, CharSequence text) {
        try {
            return OptionalLong.of(parser.applyAsLong(text.toString()));
        } catch (DateTimeException e) {
            return OptionalLong.empty();
        }
    }
}
