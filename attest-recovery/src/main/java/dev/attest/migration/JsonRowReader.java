package dev.attest.migration;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads JSON Lines: one object per row. */
final class JsonRowReader implements RowReader {
    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(64)
                    .maxStringLength(1 << 20)
                    .build())
            .build();

    private final JsonParser parser;
    private long lineNumber;

    JsonRowReader(Path file) throws IOException {
        parser = JSON.createParser(RowReader.openContent(file));
    }

    @Override
    public boolean readRow(Map<Field, String> row) throws IOException, InvalidRowException {
        try {
            if (startRow() == null) {
                return false;
            }
            if (!parser.isExpectedStartObjectToken()) {
                throw new InvalidRowException(
                        "expected one JSON object on each line; the name of a CSV file must end with .csv");
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                readField(Field.findByName(name), parser.nextToken(), row);
            }
            return true;
        } catch (JsonProcessingException e) {
            throw new InvalidRowException("not valid JSON: " + e.getOriginalMessage());
        }
    }

    @Override
    public long getLineNumber() {
        return lineNumber;
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    private @Nullable JsonToken startRow() throws IOException {
        try {
            return parser.nextToken();
        } finally {
            lineNumber = parser.currentLocation().getLineNr();
        }
    }

    private void readField(@Nullable Field field, JsonToken token, Map<Field, String> row)
            throws IOException, InvalidRowException {
        if (field == null || token == JsonToken.VALUE_NULL) {
            parser.skipChildren();
        } else if (token != JsonToken.VALUE_STRING
                && token != JsonToken.VALUE_NUMBER_INT
                && !(field == Field.IN_TOTAL && token.isBoolean())) {
            throw new InvalidRowException(field + " is " + parser.getText() + "; expected a string or an integer");
        } else if (row.put(field, parser.getText()) != null) {
            throw new InvalidRowException(field + " is repeated");
        }
    }
}
