package dev.attest.bench.nexmark;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** The records, aggregates, constants and Serdes that the queries of both systems share. */
public final class Events {
    public static final Duration WINDOW = Duration.ofSeconds(10);
    public static final Duration ADVANCE = Duration.ofSeconds(2);
    public static final int SIDE_ROW_COUNT = 10_000;

    private static final Set<Long> LOCAL_STATES = Set.of(0L, 1L, 2L);
    private static final int LOCAL_CATEGORY = 10;
    private static final int RECENT_AUCTION_COUNT = 10;

    /** Key: {@code id}. */
    public record Person(long id, long state, long timeMs, String details) {
        public static final Serde<Person> SERDE = createSerde(
                person -> new long[] {person.id, person.state, person.timeMs},
                Person::details,
                (fields, text) -> new Person(fields[0], fields[1], fields[2], text));

        public boolean isLocal() {
            return LOCAL_STATES.contains(state);
        }
    }

    /** Key: {@code id}. It expires within {@link #WINDOW}. */
    public record Auction(long id, long seller, long category, long timeMs, long expiryMs, String details) {
        public static final Serde<Auction> SERDE = createSerde(
                auction -> new long[] {auction.id, auction.seller, auction.category, auction.timeMs, auction.expiryMs},
                Auction::details,
                (fields, text) -> new Auction(fields[0], fields[1], fields[2], fields[3], fields[4], text));

        public boolean isLocal() {
            return category == LOCAL_CATEGORY;
        }

        public boolean sharesWindow(Person person) {
            return timeMs / WINDOW.toMillis() == person.timeMs / WINDOW.toMillis();
        }
    }

    /** Key: {@code auction}. */
    public record Bid(long id, long auction, long bidder, long price, long timeMs, String details) {
        public static final Serde<Bid> SERDE = createSerde(
                bid -> new long[] {bid.id, bid.auction, bid.bidder, bid.price, bid.timeMs},
                Bid::details,
                (fields, text) -> new Bid(fields[0], fields[1], fields[2], fields[3], fields[4], text));

        /** A bid without a price only advances time. */
        public boolean hasPrice() {
            return price > 0;
        }

        public boolean isSelected() {
            return auction % 123 == 0;
        }

        public long getSideKey() {
            return auction % SIDE_ROW_COUNT;
        }

        public long convertPrice() {
            return price * 908 / 1_000;
        }

        public Score toScore() {
            return new Score(0, price, id);
        }

        public String formatId() {
            return Long.toString(id);
        }

        public String format(long shownPrice) {
            return auction + "," + bidder + "," + shownPrice + "," + details;
        }
    }

    /** The {@code value} of {@code id} within {@code group}. */
    public record Score(long group, long value, long id) {
        public static final Serde<Score> SERDE = createSerde(
                score -> new long[] {score.group, score.value, score.id},
                score -> "",
                (fields, text) -> new Score(fields[0], fields[1], fields[2]));

        /** Of equal values, the lower ID wins. */
        public Score selectHigher(Score other) {
            return other.value > value || (other.value == value && other.id < id) ? other : this;
        }

        public String format() {
            return id + "," + value;
        }
    }

    /** A bid that has found its auction. Its price is 0 if that had expired. */
    public record Offer(long auction, long seller, long category, long price) {
        public static final Serde<Offer> SERDE = createSerde(
                offer -> new long[] {offer.auction, offer.seller, offer.category, offer.price},
                offer -> "",
                (fields, text) -> new Offer(fields[0], fields[1], fields[2], fields[3]));

        public static Offer of(Bid bid, Auction auction) {
            return new Offer(
                    auction.id, auction.seller, auction.category, bid.timeMs < auction.expiryMs ? bid.price : 0);
        }

        public Offer selectHigher(Offer other) {
            return other.price > price ? other : this;
        }
    }

    public record Mean(long sum, long count) {
        public static final Mean EMPTY = new Mean(0, 0);
        public static final Serde<Mean> SERDE = createSerde(
                mean -> new long[] {mean.sum, mean.count},
                mean -> "",
                (fields, text) -> new Mean(fields[0], fields[1]));

        /** A {@code weight} of -1 removes the offer. */
        public Mean add(Offer offer, int weight) {
            return new Mean(sum + weight * offer.price, count + weight);
        }

        public String format() {
            return sum + "/" + count;
        }
    }

    /** The prices of a seller's latest auctions, by auction. */
    public record RecentPrices(SortedMap<Long, Long> prices) {
        public static final Serde<RecentPrices> SERDE = createSerde(
                recent -> recent.prices.entrySet().stream()
                        .flatMapToLong(entry -> LongStream.of(entry.getKey(), entry.getValue()))
                        .toArray(),
                recent -> "",
                (fields, text) -> {
                    RecentPrices recent = createEmpty();
                    for (int index = 0; index < fields.length; index += 2) {
                        recent.prices.put(fields[index], fields[index + 1]);
                    }
                    return recent;
                });

        public static RecentPrices createEmpty() {
            return new RecentPrices(new TreeMap<>());
        }

        public RecentPrices add(Offer offer) {
            prices.merge(offer.auction, offer.price, Math::max);
            if (prices.size() > RECENT_AUCTION_COUNT) {
                prices.remove(prices.firstKey());
            }
            return this;
        }

        public String format() {
            return new Mean(prices.values().stream().mapToLong(price -> price).sum(), prices.size()).format();
        }
    }

    private Events() {}

    /** Stores the count of the numbers, the numbers and then the text. */
    private static <T> Serde<T> createSerde(
            Function<T, long[]> numbers, Function<T, String> text, BiFunction<long[], String, T> constructor) {
        return Serdes.serdeFrom(
                (topic, value) -> value == null ? null : encode(numbers.apply(value), text.apply(value)),
                (topic, bytes) -> {
                    if (bytes == null) {
                        return null;
                    }
                    ByteBuffer input = ByteBuffer.wrap(bytes);
                    long[] fields = new long[input.get()];
                    for (int index = 0; index < fields.length; index++) {
                        fields[index] = input.getLong();
                    }
                    return constructor.apply(
                            fields, new String(bytes, input.position(), input.remaining(), ISO_8859_1));
                });
    }

    private static byte[] encode(long[] fields, String text) {
        ByteBuffer output = ByteBuffer.allocate(1 + Long.BYTES * fields.length + text.length())
                .put((byte) fields.length);
        for (long field : fields) {
            output.putLong(field);
        }
        return output.put(text.getBytes(ISO_8859_1)).array();
    }
}
