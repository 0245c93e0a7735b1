package dev.attest.payments;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link InputFormat}s of a value that is no plain payment. The outcome does not depend on the accepted formats, and each
 * layer is first read as a plain payment, so a further format only turns rejections into payments.
 */
final class FormatParser {
    private static final int PREFIX_LENGTH = 5;

    private final Set<InputFormat> formats = EnumSet.noneOf(InputFormat.class);
    private boolean hasBinaryAmount;

    private FormatParser() {}

    static boolean hasPrefix(byte[] array, int start, int end) {
        return end - start > PREFIX_LENGTH && array[start] == 0;
    }

    /** Requires {@link #hasPrefix}. */
    static ParsedValue parsePrefixed(byte[] array, int start, int end) {
        FormatParser parser = new FormatParser();
        parser.formats.add(InputFormat.SCHEMA_REGISTRY);
        ParsedValue content = PlainPaymentScanner.scanValue(array, start + PREFIX_LENGTH, end);
        if (content == null) {
            CharBuffer text = PaymentParser.decodeText(Arrays.copyOfRange(array, start + PREFIX_LENGTH, end));
            content = text == null ? PaymentParser.NOT_UTF_8 : parser.parseLayer(text);
            if (text != null && content instanceof ParsedValue.Invalid) {
                FormatParser unusual = new FormatParser();
                unusual.formats.add(InputFormat.SCHEMA_REGISTRY);
                ParsedValue payment = unusual.parseUnusual(text, PaymentParser.NOT_JSON);
                if (payment != null) {
                    return payment;
                }
            }
        }
        return new ParsedValue.Formatted(parser.formats, content, PaymentParser.NOT_JSON);
    }

    /** {@code plain} says why {@code text} is no plain payment. */
    static ParsedValue parseUnprefixed(CharBuffer text, ParsedValue.Invalid plain) {
        FormatParser parser = new FormatParser();
        ParsedValue content = parser.parseInvalidLayer(text, plain);
        ParsedValue unusual =
                content instanceof ParsedValue.Invalid ? new FormatParser().parseUnusual(text, plain) : null;
        if (unusual != null) {
            return unusual;
        }
        return parser.formats.isEmpty() ? plain : new ParsedValue.Formatted(parser.formats, content, plain);
    }

    /** Follows the failure of the other formats, so it changes no accepted payment. Returns null unless it finds one. */
    private @Nullable ParsedValue parseUnusual(CharBuffer text, ParsedValue.Invalid plain) {
        formats.add(InputFormat.UNUSUAL_JSON);
        return parseLayer(text) instanceof ParsedValue.Payment payment
                ? new ParsedValue.Formatted(formats, payment, plain)
                : null;
    }

    /** Jackson refuses an unpaired surrogate in a name. No known name has a surrogate, so another character can stand for it. */
    private static CharBuffer replaceSurrogatesInNames(CharBuffer text) {
        char[] chars = text.toString().toCharArray();
        int stringStart = -1;
        int stringEnd = -1;
        for (int index = 0; index < chars.length; index++) {
            if (chars[index] == '"') {
                stringStart = index++;
                while (index < chars.length && chars[index] != '"') {
                    index += chars[index] == '\\' ? 2 : 1;
                }
                stringEnd = index;
            } else if (chars[index] == ':') {
                for (; stringStart < stringEnd; stringStart += chars[stringStart] == '\\' ? 2 : 1) {
                    if (Character.isSurrogate(chars[stringStart])) {
                        chars[stringStart] = '?';
                    } else if (chars[stringStart] == '\\'
                            && chars[stringStart + 1] == 'u'
                            && Character.toLowerCase(chars[stringStart + 2]) == 'd') {
                        chars[stringStart + 2] = 'c';
                    }
                }
            }
        }
        return CharBuffer.wrap(chars);
    }

    private ParsedValue parseLayer(CharBuffer layer) {
        CharBuffer text = formats.contains(InputFormat.UNUSUAL_JSON) ? replaceSurrogatesInNames(layer) : layer;
        ParsedValue plain = PaymentParser.parsePlainText(text);
        return plain instanceof ParsedValue.Invalid invalid ? parseInvalidLayer(text, invalid) : plain;
    }

    private ParsedValue parseInvalidLayer(CharBuffer text, ParsedValue.Invalid plain) {
        CharBuffer content;
        try (JsonParser parser = PaymentParser.createParser(text)) {
            content = formats.contains(InputFormat.JSON_STRING) && !formats.contains(InputFormat.UNUSUAL_JSON)
                    ? null
                    : unwrapLayer(text, parser);
        } catch (IOException e) {
            return plain;
        }
        return content == null ? PaymentParser.parseText(text, formats, hasBinaryAmount) : parseLayer(content);
    }

    private @Nullable CharBuffer unwrapLayer(CharBuffer text, JsonParser parser) throws IOException {
        JsonToken first = parser.nextToken();
        boolean isString = first == JsonToken.VALUE_STRING && !formats.contains(InputFormat.JSON_STRING);
        CharBuffer content = isString
                ? CharBuffer.wrap(parser.getText().toCharArray())
                : first == JsonToken.START_OBJECT && !formats.contains(InputFormat.CONNECT)
                        ? findPayload(text, parser)
                        : null;
        if (content == null || parser.nextToken() != null) {
            return null;
        }
        formats.add(isString ? InputFormat.JSON_STRING : InputFormat.CONNECT);
        return content;
    }

    private @Nullable CharBuffer findPayload(CharBuffer text, JsonParser parser) throws IOException {
        CharBuffer payload = null;
        boolean hasSchema = false;
        boolean isBinary = false;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            int start = (int) parser.currentTokenLocation().getCharOffset();
            isBinary |= name.equals("schema") && ConnectSchemas.hasBinaryAmount(parser);
            parser.skipChildren().finishToken();
            if (name.equals("schema") && !hasSchema) {
                hasSchema = true;
            } else if (name.equals("payload") && payload == null) {
                payload = text.slice(start, (int) parser.currentLocation().getCharOffset() - start);
            } else {
                return null;
            }
        }
        hasBinaryAmount = isBinary && payload != null;
        return hasSchema ? payload : null;
    }
}
