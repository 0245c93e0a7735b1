package dev.attest.bench.throughput;

import dev.attest.harness.load.IdStyle;
import dev.attest.harness.load.Workload;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A workload and what is measured on it. Scenarios with the same {@code inputName} share their filled state. */
record ThroughputScenario(
        String name, Mode mode, int coreCount, String inputName, Workload workload, int partitionCount) {
    enum Mode {
        /** Drains a backlog. */
        BACKLOG,
        /** Drains a backlog while the state files are dropped from the page cache in a loop. */
        UNCACHED,
        /** Drains a backlog after the import of a total for every merchant. */
        OPENING_TOTALS,
        /** Follows input at a fixed low rate. */
        STEADY,
        /** As {@link #STEADY}, while one more merchant sends at a high rate. */
        HOT_MERCHANT
    }

    private static final Workload MAIN = Workload.DEFAULT;
    private static final Pattern PARTITIONS = Pattern.compile("([1-9][0-9]{0,4})-partitions");
    private static final Pattern TOTALS = Pattern.compile("([1-9][0-9]{0,2})m-totals");

    /** Fixed rates come before backlogs on the same input, because they first have to drain what a backlog leaves. */
    static final List<ThroughputScenario> ALL = List.of(
            new ThroughputScenario("steady", Mode.STEADY, 1, "main", MAIN, 16),
            createBacklog("backlog", "main", MAIN, 16),
            new ThroughputScenario("backlog-4-cores", Mode.BACKLOG, 4, "main", MAIN, 16),
            new ThroughputScenario("uncached", Mode.UNCACHED, 1, "main", MAIN, 16),
            new ThroughputScenario("hot-merchant", Mode.HOT_MERCHANT, 1, "hot", MAIN, 16),
            createBacklog("retry-storm", "storm", MAIN.withStormShare(0.3).withDuplicateShare(0.3), 16),
            createBacklog("prefixed-ids", "prefixed", MAIN.withIdStyle(IdStyle.PREFIXED), 16),
            createBacklog("long-ids", "long", MAIN.withIdStyle(IdStyle.LONG), 16),
            createBacklog("1-partition", "narrow", MAIN, 1),
            createBacklog("1m-merchants", "tenfold", MAIN.withMerchants(1_000_000, 1), 16),
            createBacklog("9m-merchants", "skewed", MAIN.withMerchants(9_000_000, 0.8), 16),
            createBacklog("large-totals", "uniform", MAIN.withMerchants(100_000_000, 0), 16));

    static ThroughputScenario parse(String name) {
        Matcher partitions = PARTITIONS.matcher(name);
        if (partitions.matches()) {
            return createBacklog(name, "wide" + partitions.group(1), MAIN, Integer.parseInt(partitions.group(1)));
        }
        Matcher totals = TOTALS.matcher(name);
        if (totals.matches()) {
            Workload uniform = MAIN.withMerchants(1_000_000 * Integer.parseInt(totals.group(1)), 0);
            return new ThroughputScenario(name, Mode.OPENING_TOTALS, 1, "totals" + totals.group(1), uniform, 16);
        }
        return ALL.stream()
                .filter(scenario -> scenario.name.equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "--scenarios has '" + name + "'; expected N-partitions, Nm-totals or any of "
                                + ALL.stream().map(ThroughputScenario::name).toList()));
    }

    private static ThroughputScenario createBacklog(
            String name, String inputName, Workload workload, int partitionCount) {
        return new ThroughputScenario(name, Mode.BACKLOG, 1, inputName, workload, partitionCount);
    }
}
