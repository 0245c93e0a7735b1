package dev.attest.harness.check;

import dev.attest.harness.load.Mixer;

/**
 * Maps a pair of strings to a positive 32-bit value in 16 bytes per slot. It keeps a 96-bit fingerprint instead of the
 * strings: among a billion keys, the probability of any collision is below 1e-11.
 */
final class FingerprintMap {
    private static final long VALUE_MASK = 0xffffffffL;

    /** Two words per slot: 64 fingerprint bits; then 32 fingerprint bits and the value, which is 0 in a free slot. */
    private long[] words = new long[64];

    private int size;
    private long highBits;
    private long lowBits;
    private int wordIndex;

    /** Returns the value of the pair, or 0, and selects the pair for {@link #setSelected}. */
    long select(String first, String second) {
        highBits = 1;
        lowBits = 2;
        hashText(first);
        hashText(second);
        lowBits &= ~VALUE_MASK;
        wordIndex = findSlot(highBits, lowBits);
        return words[wordIndex + 1] & VALUE_MASK;
    }

    /** Sets the value of the selected pair. At most one call may follow each {@link #select}. */
    void setSelected(long value) {
        if (words[wordIndex + 1] == 0) {
            size++;
        }
        words[wordIndex] = highBits;
        words[wordIndex + 1] = lowBits | value;
        if (size > words.length / 2.0 * 0.8) {
            grow();
        }
    }

    private void hashText(String text) {
        long block = text.length();
        for (int index = 0; index < text.length(); index++) {
            if (index % 4 == 0) {
                absorbBlock(block);
            }
            block = block << 16 | text.charAt(index);
        }
        absorbBlock(block);
    }

    private void absorbBlock(long block) {
        highBits = Mixer.mix(highBits ^ block);
        lowBits = Mixer.mix(lowBits + block);
    }

    private int findSlot(long high, long low) {
        int index = 2 * (int) (((high >>> 32) * (words.length / 2)) >>> 32);
        while (words[index + 1] != 0 && (words[index] != high || (words[index + 1] & ~VALUE_MASK) != low)) {
            index = index + 2 == words.length ? 0 : index + 2;
        }
        return index;
    }

    private void grow() {
        long[] oldWords = words;
        words = new long[Math.multiplyExact(oldWords.length / 4, 6)];
        for (int oldIndex = 0; oldIndex < oldWords.length; oldIndex += 2) {
            if (oldWords[oldIndex + 1] != 0) {
                int index = findSlot(oldWords[oldIndex], oldWords[oldIndex + 1] & ~VALUE_MASK);
                words[index] = oldWords[oldIndex];
                words[index + 1] = oldWords[oldIndex + 1];
            }
        }
    }
}
