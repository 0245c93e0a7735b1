package dev.attest.harness.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A valid input record. */
record Payment(String merchantId, String paymentId, long amountMinor, String currency) {
    private static final int MAX_ID_BYTES = 256;
    private static final int MAX_VALUE_BYTES = 1 << 20;
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(64)
                    .maxNumberLength(MAX_VALUE_BYTES)
                    .maxNameLength(MAX_VALUE_BYTES)
                    .build())
            .build();

    /** Returns null if the contract rejects the record as malformed. */
    static @Nullable Payment parse(byte @Nullable [] key, byte @Nullable [] value) {
        if (key == null
                || value == null
                || key.length == 0
                || key.length > MAX_ID_BYTES
                || value.length > MAX_VALUE_BYTES) {
            return null;
        }
        try {
            String text = decodeStrictly(value);
            try (JsonParser parser = JSON.createParser(text.startsWith("\uFEFF") ? text.substring(1) : text)) {
                return parseObject(decodeStrictly(key), parser);
            }
        } catch (IOException e) {
            return null;
        }
    }

    private static @Nullable Payment parseObject(String merchantId, JsonParser parser) throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            return null;
        }
        String paymentId = null;
        String currency = null;
        Long amountMinor = null;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            switch (field) {
                case "payment_id" -> {
                    if (paymentId != null || token != JsonToken.VALUE_STRING) {
                        return null;
                    }
                    paymentId = parser.getText();
                }
                case "currency" -> {
                    if (currency != null || token != JsonToken.VALUE_STRING) {
                        return null;
                    }
                    currency = parser.getText();
                }
                case "amount_minor" -> {
                    if (amountMinor != null || token != JsonToken.VALUE_NUMBER_INT) {
                        return null;
                    }
                    amountMinor = parser.getLongValue();
                }
                default -> parser.skipChildren();
            }
        }
        if (parser.nextToken() != null || paymentId == null || currency == null || amountMinor == null) {
            return null;
        }
        return isValidId(paymentId) && isValidCurrency(currency)
                ? new Payment(merchantId, paymentId, amountMinor, currency.toUpperCase(Locale.ROOT))
                : null;
    }

    private static boolean isValidId(String id) {
        // Encoding replaces an unpaired surrogate, so the round trip detects one.
        byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
        return bytes.length >= 1
                && bytes.length <= MAX_ID_BYTES
                && new String(bytes, StandardCharsets.UTF_8).equals(id);
    }

    private static boolean isValidCurrency(String currency) {
        for (int index = 0; index < currency.length(); index++) {
            if (currency.charAt(index) >= 128 || !Character.isLetter(currency.charAt(index))) {
                return false;
            }
        }
        return currency.length() == 3;
    }

    private static String decodeStrictly(byte[] bytes) throws CharacterCodingException {
        String text = new String(bytes, StandardCharsets.UTF_8);
        return text.indexOf('\uFFFD') < 0
                ? text
                : StandardCharsets.UTF_8
                        .newDecoder()
                        .decode(ByteBuffer.wrap(bytes))
                        .toString();
    }
}
