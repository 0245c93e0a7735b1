package dev.attest.payments;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.attest.api.SliceDeserializer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Set;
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

    static final ParsedValue.Invalid NOT_UTF_8 = new ParsedValue.Invalid("value is not valid UTF-8");
    static final ParsedValue.Invalid NOT_JSON = new ParsedValue.Invalid("value is not valid JSON");

    /** From here on, a double can have rounded an amount. */
    private static final long MIN_INEXACT_DOUBLE = 1L << 53;

    private static final int MAX_DOUBLE_LENGTH = 32;

    /** Applies with {@link InputFormat#UNUSUAL_JSON}. The time to parse a decimal grows with the square of its length. */
    private static final int MAX_UNUSUAL_DOUBLE_LENGTH = 1_000;

    static final int MAX_VALUE_BYTES = 1 << 20;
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

    /** Receives the formats that the fields need. If it is null, they must be plain. */
    private final @Nullable Set<InputFormat> formats;

    /** Whether a schema declares a quoted amount as Base64. */
    private final boolean hasBinaryAmount;

    private byte @Nullable [] id;
    private @Nullable Long amountMinor;
    private byte @Nullable [] currency;

    private PaymentParser(@Nullable Set<InputFormat> formats, boolean hasBinaryAmount) {
        this.formats = formats;
        this.hasBinaryAmount = hasBinaryAmount;
    }

    static ParsedValue parseValue(byte[] array, int start, int end) {
        if (end - start > MAX_VALUE_BYTES) {
            return new ParsedValue.Invalid("value has " + (end - start) + " bytes; the limit is " + MAX_VALUE_BYTES);
        }
        ParsedValue payment = PlainPaymentScanner.scanValue(array, start, end);
        if (payment != null) {
            return payment;
        }
        return FormatParser.hasPrefix(array, start, end)
                ? FormatParser.parsePrefixed(array, start, end)
                : parseWithJackson(Arrays.copyOfRange(array, start, end));
    }

    static ParsedValue parseWithJackson(byte[] value) {
        CharBuffer text = decodeText(value);
        if (text == null) {
            return NOT_UTF_8;
        }
        ParsedValue plain = parsePlainText(text);
        return plain instanceof ParsedValue.Invalid invalid ? FormatParser.parseUnprefixed(text, invalid) : plain;
    }

    /** Removes a byte order mark, and returns null for malformed UTF-8, some of which Jackson's byte parser would accept. */
    static @Nullable CharBuffer decodeText(byte[] value) {
        CharBuffer text = Identifiers.decodeUtf8(value);
        return text != null && text.length() > 0 && text.get(0) == '\uFEFF' ? text.slice(1, text.length() - 1) : text;
    }

    /** The parser's character offsets are indexes of {@code text}. */
    static JsonParser createParser(CharBuffer text) throws IOException {
        return Json.FACTORY.createParser(text.array(), text.arrayOffset(), text.length());
    }

    static ParsedValue parsePlainText(CharBuffer text) {
        return parseText(text, null, /* hasBinaryAmount= */ false);
    }

    /** Adds the formats of the fields to {@code formats}, or requires plain fields if that is null. */
    static ParsedValue parseText(CharBuffer text, @Nullable Set<InputFormat> formats, boolean hasBinaryAmount) {
        try (JsonParser parser = createParser(text)) {
            return new PaymentParser(formats, hasBinaryAmount).parseObject(parser);
        } catch (StreamConstraintsException e) {
            return new ParsedValue.Invalid("value has more than " + MAX_NESTING_DEPTH + " levels of nesting");
        } catch (IOException e) {
            return NOT_JSON;
        }
    }

    private ParsedValue parseObject(JsonParser parser) throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            return new ParsedValue.Invalid("value is not a JSON object");
        }
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            String problem = readField(resolveName(name), parser);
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
                amountMinor = readAmount(parser);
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

    private String resolveName(String name) {
        if (formats == null || !(name.equals("paymentId") || name.equals("amountMinor"))) {
            return name;
        }
        formats.add(InputFormat.PROTOBUF_JSON);
        return name.equals("paymentId") ? "payment_id" : "amount_minor";
    }

    private @Nullable Long readAmount(JsonParser parser) throws IOException {
        if (isLong(parser)) {
            return parser.getLongValue();
        }
        if (formats == null
                || parser.getTextLength()
                        > (formats.contains(InputFormat.UNUSUAL_JSON)
                                ? MAX_UNUSUAL_DOUBLE_LENGTH
                                : MAX_DOUBLE_LENGTH)) {
            return null;
        }
        try {
            if (parser.currentToken() == JsonToken.VALUE_STRING && !hasBinaryAmount) {
                long amount = Long.parseLong(parser.getText());
                // parseLong() also accepts a plus sign, leading zeros and the digits of other scripts.
                return Long.toString(amount).equals(parser.getText())
                        ? addFormat(formats, InputFormat.PROTOBUF_JSON, amount)
                        : null;
            }
            if (parser.currentToken() == JsonToken.VALUE_NUMBER_FLOAT) {
                long amount = new BigDecimal(parser.getText()).longValueExact();
                return amount > -MIN_INEXACT_DOUBLE && amount < MIN_INEXACT_DOUBLE
                        ? addFormat(formats, InputFormat.INTEGRAL_DOUBLE, amount)
                        : null;
            }
            return null;
        } catch (NumberFormatException | ArithmeticException e) {
            return null;
        }
    }

    private static long addFormat(Set<InputFormat> formats, InputFormat format, long amount) {
        formats.add(format);
        return amount;
    }

    private static boolean isLong(JsonParser parser) throws IOException {
        return parser.currentToken() == JsonToken.VALUE_NUMBER_INT
                && parser.getTextLength() <= MAX_AMOUNT_LENGTH
                && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
    }
}
