package dev.attest.bench.nexmark;

import static dev.attest.bench.nexmark.Events.ADVANCE;
import static dev.attest.bench.nexmark.Events.WINDOW;
import static java.time.Duration.ZERO;
import static org.apache.kafka.streams.KeyValue.pair;

import dev.attest.bench.jobs.StreamsJobs;
import dev.attest.bench.nexmark.Events.Auction;
import dev.attest.bench.nexmark.Events.Bid;
import dev.attest.bench.nexmark.Events.Mean;
import dev.attest.bench.nexmark.Events.Offer;
import dev.attest.bench.nexmark.Events.Person;
import dev.attest.bench.nexmark.Events.RecentPrices;
import dev.attest.bench.nexmark.Events.Score;
import dev.attest.bench.nexmark.Query.Source;
import dev.attest.bench.peer.PeerArguments;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.Joined;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.StreamJoined;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.kstream.Windowed;

/** Runs a {@link Query} on the DSL of Kafka Streams. Its aggregates emit updates through the record cache, which is its fast path. */
public final class StreamsQueries {
    private static final Serde<Long> LONGS = Serdes.Long();

    /** Behind a repartition, the tasks of a backlog are any event time apart. */
    private static final Duration BACKLOG_GRACE = Duration.ofDays(1);

    private final StreamsBuilder builder = new StreamsBuilder();
    private final String applicationId;

    private StreamsQueries(String applicationId) {
        this.applicationId = applicationId;
    }

    /** Each argument is {@code name=value}: a property of Kafka Streams, or {@code job.query}. */
    public static void main(String[] arguments) {
        Map<String, String> overrides = PeerArguments.parse(arguments);
        Query query = Query.valueOf(Objects.requireNonNull(overrides.remove("job.query"), "job.query"));
        StreamsQueries queries = new StreamsQueries(Objects.requireNonNull(overrides.get("application.id")));
        Properties properties = StreamsJobs.createProperties();
        if (query.reads(Source.AUCTIONS) && query.reads(Source.BIDS)) {
            // A backlog's commit reaches the two topics at different times.
            properties.setProperty("max.task.idle.ms", "500");
        }
        properties.putAll(overrides);
        queries.addQuery(query)
                .to(Query.getResultTopic(queries.applicationId), Produced.with(Serdes.String(), Serdes.String()));
        new KafkaStreams(queries.builder.build(properties), properties).start();
    }

