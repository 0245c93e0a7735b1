package dev.attest.bench.peer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Validates one input record at a time. The fields hold the last valid payment. */
final class PaymentParser {
    private static final int MAX_ID_BYTES = 256;
    private static final JsonFactory JSON = new JsonFactory();

    byte[] paymentId = {};
    long amountMinor;
    final byte[] currency = new byte[3];

    /** Returns null for a valid record, otherwise the rejection reason. */
    @Nullable
    String parseRecord(byte @Nullable [] key, byte @Nullable [] value) {
        if (key == null || key.length == 0 || key.length > MAX_ID_BYTES || !isUtf8(key)) {
            return "key must be 1 to 256 bytes of UTF-8";
        }
        if (value == null) {
            return "value is null";
        }
        try (JsonParser parser = JSON.createParser(value)) {
            return parseObject(parser);
        } catch (IOException e) {
            return "value is not valid JSON";
        }
    }

    private @Nullable String parseObject(JsonParser parser) throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            return "value is not a JSON object";
        }
        boolean hasPaymentId = false;
        boolean hasAmount = false;
        boolean hasCurrency = false;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            switch (name) {
                case "payment_id" -> {
                    if (token != JsonToken.VALUE_STRING || !readPaymentId(parser.getText())) {
                        return "payment_id must be a string of 1 to 256 UTF-8 bytes";
                    }
                    hasPaymentId = true;
                }
                case "amount_minor" -> {
                    if (token != JsonToken.VALUE_NUMBER_INT
                            || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
                        return "amount_minor must be a signed 64-bit integer";
                    }
                    amountMinor = parser.getLongValue();
                    hasAmount = true;
                }
                case "currency" -> {
                    if (token != JsonToken.VALUE_STRING || !readCurrency(parser)) {
                        return "currency must be three ASCII letters";
                    }
                    hasCurrency = true;
                }
                default -> parser.skipChildren();
            }
        }
        if (parser.nextToken() != null) {
            return "value has content after the JSON object";
        }
        if (!hasPaymentId) {
            return "payment_id is missing";
        }
        if (!hasAmount) {
            return "amount_minor is missing";
        }
        return hasCurrency ? null : "currency is missing";
    }

    private boolean readPaymentId(String text) {
        paymentId = text.getBytes(StandardCharsets.UTF_8);
        // getBytes() replaces an unpaired surrogate with '?', which would make distinct IDs equal.
        return paymentId.length > 0
                && paymentId.length <= MAX_ID_BYTES
                && text.equals(new String(paymentId, StandardCharsets.UTF_8));
    }

    private boolean readCurrency(JsonParser parser) throws IOException {
        if (parser.getTextLength() != currency.length) {
            return false;
        }
        char[] characters = parser.getTextCharacters();
        for (int index = 0; index < currency.length; index++) {
            int upperCase = characters[parser.getTextOffset() + index] & ~0x20;
            if (upperCase < 'A' || upperCase > 'Z') {
                return false;
            }
            currency[index] = (byte) upperCase;
        }
        return true;
    }

    private static boolean isUtf8(byte[] bytes) {
        int highBits = 0;
        for (byte value : bytes) {
            highBits |= value;
        }
        if (highBits >= 0) {
            return true;
        }
        try {
            StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
            return true;
        } catch (CharacterCodingException e) {
            return false;
        }
    }
}
