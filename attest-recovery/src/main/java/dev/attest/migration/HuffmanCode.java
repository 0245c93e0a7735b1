package dev.attest.migration;

import java.util.Arrays;
import java.util.PriorityQueue;

/** A complete, canonical prefix code for one alphabet of DEFLATE (RFC 1951, section 3.2.2). */
final class HuffmanCode {
    private static final int MAX_BITS = 15;

    private final int[] lengths;

    /** In the order of the output, so the first bit is the lowest. */
    private final int[] codes;

    /** A symbol whose element of {@code frequencies} is 0 gets no code. At least two must be positive. */
    HuffmanCode(int[] frequencies) {
        int[] limited = computeLengths(frequencies, 1);
        // Raising the lowest frequencies shortens the longest codes.
        for (long minWeight = 2; Arrays.stream(limited).max().orElseThrow() > MAX_BITS; minWeight *= 2) {
            limited = computeLengths(frequencies, minWeight);
        }
        lengths = limited;
        codes = new int[lengths.length];
        for (int length = 1, code = 0; length <= MAX_BITS; length++, code <<= 1) {
            for (int symbol = 0; symbol < lengths.length; symbol++) {
                if (lengths[symbol] == length) {
                    codes[symbol] = Integer.reverse(code++) >>> (Integer.SIZE - length);
                }
            }
        }
    }

    int getSymbolCount() {
        return lengths.length;
    }

    int getLength(int symbol) {
        return lengths[symbol];
    }

    int getCode(int symbol) {
        return codes[symbol];
    }

    private static int[] computeLengths(int[] frequencies, long minWeight) {
        // Each element is a weight in the upper half, and the index of its node in the lower.
        PriorityQueue<Long> roots = new PriorityQueue<>();
        for (int symbol = 0; symbol < frequencies.length; symbol++) {
            if (frequencies[symbol] > 0) {
                roots.add(Math.max(minWeight, frequencies[symbol]) << Integer.SIZE | symbol);
            }
        }
        int[] parents = new int[2 * frequencies.length];
        int nodeCount = frequencies.length;
        for (; roots.size() > 1; nodeCount++) {
            long first = roots.remove();
            long second = roots.remove();
            parents[(int) first] = nodeCount;
            parents[(int) second] = nodeCount;
            roots.add(((first >>> Integer.SIZE) + (second >>> Integer.SIZE)) << Integer.SIZE | nodeCount);
        }
        int[] depths = new int[nodeCount];
        for (int node = nodeCount - 1; node >= 0; node--) {
            depths[node] = parents[node] == 0 ? 0 : depths[parents[node]] + 1;
        }
        return Arrays.copyOf(depths, frequencies.length);
    }
}
