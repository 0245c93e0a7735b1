package dev.attest.harness.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A valid input record. */
record Payment(String merchantId, String paymentId, long amountMinor, String currency) {
    private static final int PREFIX_LENGTH = 5;

    private static final int MAX_ID_BYTES = 256;
    private static final int MAX_VALUE_BYTES = 1 << 20;
    private static final String UNUSUAL_JSON = "unusual-json";

    /** Group 2 matches after a name. */
    private static final Pattern STRING_PATTERN =
            Pattern.compile("(\"(?:[^\"\\\\]++|\\\\.)*+\")(\\s*+:)?", Pattern.DOTALL);

    /** Group 1 matches an escaped backslash, which begins no escape. */
    private static final Pattern SURROGATE_PATTERN = Pattern.compile("(\\\\\\\\)|\\\\u[dD]\\p{XDigit}{3}|\\p{Cs}");

    private static final Set<String> AMOUNT_NAMES = Set.of("amount_minor", "amountMinor");
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(64)
                    .maxNumberLength(MAX_VALUE_BYTES)
                    .maxNameLength(MAX_VALUE_BYTES)
                    .build())
            .build();

    /** Returns null if the contract rejects the record as malformed. */
    static @Nullable Payment parse(byte @Nullable [] key, byte @Nullable [] value) {
        return parse(key, value, Set.of());
    }

    /** Like {@link #parse(byte[], byte[])}, with the names of the accepted {@code formats}. */
    static @Nullable Payment parse(byte @Nullable [] key, byte @Nullable [] value, Set<String> formats) {
        if (key == null
                || value == null
                || key.length == 0
                || key.length > MAX_ID_BYTES
                || value.length > MAX_VALUE_BYTES) {
            return null;
        }
        try {
            boolean hasPrefix = formats.contains("schema-registry") && value.length > PREFIX_LENGTH && value[0] == 0;
            String text = decodeStrictly(hasPrefix ? Arrays.copyOfRange(value, PREFIX_LENGTH, value.length) : value);
            text = text.startsWith("\uFEFF") ? text.substring(1) : text;
            String merchantId = decodeStrictly(key);
            if (!formats.contains(UNUSUAL_JSON)) {
                return parseLayers(merchantId, text, formats);
            }
            text = removeSurrogateNames(text);
            String unquoted = formats.contains("json-string") ? removeSurrogateNames(unwrapString(text)) : text;
            Set<String> remaining = new HashSet<>(formats);
            if (!unquoted.equals(text)) {
                remaining.remove("json-string");
            }
            return parseLayers(merchantId, unquoted, remaining);
        } catch (IOException e) {
            return null;
        }
    }

    private static @Nullable Payment parseLayers(String merchantId, String value, Set<String> formats) {
        try {
            String text = value;
            Payment plain = parseText(merchantId, text, Set.of());
            if (plain != null || formats.isEmpty()) {
                return plain;
            }
            String envelope = text;
            text = formats.contains("connect") ? unwrapEnvelope(text) : text;
            boolean hasBinaryAmount = !text.equals(envelope) && declaresBinaryAmount(envelope);
            text = formats.contains("json-string") ? unwrapString(text) : text;
            text = formats.contains(UNUSUAL_JSON) ? removeSurrogateNames(text) : text;
            if (hasBinaryAmount && hasQuotedAmount(text)) {
                return parseText(merchantId, text, Set.of());
            }
            plain = parseText(merchantId, text, Set.of());
            return plain != null ? plain : parseText(merchantId, text, formats);
        } catch (IOException e) {
            return null;
        }
    }

    /** Returns {@code text} itself if it is no envelope of Kafka Connect. */
    private static String unwrapEnvelope(String text) throws IOException {
        List<String> names = new ArrayList<>();
        String payload = text;
        try (JsonParser parser = JSON.createParser(text)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return text;
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                names.add(name);
                parser.nextToken();
                long start = parser.currentTokenLocation().getCharOffset();
                parser.skipChildren().finishToken();
                payload = name.equals("payload")
                        ? text.substring(
                                (int) start, (int) parser.currentLocation().getCharOffset())
                        : payload;
            }
            names.sort(null);
            return parser.nextToken() == null && names.equals(List.of("payload", "schema")) ? payload : text;
        }
    }

    /** Gives each field whose name has a surrogate another unknown name. */
    private static String removeSurrogateNames(String text) {
        return STRING_PATTERN
                .matcher(text)
                .replaceAll(string -> Matcher.quoteReplacement(
                        string.group(2) == null
                                ? string.group()
                                : SURROGATE_PATTERN
                                        .matcher(string.group())
                                        .replaceAll(match -> match.group(1) == null
                                                ? "x"
                                                : Matcher.quoteReplacement(match.group()))));
    }

    private static boolean declaresBinaryAmount(String envelope) throws IOException {
        Map<String, String> strings = listStrings(envelope);
        return strings.keySet().stream()
                .filter(path -> path.matches("/schema/fields/\\d+/field"))
                .anyMatch(path -> AMOUNT_NAMES.contains(strings.get(path))
                        && "bytes".equals(strings.get(path.replaceFirst("field$", "type"))));
    }

    private static boolean hasQuotedAmount(String text) throws IOException {
        return listStrings(text).keySet().stream()
                .anyMatch(path -> !path.isEmpty() && AMOUNT_NAMES.contains(path.substring(1)));
    }

    /** Returns the string values of {@code text} by their JSON pointers. */
    private static Map<String, String> listStrings(String text) throws IOException {
        Map<String, String> strings = new HashMap<>();
        try (JsonParser parser = JSON.createParser(text)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.VALUE_STRING) {
                    strings.put(parser.getParsingContext().pathAsPointer().toString(), parser.getText());
                }
            }
        }
        return strings;
    }

    /** Returns {@code text} itself if it is no JSON string. */
    private static String unwrapString(String text) throws IOException {
        try (JsonParser parser = JSON.createParser(text)) {
            String content = parser.nextToken() == JsonToken.VALUE_STRING ? parser.getText() : null;
            return content != null && parser.nextToken() == null ? content : text;
        }
    }

    private static @Nullable Payment parseText(String merchantId, String text, Set<String> formats) {
        try (JsonParser parser = JSON.createParser(text)) {
            return parseObject(merchantId, parser, formats);
        } catch (IOException | NumberFormatException | ArithmeticException e) {
            return null;
        }
    }

    private static @Nullable Long parseAmount(JsonParser parser, Set<String> formats) throws IOException {
        return switch (parser.currentToken()) {
            case VALUE_NUMBER_INT -> parser.getLongValue();
            case VALUE_STRING ->
                formats.contains("protobuf-json") && parser.getText().matches("0|-?[1-9][0-9]*")
                        ? Long.valueOf(parser.getText())
                        : null;
            case VALUE_NUMBER_FLOAT ->
                formats.contains("integral-double")
                                && parser.getTextLength() <= (formats.contains(UNUSUAL_JSON) ? 1_000 : 32)
                                && Math.abs(parser.getDoubleValue()) < 0x1p53
                        ? new BigDecimal(parser.getText()).longValueExact()
                        : null;
            default -> null;
        };
    }

    private static @Nullable Payment parseObject(String merchantId, JsonParser parser, Set<String> formats)
            throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            return null;
        }
        String paymentId = null;
        String currency = null;
        Long amountMinor = null;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            if (field.equals("paymentId") || field.equals("amountMinor")) {
                if (formats.contains("protobuf-json")) {
                    field = field.equals("paymentId") ? "payment_id" : "amount_minor";
                } else if (!formats.isEmpty()) {
                    return null;
                }
            }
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
                    amountMinor = amountMinor == null ? parseAmount(parser, formats) : null;
                    if (amountMinor == null) {
                        return null;
                    }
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
