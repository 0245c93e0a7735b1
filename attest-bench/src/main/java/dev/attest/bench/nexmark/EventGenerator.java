package dev.attest.bench.nexmark;

import dev.attest.bench.nexmark.Events.Auction;
import dev.attest.bench.nexmark.Events.Bid;
import dev.attest.bench.nexmark.Events.Person;
import dev.attest.bench.nexmark.Query.Source;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;

/**
 * Generates an auction site's events, and passes those that a query reads to its model and to a receiver. Each <em>round</em> has
 * one person, three auctions and 46 bids, of about 200, 500 and 100 bytes. Half of the bids are for one recent auction, and three
 * quarters of the auctions and bids come from one recent person.
 */
final class EventGenerator {
    /** A null {@code partition} is that of the key. */
    interface Receiver {
        void sendEvent(Source source, @Nullable Integer partition, long timeMs, byte @Nullable [] key, byte[] value);
    }

    /** Gives 10,000 events for each second of event time. */
    static final int ROUND_MS = 5;

    private static final int AUCTIONS_PER_ROUND = 3;
    private static final int BIDS_PER_ROUND = 46;
    private static final int ACTIVE_PERSON_COUNT = 1_000;
    private static final int ACTIVE_AUCTION_COUNT = 100;
    private static final int HOT_ID_PERIOD = 100;

    /** In rounds. A live person has reached Kafka before the person's first auction. */
    private static final int MIN_SELLER_AGE = 200;

    private static final long END_PAUSE_MS = 60_000;
    private static final String TEXT_POOL = createText();

    private final Query query;
    private final QueryModel model;
    private final Receiver receiver;
    private final SplittableRandom random;
    private long round = 2L * ACTIVE_PERSON_COUNT;
    private long timeMs = 1_600_000_000_000L;
    private long sentCount;

    EventGenerator(Query query, QueryModel model, Receiver receiver, long seed) {
        this.query = query;
        this.model = model;
        this.receiver = receiver;
        random = new SplittableRandom(seed);
    }

    private static String createText() {
        byte[] bytes = new byte[1 << 20];
        new SplittableRandom(0).nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    void writeSideTable() {
        for (long key = 0; query.reads(Source.SIDE) && key < Events.SIDE_ROW_COUNT; key++) {
            sendEvent(Source.SIDE, key, Serdes.String(), QueryModel.formatSideRow(key));
        }
    }

    /** Writes whole rounds, and then lets all windows close. Returns the number of events, which is at least {@code eventCount}. */
    long writeBacklog(long eventCount, int partitionCount) {
        long startCount = sentCount;
        while (sentCount - startCount < eventCount) {
            writeRound(timeMs + ROUND_MS);
        }
        timeMs += END_PAUSE_MS;
        for (int partition = 0; query.hasUpdates() && partition < partitionCount; partition++) {
            // A null key fits every partition, and no query sees the key of a bid without a price.
            receiver.sendEvent(
                    Source.BIDS,
                    partition,
                    timeMs,
                    null,
                    Bid.SERDE.serializer().serialize("", new Bid(0, 0, 0, 0, timeMs, "")));
        }
        return sentCount - startCount;
    }

    void writeRound(long roundTimeMs) {
        timeMs = roundTimeMs;
        round++;
        if (query.reads(Source.PERSONS)) {
            Person person = new Person(round, random.nextInt(6), timeMs, drawText(175));
            model.addPerson(person);
            sendEvent(Source.PERSONS, person.id(), Person.SERDE, person);
        }
        for (int index = 0; query.reads(Source.AUCTIONS) && index < AUCTIONS_PER_ROUND; index++) {
            long expiryMs = timeMs + random.nextLong(1, 400);
            Auction auction = new Auction(
                    AUCTIONS_PER_ROUND * round + index,
                    drawPerson(),
                    random.nextInt(10, 15),
                    timeMs,
                    expiryMs,
                    drawText(460));
            model.addAuction(auction);
            sendEvent(Source.AUCTIONS, auction.id(), Auction.SERDE, auction);
        }
        for (int index = 0; query.reads(Source.BIDS) && index < BIDS_PER_ROUND; index++) {
            long price = (long) Math.pow(10, random.nextDouble(2, 8));
            Bid bid = new Bid(BIDS_PER_ROUND * round + index, drawAuction(), drawPerson(), price, timeMs, drawText(60));
            model.addBid(bid);
            sendEvent(Source.BIDS, bid.auction(), Bid.SERDE, bid);
        }
    }

    private long drawPerson() {
        long newest = round - MIN_SELLER_AGE;
        return random.nextInt(4) > 0 ? newest - newest % HOT_ID_PERIOD : newest - random.nextInt(ACTIVE_PERSON_COUNT);
    }

    /** Returns one of an earlier round, because the systems order equal timestamps differently. */
    private long drawAuction() {
        long newest = AUCTIONS_PER_ROUND * round - 1;
        return random.nextBoolean() ? newest - newest % HOT_ID_PERIOD : newest - random.nextInt(ACTIVE_AUCTION_COUNT);
    }

    private String drawText(int length) {
        int start = random.nextInt(TEXT_POOL.length() - length);
        return TEXT_POOL.substring(start, start + length);
    }

    private <V> void sendEvent(Source source, long key, Serde<V> serde, V value) {
        sentCount++;
        receiver.sendEvent(
                source,
                null,
                timeMs,
                Serdes.Long().serializer().serialize("", key),
                serde.serializer().serialize("", value));
    }
}
