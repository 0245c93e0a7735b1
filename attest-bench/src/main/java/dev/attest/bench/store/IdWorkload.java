package dev.attest.bench.store;

import dev.attest.store.io.Bytes;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The events of each task as a pure function of their index, so that every answer can be checked without a model. */
final class IdWorkload {
    static final long WINDOW_SECONDS = 7 * 86_400;

    private static final long ONES = 0x0101010101010101L;
    private static final int SAMPLE_COUNT = 1 << 16;

    /** The form of an ID. */
    enum IdStyle {
        UUID,
        SHORT,
        LONG
    }

    @Option(names = "--tasks", description = "Number of tasks (default: ${DEFAULT-VALUE}).")
    int taskCount = 13;

    @Option(names = "--ids", description = "Events per window over all tasks (default: ${DEFAULT-VALUE}).")
    long windowEventCount = 100_000_000;

    @Option(names = "--keys", description = "Keys per task, Zipf-distributed (default: ${DEFAULT-VALUE}).")
    int keyCount = 4400;

    @Option(names = "--id-style", description = "UUID, SHORT (16 bytes) or LONG (96 bytes).")
    IdStyle idStyle = IdStyle.UUID;

    @Option(names = "--duplicates", description = "Share of events that repeat an ID (default: ${DEFAULT-VALUE}).")
    double duplicateShare = 0.01;

    @Option(
            names = "--duplicate-age",
            description = "Their greatest age in windows, below 1 (default: ${DEFAULT-VALUE}).")
    double duplicateAge = 0.99;

    @Option(names = "--frozen-time", description = "Give all events one stream time.")
    boolean isTimeFrozen;

    private int[] keySamples = new int[0];

    void initialize() {
        double total = IntStream.rangeClosed(1, keyCount)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        keySamples = new int[Math.max(SAMPLE_COUNT, Integer.highestOneBit(keyCount) * 16)];
        double cumulative = 0;
        for (int rank = 1, sample = 0; rank <= keyCount; rank++) {
            cumulative += keySamples.length / total / rank;
            while (sample < Math.min(keySamples.length, Math.round(cumulative))) {
                keySamples[sample++] = rank;
            }
        }
    }

    long getEventsPerTask() {
        return windowEventCount / taskCount;
    }

    long getStreamTimeSeconds(long index) {
        return 1_800_000_000 + (isTimeFrozen ? 0 : index * WINDOW_SECONDS / getEventsPerTask());
    }

    /** Returns the index of the event that first had the ID of event {@code index}. */
    long findOriginal(int task, long index) {
        if (!isDuplicateCandidate(task, index)) {
            return index;
        }
        long oldest = Math.max(0, index - (long) (duplicateAge * getEventsPerTask()));
        for (long attempt = 1; attempt <= 64 && index > oldest; attempt++) {
            long earlier = oldest + Math.floorMod(mixBits(getSeed(task, index) + attempt), index - oldest);
            if (!isDuplicateCandidate(task, earlier)) {
                return earlier;
            }
        }
        return index;
    }

    byte[] createKey(int task, long index) {
        int rank = keySamples[(int) (getSeed(task, index) >>> 8) & (keySamples.length - 1)];
        byte[] key = new byte[12];
        Bytes.putInt(key, 0, 0x5F72656D);
        Bytes.putLong(key, 4, formatHex(mixBits(rank + ((long) task << 32))));
        return key;
    }

    byte[] createId(int task, long index) {
        long high = getSeed(task, index);
        long low = mixBits(high);
        byte[] id = new byte[idStyle == IdStyle.UUID ? 36 : idStyle == IdStyle.SHORT ? 16 : 96];
        Bytes.putLong(id, 0, formatHex(high));
        Bytes.putLong(id, id.length - 8, formatHex(high >>> 4));
        if (idStyle == IdStyle.UUID) {
            id[8] = id[13] = id[18] = id[23] = '-';
            Bytes.putInt(id, 9, (int) formatHex(low));
            Bytes.putInt(id, 14, (int) (formatHex(low) >>> 32));
            Bytes.putInt(id, 19, (int) formatHex(low >>> 4));
            Bytes.putInt(id, 24, (int) (formatHex(low >>> 4) >>> 32));
        } else {
            for (int offset = 8; offset < id.length - 8; offset += 8) {
                Bytes.putLong(id, offset, formatHex(low * offset));
            }
        }
        return id;
    }

    private boolean isDuplicateCandidate(int task, long index) {
        return (getSeed(task, index) >>> 40) < duplicateShare * (1 << 24);
    }

    private static long getSeed(int task, long index) {
        return mixBits(((long) task << 44) + index + 1);
    }

    /** Returns the hexadecimal digit of the low 4 bits of each byte. */
    private static long formatHex(long bits) {
        long digits = bits & (15 * ONES);
        return digits + '0' * ONES + (((digits + 6 * ONES) >>> 4) & ONES) * ('a' - '0' - 10);
    }

    private static long mixBits(long value) {
        value = (value ^ (value >>> 32)) * 0xD6E8FEB86659FD93L;
        value = (value ^ (value >>> 32)) * 0xD6E8FEB86659FD93L;
        return value ^ (value >>> 32);
    }
}
