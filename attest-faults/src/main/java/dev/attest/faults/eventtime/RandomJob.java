package dev.attest.faults.eventtime;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A job with an ordered repartition stage, and all its input. */
public final class RandomJob {
    /** How timestamps relate to the brokers' clock, which decides where the specification gets the floors from. */
    public enum Arrival {
        /** After a backlog, each record arrives within the maximum delay. No floor may change a result. */
        ON_TIME,
        /** Old records arrive in batches, each at once and while the job is idle. The specification computes the floors. */
        BATCHES,
        /** Records arrive at any time, later than the maximum delay. The floors are read from a {@link FloorProbe}. */
        DELAYED
    }

    /** The job's settings. {@code tickMs} is the unit of its durations. */
    public record Settings(
            int taskCount,
            Arrival arrival,
            long tickMs,
            long maxDelayMs,
            boolean advancesWhenIdle,
            boolean requiresDeterminism) {}

    private final Settings settings;
    private final JobGraph graph;
    private final List<JobInput> inputs;

    RandomJob(Settings settings, JobGraph graph, List<JobInput> inputs) {
        this.settings = settings;
        this.graph = graph;
        this.inputs = inputs;
    }

    public Settings getSettings() {
        return settings;
    }

    /** Returns the records in the order of their appends. */
    public List<JobInput> getInputs() {
        return inputs;
    }

    /** Returns the names of the features that the job has. */
    public List<String> listFeatures() {
        List<String> features = new ArrayList<>(List.of("arrival " + settings.arrival()));
        for (Caller caller : graph.getCallers()) {
            features.add((caller.isHandler() ? "" : caller.mode() + " ")
                    + caller.kind()
                    + (graph.isTimedByEmission(caller) ? " alone" : ""));
            features.add("lookup " + caller.lookup());
            if (caller.lookup() == Caller.Lookup.STAGES_PER_CALL
                    && caller.kind() == Caller.Kind.STAGE
                    && !caller.stages().isEmpty()) {
                features.add("an undeclared write between stages");
            }
            if (caller.feedbackDelayMs() != null) {
                features.add(caller.feedbackDelayMs() == 0 ? "feedback without delay" : "feedback with delay");
            }
        }
        listStores()
                .forEach(store ->
                        features.add("store " + store.kind() + (store.durationMs() > 0 ? " with expiry" : "")));
        if (settings.advancesWhenIdle()) {
            features.add("advanceTimeWhenIdle");
        }
        if (settings.requiresDeterminism()) {
            features.add("requireDeterminism");
        }
        return features.stream().distinct().toList();
    }

    JobGraph getGraph() {
        return graph;
    }

    List<Store> listStores() {
        return graph.getCallers().stream()
                .flatMap(caller -> caller.stores().stream())
                .distinct()
                .toList();
    }

    CallerLogic createLogic(Caller caller) {
        return new CallerLogic(caller, settings.tickMs());
    }

    @Override
    public String toString() {
        return Stream.of(List.of(settings), graph.getCallers(), inputs)
                .flatMap(List::stream)
                .map(Object::toString)
                .collect(Collectors.joining("\n"));
    }
}
