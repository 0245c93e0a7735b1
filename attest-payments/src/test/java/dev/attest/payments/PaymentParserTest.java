package dev.attest.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PaymentParserTest {
    private static final String PLAIN = "{\"payment_id\":\"p-1\",\"amount_minor\":-1250,\"currency\":\"eUr\"}";

    @ParameterizedTest
    @ValueSource(
            strings = {
                PLAIN,
                "\uFEFF" + PLAIN,
                " {\r\n\t\"currency\" : \"EUR\" , \"amount_minor\" : -1250 , \"payment_id\" : \"p-1\" }\r\n",
                "{\"payment\\u005fid\":\"\\u0070-1\",\"amount_minor\":-1250,\"currency\":\"\\u0045UR\"}",
                "{\"a\":{\"payment_id\":[1.5,null]},\"a\":\"é\",\"payment_id\":\"p-1\",\"amount_minor\":-1250,\"currency\":\"EUR\"}"
            })
    void equivalentSpellingsGiveTheSamePayment(String json) {
        assertThat(parse(json)).isEqualTo("p-1 p-1 -1250 EUR");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"amount_minor":1,"currency":"EUR"}                                      | payment_id is missing
            {"payment_id":"a","currency":"EUR"}                                      | amount_minor is missing
            {"payment_id":"a","amount_minor":1}                                      | currency is missing
            {"payment_id":"a","payment_id":"a","amount_minor":1,"currency":"EUR"}    | payment_id is repeated
            {"payment_id":"a","amount_minor":1,"amount_minor":1,"currency":"EUR"}    | amount_minor is repeated
            {"payment_id":"a","amount_minor":1,"currency":"EUR","currency":"EUR"}    | currency is repeated
            {"payment_id":"","amount_minor":1,"currency":"EUR"}                      | payment_id must
            {"payment_id":7,"amount_minor":1,"currency":"EUR"}                       | payment_id must
            {"payment_id":"\\ud800","amount_minor":1,"currency":"EUR"}               | payment_id must
            {"payment_id":"a","amount_minor":1.0,"currency":"EUR"}                   | amount_minor must
            {"payment_id":"a","amount_minor":1e2,"currency":"EUR"}                   | amount_minor must
            {"payment_id":"a","amount_minor":"1","currency":"EUR"}                   | amount_minor must
            {"payment_id":"a","amount_minor":9223372036854775808,"currency":"EUR"}   | amount_minor must
            {"payment_id":"a","amount_minor":01,"currency":"EUR"}                    | value is not valid JSON
            {"payment_id":"a","amount_minor":1,"currency":"EURO"}                    | currency must
            {"payment_id":"a","amount_minor":1,"currency":"E1R"}                     | currency must
            {"payment_id":"a","amount_minor":1,"currency":"ÉUR"}                     | currency must
            {"payment_id":"a","amount_minor":1,"currency":"EUR",}                    | value is not valid JSON
            {"payment_id":"a","amount_minor":1,"currency":"EUR"}{}                   | value has content after
            []                                                                       | value is not a JSON object
            """)
    void invalidValuesNameTheCause(String json, String expectedReason) {
        assertThat(parse(json)).startsWith(expectedReason);
    }

    @Test
    void bytesOutsideTheSliceHaveNoEffect() {
        byte[] array = (" " + PLAIN + "  x").getBytes(UTF_8);
        for (int start = 0; start < 3; start++) {
            for (int end = start; end <= array.length; end++) {
                assertThat(describe(PaymentParser.parseValue(array, start, end)))
                        .isEqualTo(describe(PaymentParser.parseWithJackson(Arrays.copyOfRange(array, start, end))));
            }
        }
    }

    @Test
    void readsAmountsOfEveryLength() {
        for (int digitCount = 1; digitCount <= 18; digitCount++) {
            for (String sign : new String[] {"", "-"}) {
                String amount = sign + "987654321098765432".substring(0, digitCount);
                assertThat(parse(PLAIN.replace("-1250", amount))).isEqualTo("p-1 p-1 " + amount + " EUR");
            }
        }
    }

    @Test
    void findsMalformedUtf8AtEveryIndexOfAnId() {
        for (int length = 1; length <= 33; length++) {
            for (int index = 0; index < length; index++) {
                byte[] id = "m".repeat(length).getBytes(UTF_8);
                assertThat(Identifiers.isValid(id)).isTrue();
                id[index] = (byte) 0x80;
                assertThat(Identifiers.isValid(id)).isFalse();
            }
        }
    }

    @Test
    void limitsAreInclusive() {
        assertThat(parse(PLAIN.replace("p-1", "é".repeat(128)))).endsWith("EUR");
        assertThat(parse(PLAIN.replace("p-1", "é".repeat(128) + "x"))).startsWith("payment_id must");
        assertThat(parse(PLAIN.replace("p-1", "x".repeat(257)))).startsWith("payment_id must");
        assertThat(parse(PLAIN.replace("-1250", "-9223372036854775808"))).endsWith(Long.MIN_VALUE + " EUR");
        assertThat(parse(addField("[".repeat(63) + "]".repeat(63)))).endsWith("EUR");
        assertThat(parse(addField("[".repeat(64) + "]".repeat(64)))).contains("64 levels");
        int digitCount = (1 << 20) - addField("").length();
        assertThat(parse(addField("9".repeat(digitCount)))).endsWith("EUR");
        assertThat(parse(addField("9".repeat(digitCount + 1)))).contains("the limit is 1048576");
    }

    @Test
    void onlyUtf8IsAccepted() {
        assertThat(describe(parseSlice(PLAIN.getBytes(StandardCharsets.UTF_16LE))))
                .contains("not valid");
        byte[] overlong = PLAIN.replace("p-", "\u00c1\u00b0").getBytes(StandardCharsets.ISO_8859_1);
        assertThat(describe(parseSlice(overlong))).isEqualTo("value is not valid UTF-8");
    }

    @Test
    void idIsEscapedForTheResult() {
        assertThat(parse(PLAIN.replace("p-1", "\\\"\\n\\ud83d\\ude00"))).startsWith("\"\n😀 \\\"\\n😀 ");
    }

    @Test
    void scannerAgreesWithJacksonOnMutatedValues() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] alphabet = "{}[]\":,\\ \t\n\r-+.eE019azAZ`@!#\u0000\u001f\u007f\u0080\u00a2\u00dc\u00ff"
                .getBytes(StandardCharsets.ISO_8859_1);
        String seed = addField("\"7f3c0a52-9d1e\", \"n\": 999999999999999999").replace("p-1", "7f3c0a52-9d1e-4b6a");
        int scannedCount = 0;
        for (int iteration = 0; iteration < 200_000; iteration++) {
            StringBuilder text = new StringBuilder(random.nextBoolean() ? seed : PLAIN);
            for (int count = random.nextInt(1, 4); count > 0 && !text.isEmpty(); count--) {
                int index = random.nextInt(text.length());
                int end = Math.min(text.length(), index + random.nextInt(random.nextBoolean() ? 2 : 20));
                String replacement = switch (random.nextInt(4)) {
                    case 0 -> "";
                    case 1 -> text.substring(index, end).repeat(2);
                    default -> String.valueOf((char) (alphabet[random.nextInt(alphabet.length)] & 0xff));
                };
                text.replace(index, end, replacement);
            }
            byte[] value = text.toString().getBytes(StandardCharsets.ISO_8859_1);
            ParsedValue scanned = PlainPaymentScanner.scanValue(value, 0, value.length);
            if (scanned != null) {
                scannedCount++;
                assertThat(describe(scanned)).as("%s", text).isEqualTo(describe(PaymentParser.parseWithJackson(value)));
            }
        }
        assertThat(scannedCount).isBetween(10_000, 190_000);
    }

    private static String addField(String json) {
        return "{\"extra\":" + json + "," + PLAIN.substring(1);
    }

    private static String parse(String json) {
        return describe(parseSlice(json.getBytes(UTF_8)));
    }

    /** Parses {@code value} between two valid payments. */
    private static ParsedValue parseSlice(byte[] value) {
        byte[] neighbor = PLAIN.getBytes(UTF_8);
        byte[] array = ByteBuffer.allocate(value.length + 2 * neighbor.length)
                .put(neighbor)
                .put(value)
                .put(neighbor)
                .array();
        return PaymentParser.parseValue(array, neighbor.length, neighbor.length + value.length);
    }

    private static String describe(ParsedValue value) {
        if (value instanceof ParsedValue.Payment payment) {
            return String.join(
                    " ",
                    new String(payment.id, UTF_8),
                    new String(payment.escapedId, UTF_8),
                    Long.toString(payment.amountMinor),
                    new String(payment.currency, UTF_8));
        }
        return (value instanceof ParsedValue.Formatted formatted ? formatted.plain() : (ParsedValue.Invalid) value)
                .reason();
    }
}
