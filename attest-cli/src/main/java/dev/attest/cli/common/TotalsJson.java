package dev.attest.cli.common;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.attest.api.QueryResult;
import dev.attest.payments.Total;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.SortedMap;

/** Formats one merchant's totals, with the commit that they reflect. */
public final class TotalsJson {
    private static final JsonFactory JSON = new JsonFactory();

    private TotalsJson() {}

    public static String formatTotals(String merchant, QueryResult<SortedMap<String, Total>> result) {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = JSON.createGenerator(text)) {
            json.setHighestNonEscapedChar(126);
            json.writeStartObject();
            json.writeStringField("merchant", merchant);
            json.writeArrayFieldStart("totals");
            for (Map.Entry<String, Total> total : result.value().entrySet()) {
                json.writeStartObject();
                json.writeStringField("currency", total.getKey());
                json.writeNumberField("total_minor", total.getValue().totalMinor());
                json.writeNumberField("payment_count", total.getValue().paymentCount());
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeNumberField("partition", result.partition());
            json.writeNumberField("commit", result.commitSequence());
            json.writeObjectFieldStart("next_input_offsets");
            for (Map.Entry<String, Long> input : result.inputOffsets().entrySet()) {
                json.writeNumberField(input.getKey(), input.getValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }
}