    @SuppressWarnings("NullAway") // A merged session's update is null, and deletes its key.
    private KStream<String, String> addQuery(Query query) {
        return switch (query) {
            case Q0 -> readBids().map((key, bid) -> pair(bid.formatId(), bid.format(bid.price())));
            case Q1 -> readBids().map((key, bid) -> pair(bid.formatId(), bid.format(bid.convertPrice())));
            case Q2 ->
                readBids()
                        .filter((key, bid) -> bid.isSelected())
                        .map((key, bid) -> pair(bid.formatId(), bid.auction() + "," + bid.price()));
            case Q3 ->
                readStream(Source.AUCTIONS, Auction.SERDE)
                        .filter((key, auction) -> auction.isLocal())
                        .selectKey((key, auction) -> auction.seller())
                        .join(
                                readTable(Source.PERSONS, Person.SERDE),
                                (auction, person) -> Map.entry(auction, person),
                                Joined.with(LONGS, Auction.SERDE, Person.SERDE))
                        .filter((seller, match) -> match.getValue().isLocal())
                        .map((seller, match) ->
                                pair("" + match.getKey().id(), match.getValue().details()));
            case Q4 ->
                findWinners()
                        .groupBy((auction, offer) -> pair(offer.category(), offer), Grouped.with(LONGS, Offer.SERDE))
                        .aggregate(
                                () -> Mean.EMPTY,
                                (key, offer, mean) -> mean.add(offer, 1),
                                (key, offer, mean) -> mean.add(offer, -1),
                                Materialized.with(LONGS, Mean.SERDE))
                        .toStream()
                        .map((category, mean) -> pair("" + category, mean.format()));
            case Q5 ->
                selectHighest(readPricedBids()
                        .groupByKey()
                        .windowedBy(TimeWindows.ofSizeWithNoGrace(WINDOW).advanceBy(ADVANCE))
                        .count()
                        .toStream()
                        .mapValues((window, count) -> new Score(0, count, window.key())));
            case Q6 ->
                findWinners()
                        .toStream()
                        .groupBy((auction, offer) -> offer.seller(), Grouped.with(LONGS, Offer.SERDE))
                        .aggregate(
                                RecentPrices::createEmpty,
                                (key, offer, recent) -> recent.add(offer),
                                Materialized.with(LONGS, RecentPrices.SERDE))
                        .toStream()
                        .map((seller, recent) -> pair("" + seller, recent.format()));
            case Q7 ->
                selectHighest(readPricedBids()
                        .mapValues(bid -> bid.toScore())
                        .groupByKey(Grouped.with(LONGS, Score.SERDE))
                        .windowedBy(TimeWindows.ofSizeWithNoGrace(WINDOW))
                        .reduce(Score::selectHigher)
                        .toStream());
            case Q8 ->
                readStream(Source.AUCTIONS, Auction.SERDE)
                        .selectKey((key, auction) -> auction.seller())
                        .join(
                                readStream(Source.PERSONS, Person.SERDE),
                                (auction, person) -> Map.entry(auction, person),
                                JoinWindows.ofTimeDifferenceAndGrace(WINDOW, BACKLOG_GRACE)
                                        .after(ZERO),
                                StreamJoined.with(LONGS, Auction.SERDE, Person.SERDE))
                        .filter((seller, match) -> match.getKey().sharesWindow(match.getValue()))
                        .map((seller, match) -> pair("" + match.getKey().id(), "" + seller));
            case Q9 -> findWinners().toStream().map((auction, offer) -> pair("" + auction, "" + offer.price()));
            case Q11 ->
                readPricedBids()
                        .mapValues(bid -> bid.bidder())
                        .groupBy((auction, bidder) -> bidder, Grouped.with(LONGS, LONGS))
                        .windowedBy(SessionWindows.ofInactivityGapAndGrace(WINDOW, BACKLOG_GRACE))
                        .count()
                        .toStream()
                        .map((session, count) -> pair(
                                session.key() + "@" + session.window().start() + "-"
                                        + session.window().end(),
                                count == null ? null : "" + count));
            case Q13 ->
                readBids()
                        .join(
                                builder.globalTable(
                                        Source.SIDE.getTopic(applicationId), Consumed.with(LONGS, Serdes.String())),
                                (key, bid) -> bid.getSideKey(),
                                (bid, row) -> pair(bid.formatId(), bid.price() + "," + row))
                        .map((key, result) -> result);
        };
    }

    /** A later update of a window's auction is never lower, so the maximum of all updates is final. */
    private static KStream<String, String> selectHighest(KStream<Windowed<Long>, Score> updates) {
        return updates.groupBy((window, score) -> window.window().end(), Grouped.with(LONGS, Score.SERDE))
                .reduce(Score::selectHigher)
                .toStream()
                .map((endMs, score) -> pair("" + endMs, score.format()));
    }

    private KTable<Long, Offer> findWinners() {
        return readPricedBids()
                .join(readTable(Source.AUCTIONS, Auction.SERDE), (bid, auction) -> Offer.of(bid, auction))
                .filter((auction, offer) -> offer.price() > 0)
                .groupByKey(Grouped.with(LONGS, Offer.SERDE))
                .reduce(Offer::selectHigher);
    }

    private KStream<Long, Bid> readPricedBids() {
        return readBids().filter((key, bid) -> bid.hasPrice());
    }

    private KStream<Long, Bid> readBids() {
        return readStream(Source.BIDS, Bid.SERDE);
    }

    private <V> KStream<Long, V> readStream(Source source, Serde<V> serde) {
        return builder.stream(source.getTopic(applicationId), Consumed.with(LONGS, serde));
    }

    private <V> KTable<Long, V> readTable(Source source, Serde<V> serde) {
        return builder.table(source.getTopic(applicationId), Consumed.with(LONGS, serde));
    }
}
