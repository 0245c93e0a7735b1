package dev.attest.bench.nexmark;

import static dev.attest.bench.nexmark.Events.ADVANCE;
import static dev.attest.bench.nexmark.Events.WINDOW;
import static dev.attest.dsl.KeyValue.pair;
import static java.time.Duration.ZERO;

import dev.attest.Attest;
import dev.attest.api.Application;
import dev.attest.api.Topic;
import dev.attest.bench.nexmark.Events.Auction;
import dev.attest.bench.nexmark.Events.Bid;
import dev.attest.bench.nexmark.Events.Mean;
import dev.attest.bench.nexmark.Events.Offer;
import dev.attest.bench.nexmark.Events.Person;
import dev.attest.bench.nexmark.Events.RecentPrices;
import dev.attest.bench.nexmark.Events.Score;
import dev.attest.bench.nexmark.Query.Source;
import dev.attest.bench.peer.PeerArguments;
import dev.attest.config.AttestConfig;
import dev.attest.dsl.JoinWindows;
import dev.attest.dsl.KStream;
import dev.attest.dsl.SessionWindows;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.dsl.TimeWindows;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/** Runs a {@link Query} on the DSL. */
public final class AttestQueries {
    private static final Serde<Long> LONGS = Serdes.Long();

    private final StreamsBuilder builder = new StreamsBuilder();
    private final String applicationId;

    private AttestQueries(String applicationId) {
        this.applicationId = applicationId;
    }

    /** Each argument is {@code name=value}: a setting of attest, or {@code job.query}. */
    public static void main(String[] arguments) {
        Map<String, String> properties = PeerArguments.parse(arguments);
        Query query = Query.valueOf(Objects.requireNonNull(properties.remove("job.query"), "job.query"));
        AttestConfig config = AttestConfig.of(properties);
        Attest.run(buildApplication(query, config.getApplicationId()), config);
    }

    static Application buildApplication(Query query, String applicationId) {
        AttestQueries queries = new AttestQueries(applicationId);
        queries.addQuery(query).to(Topic.of(Query.getResultTopic(applicationId), Serdes.String(), Serdes.String()));
        return queries.builder.build();
    }

    private KStream<String, String> addQuery(Query query) {
        return switch (query) {
            case Q0 -> readBids().map((key, bid) -> pair(bid.formatId(), bid.format(bid.price())));
            case Q1 -> readBids().map((key, bid) -> pair(bid.formatId(), bid.format(bid.convertPrice())));
            case Q2 ->
                readBids()
                        .filter((key, bid) -> bid.isSelected())
                        .map((key, bid) -> pair(bid.formatId(), bid.auction() + "," + bid.price()));
            case Q3 ->
                builder.stream(defineTopic(Source.AUCTIONS, Auction.SERDE))
                        .filter((key, auction) -> auction.isLocal())
                        .keyBy("by-seller", Auction::seller, LONGS)
                        .join("sellers", builder.table(defineTopic(Source.PERSONS, Person.SERDE)), Map::entry)
                        .filter((seller, match) -> match.getValue().isLocal())
                        .map((seller, match) ->
                                pair("" + match.getKey().id(), match.getValue().details()));
            case Q4 ->
                findWinners()
                        .keyBy("by-category", Offer::category, LONGS)
                        .aggregate("means", () -> Mean.EMPTY, (key, offer, mean) -> mean.add(offer, 1), Mean.SERDE)
                        .toStream()
                        .map((category, mean) -> pair("" + category, mean.format()));
            case Q5 ->
                readPricedBids()
                        .windowedBy(TimeWindows.ofSizeAndGrace(WINDOW, ZERO).advanceBy(ADVANCE))
                        .count("counts")
                        .toStream((auction, window, count) -> new Score(window.endMs(), count, auction))
                        .withValueSerde(Score.SERDE)
                        .keyBy("by-window", Score::group, LONGS)
                        .windowedBy(TimeWindows.ofSizeAndGrace(ADVANCE, ZERO))
                        .reduce("hottest", Score::selectHigher)
                        .toStream()
                        .map((endMs, score) -> pair("" + endMs, score.format()));
            case Q6 ->
                findWinners()
                        .keyBy("by-seller", Offer::seller, LONGS)
                        .aggregate(
                                "recent",
                                RecentPrices::createEmpty,
                                (key, offer, recent) -> recent.add(offer),
                                RecentPrices.SERDE)
                        .toStream()
                        .map((seller, recent) -> pair("" + seller, recent.format()));
            case Q7 ->
                readPricedBids()
                        .mapValues(Bid::toScore)
                        .withValueSerde(Score.SERDE)
                        .keyBy("all", Score::group, LONGS)
                        .windowedBy(TimeWindows.ofSizeAndGrace(WINDOW, ZERO))
                        .reduce("highest", Score::selectHigher)
                        .toStream((key, window, score) -> pair("" + window.endMs(), score.format()))
                        .map((key, result) -> result);
            case Q8 ->
                builder.stream(defineTopic(Source.AUCTIONS, Auction.SERDE))
                        .keyBy("by-seller", Auction::seller, LONGS)
                        .join(
                                "sellers",
                                builder.stream(defineTopic(Source.PERSONS, Person.SERDE)),
                                Map::entry,
                                JoinWindows.ofTimeDifferenceAndGrace(WINDOW, ADVANCE)
                                        .after(ZERO))
                        .filter((seller, match) -> match.getKey().sharesWindow(match.getValue()))
                        .map((seller, match) -> pair("" + match.getKey().id(), "" + seller));
            case Q9 -> findWinners().map((auction, offer) -> pair("" + auction, "" + offer.price()));
            case Q11 ->
                readPricedBids()
                        .mapValues(Bid::bidder)
                        .withValueSerde(LONGS)
                        .keyBy("by-bidder", bidder -> bidder, LONGS)
                        .windowedBy(SessionWindows.ofInactivityGapAndGrace(WINDOW, ZERO))
                        .count("sessions")
                        .toStream((bidder, session, count) ->
                                pair(bidder + "@" + session.startMs() + "-" + (session.endMs() - 1), "" + count))
                        .map((bidder, result) -> result);
            case Q13 ->
                readBids()
                        .join(
                                "side",
                                builder.globalTable(defineTopic(Source.SIDE, Serdes.String())),
                                (key, bid) -> bid.getSideKey(),
                                (bid, row) -> pair(bid.formatId(), bid.price() + "," + row))
                        .map((key, result) -> result);
        };
    }

    /** An auction's valid bids lie within one window, so they are one session. */
    private KStream<Long, Offer> findWinners() {
        return readPricedBids()
                .join("auction", builder.table(defineTopic(Source.AUCTIONS, Auction.SERDE)), Offer::of)
                .filter((auction, offer) -> offer.price() > 0)
                .withValueSerde(Offer.SERDE)
                .windowedBy(SessionWindows.ofInactivityGapAndGrace(WINDOW, ZERO))
                .reduce("winners", Offer::selectHigher)
                .toStream();
    }

    private KStream<Long, Bid> readPricedBids() {
        return readBids().filter((key, bid) -> bid.hasPrice());
    }

    private KStream<Long, Bid> readBids() {
        return builder.stream(defineTopic(Source.BIDS, Bid.SERDE));
    }

    private <V> Topic<Long, V> defineTopic(Source source, Serde<V> serde) {
        return Topic.of(source.getTopic(applicationId), LONGS, serde);
    }
}
