package dev.attest.store;

import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/** The writes of the payments job in one of 2,048 partitions, with 9 million merchants of Zipf exponent 0.8 and UUIDs. */
final class PaymentCommits {
    static final List<StoreDefinition> DEFINITIONS = List.of(
            new StoreDefinition("seen-ids", StoreDefinition.Kind.WINDOWED_SET, 604_800),
            new StoreDefinition("totals", StoreDefinition.Kind.KEY_VALUE, 0),
            new StoreDefinition("imported-totals", StoreDefinition.Kind.KEY_VALUE, 0));
    private static final List<String> CURRENCIES = List.of("EUR", "USD", "GBP", "JPY");

    private final SplittableRandom random;
    private final int[] merchants;
    private final double[] cumulativeWeights;
    private final long earlierEventCount;
    private long eventCount;

    /** Each total starts with its share of {@code earlierEventCount} events of this partition. */
    PaymentCommits(long seed, long earlierEventCount) {
        this.earlierEventCount = earlierEventCount;
        random = new SplittableRandom(seed);
        merchants = random.ints(9_000_000 / 2048, 0, 9_000_000).distinct().toArray();
        cumulativeWeights =
                IntStream.of(merchants).mapToDouble(PaymentCommits::getWeight).toArray();
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    }

    void addEvents(WriteBuffer buffer, int count) {
        double weightSum = cumulativeWeights[merchants.length - 1];
        for (long end = eventCount + count; eventCount < end; eventCount++) {
            int merchant = merchants[-1 - Arrays.binarySearch(cumulativeWeights, random.nextDouble(weightSum))];
            String name = "merchant-" + merchant;
            buffer.getWindowedSet("seen-ids")
                    .add(encode(name), encode(drawUuid(random).toString()), getTimeMs() / 1000);
            String currency = CURRENCIES.get((merchant + (random.nextInt(16) == 0 ? 1 : 0)) % CURRENCIES.size());
            byte[] key = encode((char) (name.length() - 1) + name + currency);
            byte[] previous = buffer.getKeyValueStore("totals").get(key);
            long earlierCount = (long) (earlierEventCount * getWeight(merchant) / weightSum);
            ByteReader before =
                    new ByteReader(previous != null ? previous : encodeTotal(25_000 * earlierCount, earlierCount));
            buffer.getKeyValueStore("totals")
                    .put(
                            key,
                            encodeTotal(
                                    before.readSignedVarLong() + random.nextInt(50_000),
                                    before.readSignedVarLong() + 1));
        }
    }

    /** Returns a version 4 UUID. */
    static UUID drawUuid(SplittableRandom random) {
        return new UUID((random.nextLong() & ~0xF000L) | 0x4000, random.nextLong() >>> 2 | Long.MIN_VALUE);
    }

    InputProgress getProgress() {
        return new InputProgress(
                        new TreeMap<>(Map.of("payments", new InputPosition(earlierEventCount + eventCount, 1))),
                        getTimeMs())
                .withTopicIds(new TreeMap<>(Map.of("payments", new UUID(1, 2))));
    }

    private long getTimeMs() {
        return 1_800_000_000_000L + 5 * eventCount;
    }

    private static double getWeight(int merchant) {
        return Math.pow(merchant + 1, -0.8);
    }

    private static byte[] encodeTotal(long amount, long count) {
        ByteWriter total = new ByteWriter(20);
        total.writeSignedVarLong(amount);
        total.writeSignedVarLong(count);
        return total.toByteArray();
    }

    private static byte[] encode(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
