package dev.attest.payments;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;

/** Reads the {@code schema} of Kafka Connect's envelope. */
final class ConnectSchemas {
    private ConnectSchemas() {}

    /**
     * Skips the schema at the current token, and returns whether it declares the amount as bytes. A quoted amount is then
     * Base64, as of a decimal, even if it has only digits.
     */
    static boolean hasBinaryAmount(JsonParser parser) throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            parser.skipChildren();
            return false;
        }
        boolean isBinary = false;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            if (parser.nextToken() == JsonToken.START_ARRAY && name.equals("fields")) {
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    isBinary |= parser.currentToken() == JsonToken.START_OBJECT && isBinaryAmount(parser);
                    parser.skipChildren();
                }
            }
            parser.skipChildren();
        }
        return isBinary;
    }

    private static boolean isBinaryAmount(JsonParser parser) throws IOException {
        boolean isAmount = false;
        boolean isBinary = false;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            String value = parser.nextTextValue();
            isAmount |= name.equals("field") && ("amount_minor".equals(value) || "amountMinor".equals(value));
            isBinary |= name.equals("type") && "bytes".equals(value);
            parser.skipChildren();
        }
        return isAmount && isBinary;
    }
}
