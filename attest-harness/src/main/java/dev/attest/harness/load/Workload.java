package dev.attest.harness.load;

/**
 * The content of a payment stream. Event {@code index} is a pure function of these values, so that any thread or
 * machine can generate any range, and a later run can repeat the payments of an earlier one.
 *
 * @param merchantCount 1 gives one hot merchant
 * @param skew the Zipf exponent of the merchants' traffic; 0 is uniform
 * @param duplicateShare events that repeat an earlier one: half from the last 10,000, half from all history
 * @param stormShare the share of every 100,000 events that does nothing but repeat the 100 events before it
 * @param malformedShare events that the contract rejects
 */
public record Workload(
        long seed,
        int merchantCount,
        double skew,
        double duplicateShare,
        double stormShare,
        double malformedShare,
        IdStyle idStyle) {
    public static final Workload DEFAULT = new Workload(1, 100_000, 1.0, 0.02, 0, 0, IdStyle.UUID);

    public Workload {
        if (merchantCount < 1 || !(skew >= 0)) {
            throw new IllegalArgumentException(
                    "merchants (" + merchantCount + ") must be at least 1 and skew (" + skew + ") at least 0");
        }
        for (double share : new double[] {duplicateShare, stormShare, malformedShare}) {
            if (!(share >= 0 && share <= 1)) {
                throw new IllegalArgumentException("a share must be between 0 and 1, not " + share);
            }
        }
    }

    public Workload withSeed(long value) {
        return new Workload(value, merchantCount, skew, duplicateShare, stormShare, malformedShare, idStyle);
    }

    public Workload withMerchants(int count, double exponent) {
        return new Workload(seed, count, exponent, duplicateShare, stormShare, malformedShare, idStyle);
    }

    public Workload withDuplicateShare(double value) {
        return new Workload(seed, merchantCount, skew, value, stormShare, malformedShare, idStyle);
    }

    public Workload withStormShare(double value) {
        return new Workload(seed, merchantCount, skew, duplicateShare, value, malformedShare, idStyle);
    }

    public Workload withMalformedShare(double value) {
        return new Workload(seed, merchantCount, skew, duplicateShare, stormShare, value, idStyle);
    }

    public Workload withIdStyle(IdStyle value) {
        return new Workload(seed, merchantCount, skew, duplicateShare, stormShare, malformedShare, value);
    }
}
