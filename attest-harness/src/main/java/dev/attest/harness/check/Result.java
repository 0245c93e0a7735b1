package dev.attest.harness.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The value of an output record, without the free text of a rejection. Absent fields are empty or zero. */
public record Result(
        String status,
        String paymentId,
        String currency,
        long totalMinor,
        long paymentCount,
        int partition,
        long offset) {
    public static final String ACCEPTED = "accepted";
    public static final String DUPLICATE = "duplicate";
    public static final String REJECTED = "rejected";

    private static final JsonFactory JSON = new JsonFactory();

    static Result createRejection(int partition, long offset) {
        return new Result(REJECTED, "", "", 0, 0, partition, offset);
    }

    /** Returns null unless {@code value} is a JSON object with every field that its status requires. */
    public static @Nullable Result parse(byte @Nullable [] value) {
        if (value == null) {
            return null;
        }
        try (JsonParser parser = JSON.createParser(value)) {
            return parser.nextToken() == JsonToken.START_OBJECT ? parseFields(parser) : null;
        } catch (IOException e) {
            return null;
        }
    }

    private static @Nullable Result parseFields(JsonParser parser) throws IOException {
        String status = null;
        String paymentId = null;
        String currency = null;
        String reason = null;
        Long totalMinor = null;
        long paymentCount = -1;
        int partition = -1;
        long offset = -1;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            parser.nextToken();
            switch (field) {
                case "status" -> status = parser.getText();
                case "payment_id" -> paymentId = parser.getText();
                case "currency" -> currency = parser.getText();
                case "reason" -> reason = parser.getText();
                case "total_minor" -> totalMinor = parser.getLongValue();
                case "payment_count" -> paymentCount = parser.getLongValue();
                case "partition" -> partition = parser.getIntValue();
                case "offset" -> offset = parser.getLongValue();
                default -> parser.skipChildren();
            }
        }
        if (status == null || partition < 0 || offset < 0 || parser.nextToken() != null) {
            return null;
        }
        if (status.equals(REJECTED)) {
            return reason == null || reason.isBlank() ? null : createRejection(partition, offset);
        }
        return paymentId == null || currency == null || totalMinor == null || paymentCount < 0
                ? null
                : new Result(status, paymentId, currency, totalMinor, paymentCount, partition, offset);
    }
}
