package dev.attest.harness.load;

import java.util.HexFormat;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.UUID;

/** The forms of payment ID. Each is a function of a 64-bit token. */
public enum IdStyle {
    /** A lower-case version 4 UUID. */
    UUID,
    /** A prefix and 24 hexadecimal digits. */
    PREFIXED,
    /** An order number of up to 13 characters. */
    SHORT,
    /** 128 characters. */
    LONG,
    /** Mostly UUIDs; also upper-case UUIDs, IDs outside ASCII and all other styles. */
    MIXED;

    private static final HexFormat HEX = HexFormat.of();
    private static final int UUID_LENGTH = 36;

    String formatId(long token) {
        long filler = Mixer.mix(token);
        return switch (this) {
            case UUID ->
                new java.util.UUID(
                                (token & 0xffffffff00000000L) | (filler & 0xffff0fffL) | 0x4000,
                                (filler & 0x3fffffff00000000L) | Long.MIN_VALUE | (token & 0xffffffffL))
                        .toString();
            case PREFIXED -> "pay_" + HEX.toHexDigits(token) + HEX.toHexDigits((int) filler);
            case SHORT -> Long.toUnsignedString(token, Character.MAX_RADIX);
            case LONG -> {
                StringBuilder id = new StringBuilder(HEX.toHexDigits(token));
                for (int part = 1; part < 8; part++) {
                    id.append(HEX.toHexDigits(Mixer.mix(filler + part)));
                }
                yield id.toString();
            }
            case MIXED ->
                switch ((int) (filler >>> 60)) {
                    case 0 -> PREFIXED.formatId(token);
                    case 1 -> SHORT.formatId(token);
                    case 2 -> LONG.formatId(token);
                    case 3 -> UUID.formatId(token).toUpperCase(Locale.ROOT);
                    case 4 -> "注文-é-" + SHORT.formatId(token);
                    default -> UUID.formatId(token);
                };
        };
    }

    /** Returns the token that {@link #UUID} formats as {@code id}, if {@code id} can hold one. */
    static OptionalLong parseUuidToken(String id) {
        if (id.length() != UUID_LENGTH) {
            return OptionalLong.empty();
        }
        String digits = id.substring(0, 8) + id.substring(UUID_LENGTH - 8);
        return digits.chars().allMatch(HexFormat::isHexDigit)
                ? OptionalLong.of(HexFormat.fromHexDigitsToLong(digits))
                : OptionalLong.empty();
    }
}
