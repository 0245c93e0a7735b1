package dev.attest.payments;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** One merchant's totals in a query's answer: each currency, followed by its {@link Total}. */
final class TotalsSerde {
    static final Serde<SortedMap<String, Total>> INSTANCE =
            Serdes.serdeFrom((topic, totals) -> encodeTotals(totals), (topic, bytes) -> decodeTotals(bytes));

    private TotalsSerde() {}

    private static byte[] encodeTotals(SortedMap<String, Total> totals) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        totals.forEach((currency, total) -> {
            bytes.writeBytes(currency.getBytes(StandardCharsets.US_ASCII));
            bytes.writeBytes(total.encode());
        });
        return bytes.toByteArray();
    }

    private static SortedMap<String, Total> decodeTotals(byte[] bytes) {
        SortedMap<String, Total> totals = new TreeMap<>();
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        byte[] currency = new byte[Identifiers.CURRENCY_LENGTH];
        while (buffer.hasRemaining()) {
            buffer.get(currency);
            totals.put(
                    new String(currency, StandardCharsets.US_ASCII),
                    new Total(Varints.readLong(buffer), Varints.readLong(buffer)));
        }
        return totals;
    }
}
