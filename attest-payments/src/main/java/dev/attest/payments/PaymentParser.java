package dev.attest.payments;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.attest.api.SliceDeserializer;
import java.io.IOException;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;

/** Parses and validates input values. It decides every value that {@link PlainPaymentScanner} does not accept. */
final class PaymentParser {
    static final Serde<ParsedValue> SERDE = Serdes.serdeFrom(
            (topic, value) -> {
                throw new UnsupportedOperationException("the payments job does not write topic " + topic);
            },
            new SliceDeserializer<>() {
                @Override
                public ParsedValue deserializeSlice(byte[] array, int start, int end) {
                    return parseValue(array, start, end);
                }

                @Override
                public boolean createsIndependentObjects() {
                    return true;
                }
            });

    private static final int MAX_VALUE_BYTES = 1 << 20;
    private static final int MAX_NESTING_DEPTH = 64;
    private static final int MAX_AMOUNT_LENGTH = 20;

    /** Loads Jackson with the first value that needs it, which keeps it out of most start-ups. */
    private static final class Json {
        static final JsonFactory FACTORY = JsonFactory.builder()
                .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxNestingDepth(MAX_NESTING_DEPTH)
                        .maxNumberLength(MAX_VALUE_BYTES)
                        .maxNameLength(MAX_VALUE_BYTES)
                        .build())
                .build();
    }

    private byte @Nullable [] id;
    private @Nullable Long amountMinor;
    private byte @Nullable [] currency;

    private PaymentParser() {}

    static ParsedValue parseValue(byte[] array, int start, int end) {
        if (end - start > MAX_VALUE_BYTES) {
            return new ParsedValue.Invalid("value has " + (end - start) + " bytes; the limit is " + MAX_VALUE_BYTES);
        }
        ParsedValue payment = PlainPaymentScanner.scanValue(array, start, end);
        return payment != null ? payment : parseWithJackson(Arrays.copyOfRange(array, start, end));
    }

    static ParsedValue parseWithJackson(byte[] value) {
        // Jackson's byte parser would accept UTF-16 and overlong UTF-8 sequences.
        CharBuffer text = Identifiers.decodeUtf8(value);
        if (text == null) {
            return new ParsedValue.Invalid("value is not valid UTF-8");
        }
        int start = text.length() > 0 && text.get(0) == '\uFEFF' ? 1 : 0;
        try (JsonParser parser = Json.FACTORY.createParser(text.array(), start, text.length() - start)) {
            return new PaymentParser().parseObject(parser);
        } catch (StreamConstraintsException e) {
            return new ParsedValue.Invalid("value has more than " + MAX_NESTING_DEPTH + " levels of nesting");
        } catch (IOException e) {
            return new ParsedValue.Invalid("value is not valid JSON");
        }
    }

    private ParsedValue parseObject(JsonParser parser) throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            return new ParsedValue.Invalid("value is not a JSON object");
        }
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            String problem = readField(name, parser);
            if (problem != null) {
                return new ParsedValue.Invalid(name + " " + problem);
            }
        }
        if (parser.nextToken() != null) {
            return new ParsedValue.Invalid("value has content after the JSON object");
        }
        if (id == null || amountMinor == null || currency == null) {
            String name = id == null ? "payment_id" : amountMinor == null ? "amount_minor" : "currency";
            return new ParsedValue.Invalid(name + " is missing");
        }
        byte[] escapedId = JsonStringEncoder.getInstance().quoteAsUTF8(new String(id, StandardCharsets.UTF_8));
        return new ParsedValue.Payment(id, escapedId, amountMinor, currency);
    }

    /** Returns what is wrong with the field's value, or null. */
    private @Nullable String readField(String name, JsonParser parser) throws IOException {
        boolean isString = parser.currentToken() == JsonToken.VALUE_STRING;
        switch (name) {
            case "payment_id" -> {
                if (id != null) {
                    return "is repeated";
                }
                id = isString ? Identifiers.encodeId(parser.getText()) : null;
                return id == null ? "must be a string of 1 to 256 UTF-8 bytes without unpaired surrogates" : null;
            }
            case "amount_minor" -> {
                if (amountMinor != null) {
                    return "is repeated";
                }
                amountMinor = isLong(parser) ? parser.getLongValue() : null;
                return amountMinor == null ? "must be an integer in the signed 64-bit range" : null;
            }
            case "currency" -> {
                if (currency != null) {
                    return "is repeated";
                }
                currency = isString ? Identifiers.encodeCurrency(parser.getText()) : null;
                return currency == null ? "must be a string of three ASCII letters" : null;
            }
            default -> {
                parser.skipChildren();
                return null;
            }
        }
    }

    private static boolean isLong(JsonParser parser) throws IOException {
        return parser.currentToken() == JsonToken.VALUE_NUMBER_INT
                && parser.getTextLength() <= MAX_AMOUNT_LENGTH
                && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
    }
}
