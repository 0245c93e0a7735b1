package dev.attest.store.kv;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.memory.MemoryRegion;
import dev.attest.store.memory.Parity;

/** A Bloom filter that sets 5 bits of one 64-bit word per key: about 0.5% false positives at 16 bits per key. */
final class WordFilter {
    /** Each word has its {@link Parity}. */
    private final byte[] words;

    WordFilter(ByteReader input) {
        words = input.readBytes(8 * input.readVarIntAtMost(input.getRemaining() / 8));
        if (words.length == 0) {
            throw new CorruptionException("a run filter is empty");
        }
        for (int offset = 0; offset < words.length; offset += Long.BYTES) {
            Bytes.putLong(words, offset, Parity.encodeFilterWord(Bytes.getLong(words, offset)));
        }
    }

    static void writeFilter(ByteWriter output, long[] keyHashes, int keyCount) {
        long[] words = new long[keyCount / 4 + 1];
        for (int index = 0; index < keyCount; index++) {
            words[computeWordIndex(keyHashes[index], words.length)] |= computeMask(keyHashes[index]);
        }
        output.writeVarLong(words.length);
        for (long word : words) {
            output.writeLong(word);
        }
    }

    boolean mayContain(long keyHash) {
        long mask = computeMask(keyHash);
        return (Parity.decodeFilterWord(Bytes.getLong(words, 8 * computeWordIndex(keyHash, words.length / 8))) & mask)
                == mask;
    }

    /** Tests the result of {@link #getWords} at {@code position} of {@code region}. A released region excludes no key. */
    static boolean mayContain(MemoryRegion region, long position, int byteCount, long keyHash) {
        long mask = computeMask(keyHash);
        long word = region.getLong(Math.toIntExact(position / 8 + computeWordIndex(keyHash, byteCount / 8)));
        return (Parity.decodeFilterWord(word) & mask) == mask || !region.isValid();
    }

    byte[] getWords() {
        return words;
    }

    private static int computeWordIndex(long keyHash, int wordCount) {
        return (int) (((keyHash >>> 32) * wordCount) >>> 32);
    }

    private static long computeMask(long keyHash) {
        int bits = (int) keyHash;
        return (1L << bits)
                | (1L << (bits >>> 6))
                | (1L << (bits >>> 12))
                | (1L << (bits >>> 18))
                | (1L << (bits >>> 24));
    }
}
