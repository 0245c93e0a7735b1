package dev.attest.faults.simulation.workload;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/** Creates IDs that a scan of raw bytes can find, whether the store keeps them as text or as packed UUIDs. */
public final class TraceableIds {
    private static final long MARKER = 0x7f3c_0a52_9d1e_4b6aL;
    private static final String TEXT_PREFIX = "pay_Zq7x";
    private static final int TEXT_DIGIT_COUNT = 8;
    private static final long TEXT_MARKER =
            ByteBuffer.wrap(TEXT_PREFIX.getBytes(StandardCharsets.US_ASCII)).getLong();

    private TraceableIds() {}

    static String createUuid(int serial) {
        return new UUID(MARKER, serial).toString();
    }

    static String createText(int serial, int paddingLength) {
        return TEXT_PREFIX + HexFormat.of().toHexDigits(serial) + "x".repeat(paddingLength);
    }

    /** Returns the IDs in {@code content}, without their padding. A block boundary or a torn write can hide one. */
    public static List<String> findIds(byte[] content) {
        List<String> ids = new ArrayList<>();
        ByteBuffer buffer = ByteBuffer.wrap(content);
        for (int index = 0; index + 2 * Long.BYTES <= content.length; index++) {
            long word = buffer.getLong(index);
            if (word == MARKER || word == Long.reverseBytes(MARKER)) {
                long low = buffer.getLong(index + Long.BYTES);
                ids.add(new UUID(MARKER, word == MARKER ? low : Long.reverseBytes(low)).toString());
            } else if (word == TEXT_MARKER) {
                ids.add(new String(content, index, TEXT_PREFIX.length() + TEXT_DIGIT_COUNT, StandardCharsets.US_ASCII));
            }
        }
        return ids;
    }

    static String removePadding(String id) {
        return id.startsWith(TEXT_PREFIX) ? id.substring(0, TEXT_PREFIX.length() + TEXT_DIGIT_COUNT) : id;
    }
}
