package dev.attest.faults.simulation.workload;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Creates IDs that a scan of raw bytes can find. The store keeps them as text, whereas it packs UUIDs. */
public final class TraceableIds {
    private static final String PREFIX = "pay_Zq7x";
    private static final int SERIAL_DIGIT_COUNT = 7;
    private static final int LENGTH = PREFIX.length() + SERIAL_DIGIT_COUNT + 1;

    private TraceableIds() {}

    /** Appends a check digit to {@code serial}, so that an injected bit flip cannot turn one ID into another. */
    static String createId(int serial, int paddingLength) {
        String digits = HexFormat.of().toHexDigits(serial, SERIAL_DIGIT_COUNT);
        int digitSum = digits.chars().map(HexFormat::fromHexDigit).sum();
        return PREFIX + digits + HexFormat.of().toLowHexDigit(digitSum) + "x".repeat(paddingLength);
    }

    /** Returns the IDs in {@code content}, without their padding. A block boundary or a torn write can hide one. */
    public static List<String> findIds(byte[] content) {
        String text = new String(content, StandardCharsets.ISO_8859_1);
        List<String> ids = new ArrayList<>();
        for (int index = text.indexOf(PREFIX);
                index >= 0 && index + LENGTH <= text.length();
                index = text.indexOf(PREFIX, index + 1)) {
            ids.add(text.substring(index, index + LENGTH));
        }
        return ids;
    }

    static String removePadding(String id) {
        return id.substring(0, LENGTH);
    }
}
