package dev.attest.bench.nexmark;

import java.util.Locale;
import java.util.Set;

/** The queries. Each result has a key of its own, unless {@link #hasUpdates}. */
public enum Query {
    /** Passes each bid on. */
    Q0(Source.BIDS),
    /** Converts each bid's price to another currency. */
    Q1(Source.BIDS),
    /** Selects the bids of every 123rd auction. */
    Q2(Source.BIDS),
    /** Joins the auctions of one category with their sellers in three states. */
    Q3(Source.PERSONS, Source.AUCTIONS),
    /** The mean winning price of each category. */
    Q4(Source.AUCTIONS, Source.BIDS),
    /** The auction with the most bids in each hopping window. */
    Q5(Source.BIDS),
    /** The mean winning price of each seller's ten latest auctions. */
    Q6(Source.AUCTIONS, Source.BIDS),
    /** The highest bid of each tumbling window. */
    Q7(Source.BIDS),
    /** The persons who have opened an auction within the tumbling window of their registration. */
    Q8(Source.PERSONS, Source.AUCTIONS),
    /** The winning bid of each auction: the highest before it expires. */
    Q9(Source.AUCTIONS, Source.BIDS),
    /** The number of bids in each session of a bidder. */
    Q11(Source.BIDS),
    /** Joins each bid with a side table of one partition. */
    Q13(Source.SIDE, Source.BIDS);

    /** The input topics. */
    public enum Source {
        PERSONS,
        AUCTIONS,
        BIDS,
        SIDE;

        public String getTopic(String applicationId) {
            return applicationId + "-" + name().toLowerCase(Locale.ROOT);
        }
    }

    @SuppressWarnings("ImmutableEnumChecker") // Set.of() is immutable.
    private final Set<Source> sources;

    Query(Source... sources) {
        this.sources = Set.of(sources);
    }

    public static String getResultTopic(String applicationId) {
        return applicationId + "-results";
    }

    boolean reads(Source source) {
        return sources.contains(source);
    }

    /** Returns whether only the last result of each key counts. Such a query needs later events to close its windows. */
    boolean hasUpdates() {
        return Set.of(Q4, Q5, Q6, Q7, Q9, Q11).contains(this);
    }
}
