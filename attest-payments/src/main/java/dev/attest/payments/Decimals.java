package dev.attest.payments;

/** Formats integers 8 digits at a time, so that their varying lengths cause few mispredicted branches. */
final class Decimals {
    private static final long WORD_RADIX = 100_000_000;
    private static final long[] POWERS_OF_TEN = new long[20];

    static {
        POWERS_OF_TEN[0] = 1;
        for (int exponent = 1; exponent < POWERS_OF_TEN.length; exponent++) {
            POWERS_OF_TEN[exponent] = 10 * POWERS_OF_TEN[exponent - 1];
        }
    }

    private Decimals() {}

    /** Returns the number of digits, plus 1 for a negative {@code value}. */
    static int computeLength(long value) {
        // Both the magnitude and the last power are unsigned. 1233 / 4096 approximates log10(2).
        long magnitude = Math.abs(value) | 1;
        int exponent = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233) >>> 12;
        return exponent + (int) ((POWERS_OF_TEN[exponent] - 1 - magnitude) >>> 63) + (int) (value >>> 63);
    }

    /** Fills the {@link #computeLength} bytes from {@code start} up to {@code end}, and overwrites up to 7 before them. */
    static void writeLong(long value, byte[] target, int start, int end) {
        if (value >= 0 && value < WORD_RADIX) {
            Words.putWord(target, end - Long.BYTES, formatWord(value));
            return;
        }
        long remaining = value;
        int index = end;
        do {
            index -= Long.BYTES;
            Words.putWord(target, index, formatWord(Math.abs(remaining % WORD_RADIX)));
            remaining /= WORD_RADIX;
        } while (remaining != 0);
        if (value < 0) {
            target[start] = '-';
        }
    }

    /** Splits {@code value} into 2, 4 and then 8 lanes. Each multiplication and shift divides all lanes at once. */
    private static long formatWord(long value) {
        long upper = (value * 109_951_163) >>> 40;
        long quads = upper | (value - 10_000 * upper) << 32;
        long hundreds = ((quads * 5243) >>> 19) & 0x7F_0000_007FL;
        long pairs = hundreds | (quads - 100 * hundreds) << 16;
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | (pairs - 10 * tens) << 8 | 0x3030_3030_3030_3030L;
    }
}
