package dev.attest.store.set;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MembersTest {
    private static final String UUID_TEXT = "7f3c0a52-9d1e-4b6a-8c21-5e0f4d7a9b13";

    @Test
    void onlyCanonicalUuidsArePackedAndNoTwoMembersShareAPackedForm() {
        Map<String, String> memberByPackedForm = new HashMap<>();
        for (String base : List.of(UUID_TEXT, UUID_TEXT.toUpperCase(Locale.ROOT), new UUID(0, 0).toString())) {
            for (int index = 0; index < base.length(); index++) {
                for (int value = 0; value < 256; value++) {
                    byte[] member = base.getBytes(US_ASCII);
                    member[index] = (byte) value;
                    String text = new String(member, StandardCharsets.ISO_8859_1);
                    byte[] packed = new byte[member.length];
                    int shape = Members.pack(member, packed, 0);

                    boolean isCanonical = text.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
                            || text.matches("[0-9A-F]{8}(-[0-9A-F]{4}){3}-[0-9A-F]{12}");
                    assertThat(Members.getLength(shape)).as(text).isEqualTo(isCanonical ? 16 : 36);
                    String packedForm = shape + ":" + HexFormat.of().formatHex(packed, 0, Members.getLength(shape));
                    assertThat(memberByPackedForm.computeIfAbsent(packedForm, unused -> text))
                            .isEqualTo(text);
                }
            }
        }
    }

    @Test
    void hashAndDigestTermAreThoseOfTheStoredFormat() {
        PairBatch pair = new PairBatch(PairHasher.FULL);
        pair.addPair("merchant".getBytes(US_ASCII), UUID_TEXT.getBytes(US_ASCII));

        assertThat(PairHasher.getDigestTerm(pair.getHashes()[0], 1_800_000_000)).isEqualTo(5179815266156982665L);
    }
}
