package dev.attest.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pins the bytes that released versions have written to stores and to the import topic. */
class StoredFormatTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final String IMPORT_BATCH = "01" + "00026d0261c801" + "00026d026201" + "01026d064555520904";

    @Test
    void importBatchOfVersionOneIsRead() {
        List<String> entries = new ArrayList<>();
        ImportBatch copy = new ImportBatch();
        ImportBatch.visitEntries(HEX.parseHex(IMPORT_BATCH), new ImportBatch.Visitor() {
            @Override
            public void visitRestoredId(byte[] merchant, byte[] paymentId, long timestampMs) {
                throw new AssertionError("unexpected restored ID");
            }

            @Override
            public void visitRestoredTotal(byte[] merchant, byte[] currency, RestoredTotal restored) {
                throw new AssertionError("unexpected " + restored);
            }

            @Override
            public void visitProperty(String name, String value) {
                throw new AssertionError("unexpected property " + name);
            }

            @Override
            public void visitHandover(long startOffset, long endOffset, boolean isFinal) {
                throw new AssertionError("the batch has no handover");
            }

            @Override
            public void visitId(byte[] merchant, byte[] paymentId, long timestampMs) {
                entries.add(new String(merchant, UTF_8) + " " + new String(paymentId, UTF_8) + " " + timestampMs);
                copy.addId(merchant, paymentId, timestampMs);
            }

            @Override
            public void visitTotal(byte[] merchant, byte[] currency, Total total) {
                entries.add(new String(currency, UTF_8) + " " + total.totalMinor() + " " + total.paymentCount());
                copy.addTotal(merchant, currency, total);
            }
        });
        assertThat(entries).containsExactly("m a 100000", "m b 99000", "EUR -5 2");
        assertThat(HEX.formatHex(copy.toByteArray())).isEqualTo(IMPORT_BATCH);
    }

    @Test
    void importMarkersOfVersionOneAreRead() {
        String encoded = "01" + "0000000000000007" + "0000000000000100" + "ffffffffffffffff" + "8000000000000000";
        List<ImportMarker> markers = List.of(new ImportMarker(7, 256), ImportMarker.createClosing(-1));
        assertThat(ImportMarker.decodeMarkers(HEX.parseHex(encoded))).isEqualTo(markers);
        assertThat(HEX.formatHex(ImportMarker.encodeMarkers(markers))).isEqualTo(encoded);
    }

    @Test
    void totalsKeepTheirEncoding() {
        assertThat(HEX.formatHex(TotalKeys.encodeKey("m1".getBytes(UTF_8), "EUR".getBytes(UTF_8))))
                .isEqualTo("016d31455552");
        assertThat(HEX.formatHex(Total.SERDE.serializer().serialize("", new Total(-100, 2))))
                .isEqualTo("c70104");
        assertThat(Total.SERDE.deserializer().deserialize("", HEX.parseHex("c70104")))
                .isEqualTo(new Total(-100, 2));
    }
}
