package dev.attest.bench.nexmark;

import dev.attest.bench.nexmark.Events.Auction;
import dev.attest.bench.nexmark.Events.Bid;
import dev.attest.bench.nexmark.Events.Person;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Computes a query's results on plain maps, from events in time order. */
final class QueryModel {
    private static final long WINDOW_MS = Events.WINDOW.toMillis();
    private static final long ADVANCE_MS = Events.ADVANCE.toMillis();

    private record Session(long firstMs, long lastMs, long count) {}

    /** The best {@code value} of a window so far. */
    private record Leader(long id, long value) {}

    private final Query query;
    private final Results results;
    private final Map<Long, Person> persons = new HashMap<>();
    private final Map<Long, Auction> auctions = new HashMap<>();
    private final Map<Long, Long> winningPrices = new HashMap<>();
    private final Map<Long, long[]> sumsAndCounts = new HashMap<>();
    private final Map<Long, TreeMap<Long, Long>> pricesBySeller = new HashMap<>();
    private final SortedMap<Long, Map<Long, Long>> bidCountsByWindow = new TreeMap<>();
    private final Map<Long, Leader> leaders = new HashMap<>();
    private final Map<Long, Session> sessions = new HashMap<>();

    QueryModel(Query query) {
        this.query = query;
        results = new Results(query);
    }

    Results getResults() {
        return results;
    }

    static String formatSideRow(long key) {
        return "row-" + key;
    }

    void addPerson(Person person) {
        persons.put(person.id(), person);
    }

    void addAuction(Auction auction) {
        Person seller = persons.get(auction.seller());
        if (query.reads(Query.Source.BIDS)) {
            auctions.put(
                    auction.id(),
                    new Auction(auction.id(), auction.seller(), auction.category(), 0, auction.expiryMs(), ""));
        } else if (seller != null && query == Query.Q3 && auction.category() == 10 && seller.state() < 3) {
            results.addResult("" + auction.id(), seller.details());
        } else if (seller != null && query == Query.Q8 && seller.timeMs() / WINDOW_MS == auction.timeMs() / WINDOW_MS) {
            results.addResult("" + auction.id(), "" + seller.id());
        }
    }

    void addBid(Bid bid) {
        String id = Long.toString(bid.id());
        switch (query) {
            case Q0 -> results.addResult(id, bid.format(bid.price()));
            case Q1 -> results.addResult(id, bid.format(bid.price() * 908 / 1_000));
            case Q2 -> results.addResult(id, bid.auction() % 123 == 0 ? bid.auction() + "," + bid.price() : null);
            case Q4, Q6, Q9 -> updateWinner(bid);
            case Q5 -> countBid(bid);
            case Q7 -> updateLeader((bid.timeMs() / WINDOW_MS + 1) * WINDOW_MS, bid.id(), bid.price());
            case Q11 -> extendSession(bid.bidder(), bid.timeMs());
            case Q13 -> results.addResult(id, bid.price() + "," + formatSideRow(bid.auction() % Events.SIDE_ROW_COUNT));
            case Q3, Q8 -> throw new IllegalArgumentException(query + " reads no bids");
        }
    }

    private void updateWinner(Bid bid) {
        Auction auction = auctions.get(bid.auction());
        long previous = winningPrices.getOrDefault(bid.auction(), 0L);
        if (auction == null || bid.timeMs() >= auction.expiryMs() || bid.price() <= previous) {
            return;
        }
        winningPrices.put(auction.id(), bid.price());
        if (query == Query.Q4) {
            long[] mean = sumsAndCounts.computeIfAbsent(auction.category(), absent -> new long[2]);
            mean[0] += bid.price() - previous;
            mean[1] += previous == 0 ? 1 : 0;
            results.addResult("" + auction.category(), mean[0] + "/" + mean[1]);
        } else if (query == Query.Q6) {
            TreeMap<Long, Long> prices = pricesBySeller.computeIfAbsent(auction.seller(), absent -> new TreeMap<>());
            prices.put(auction.id(), bid.price());
            List<Long> latest =
                    prices.descendingMap().values().stream().limit(10).toList();
            results.addResult(
                    "" + auction.seller(),
                    latest.stream().mapToLong(price -> price).sum() + "/" + latest.size());
        } else {
            results.addResult("" + auction.id(), "" + bid.price());
        }
    }

    private void countBid(Bid bid) {
        long firstEndMs = (bid.timeMs() / ADVANCE_MS + 1) * ADVANCE_MS;
        bidCountsByWindow.headMap(firstEndMs).clear();
        for (long endMs = firstEndMs; endMs < firstEndMs + WINDOW_MS; endMs += ADVANCE_MS) {
            Map<Long, Long> counts = bidCountsByWindow.computeIfAbsent(endMs, absent -> new HashMap<>());
            updateLeader(endMs, bid.auction(), counts.merge(bid.auction(), 1L, Long::sum));
        }
    }

    private void updateLeader(long endMs, long id, long value) {
        Leader leader = leaders.get(endMs);
        if (leader == null || value > leader.value() || (value == leader.value() && id < leader.id())) {
            leaders.put(endMs, new Leader(id, value));
            results.addResult("" + endMs, id + "," + value);
        }
    }

    private void extendSession(long bidder, long timeMs) {
        Session previous = sessions.get(bidder);
        Session session = new Session(timeMs, timeMs, 1);
        if (previous != null && timeMs - previous.lastMs() <= WINDOW_MS) {
            results.addResult(formatSession(bidder, previous), null);
            session = new Session(previous.firstMs(), timeMs, previous.count() + 1);
        }
        sessions.put(bidder, session);
        results.addResult(formatSession(bidder, session), "" + session.count());
    }

    private static String formatSession(long bidder, Session session) {
        return bidder + "@" + session.firstMs() + "-" + session.lastMs();
    }
}
