package dev.attest.faults.eventtime;

import dev.attest.api.InputMode;
import dev.attest.faults.eventtime.RandomJob.Arrival;
import dev.attest.testkit.simulation.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws a {@link RandomJob} from a seed. */
public final class JobGenerator {
    private static final List<InputMode> MODES =
            List.of(InputMode.MERGED, InputMode.MERGED, InputMode.UNMERGED, InputMode.UNTIMED, InputMode.UNTIMED);

    private final Scheduler random;
    private final long tickMs;
    private final double storeProbability;
    private final List<String> stages;
    private final List<Store> sharedStores = new ArrayList<>();

    private JobGenerator(long seed) {
        random = new Scheduler(seed);
        tickMs = random.drawElement(List.of(20L, 100L, 500L));
        storeProbability = random.drawElement(List.of(0.05, 0.15, 0.3));
        stages = IntStream.range(0, drawCount(1, 3))
                .mapToObj(index -> "stage" + index)
                .toList();
    }

    /** Returns the job of {@code seed}, for brokers whose clock is {@code startEpochMs} when it starts. */
    public static RandomJob generateJob(long seed, long startEpochMs) {
        JobGenerator generator = new JobGenerator(seed);
        RandomJob.Settings settings = generator.drawSettings();
        JobGraph graph = generator.drawLookups(generator.drawGraph(), settings);
        return new RandomJob(
                settings, graph, new InputGenerator(generator.random, settings, graph, startEpochMs).drawInputs());
    }

    private RandomJob.Settings drawSettings() {
        Arrival arrival =
                random.drawElement(List.of(Arrival.ON_TIME, Arrival.ON_TIME, Arrival.BATCHES, Arrival.DELAYED));
        long maxDelayMs = tickMs * random.drawElement(List.of(0, 0, 1, 6));
        return new RandomJob.Settings(
                random.drawElement(List.of(1, 2, 2, 3, 3, 4)),
                arrival,
                tickMs,
                maxDelayMs,
                arrival != Arrival.BATCHES && random.drawChance(0.2),
                arrival == Arrival.ON_TIME && maxDelayMs > 0 && random.drawChance(0.3));
    }

    private List<Caller> drawCallers() {
        List<Store> handlerStores = drawHandlerStores();
        List<Caller> callers = new ArrayList<>(drawTableInputs());
        sharedStores.add(new Store("values0", Store.Kind.KEY_VALUE, 0));
        sharedStores.add(new Store("values1", Store.Kind.KEY_VALUE, drawTicks(1, 8)));
        sharedStores.add(new Store("set", Store.Kind.SET, 1_000L * drawCount(1, 3)));

        // Sources have negative positions. A caller writes to the stages after its position, and rarely to all.
        int sourceCount = drawCount(1, 3);
        List<Integer> ownerPositions = handlerStores.stream()
                .map(store -> drawCount(random.drawChance(0.3) ? -sourceCount : 0, stages.size() - 1))
                .toList();
        for (int position = -sourceCount; position < stages.size(); position++) {
            List<Store> ownStores = new ArrayList<>();
            for (int index = 0; index < handlerStores.size(); index++) {
                if (ownerPositions.get(index) == position || random.drawChance(storeProbability / 3)) {
                    ownStores.add(handlerStores.get(index));
                }
            }
            callers.add(
                    position < 0
                            ? drawCaller(
                                    "source" + ~position,
                                    random.drawChance(0.15) ? Caller.Kind.DECLARED_TABLE : Caller.Kind.SOURCE,
                                    position,
                                    ownStores)
                            : drawCaller(stages.get(position), Caller.Kind.STAGE, position, ownStores));
        }
        Collections.shuffle(callers, new Random(random.getRandom().nextLong()));
        for (int index = 0; index < handlerStores.size(); index++) {
            Store store = handlerStores.get(index);
            callers.add(drawCaller(
                    store.name(),
                    store.kind() == Store.Kind.WINDOWS ? Caller.Kind.WINDOW_HANDLER : Caller.Kind.TIMER_HANDLER,
                    ownerPositions.get(index),
                    List.of(store, random.drawChance(0.2) ? random.drawElement(handlerStores) : store)));
        }
        return callers;
    }

    /** Returns at least one store, which makes the stages ordered. Windows precede timers. */
    private List<Store> drawHandlerStores() {
        List<Store> stores = new ArrayList<>();
        for (int index = drawCount(0, 2); index > 0; index--) {
            long advanceMs = drawTicks(1, 4);
            long sizeMs = advanceMs * random.drawElement(List.of(1, 1, 2, 3));
            stores.add(new Store("windows" + index, Store.Kind.WINDOWS, sizeMs, advanceMs, drawTicks(0, 2)));
        }
        for (int index = drawCount(stores.isEmpty() ? 1 : 0, 2); index > 0; index--) {
            stores.add(new Store("timers" + index, Store.Kind.TIMERS, 0));
        }
        return stores;
    }

    private List<Caller> drawTableInputs() {
        List<Caller> inputs = new ArrayList<>();
        for (int index = random.drawElement(List.of(0, 0, 1, 1, 2)); index > 0; index--) {
            Store table = new Store("table" + index, Store.Kind.TABLE, random.drawChance(0.3) ? drawTicks(1, 12) : 0);
            sharedStores.add(table);
            for (int count = random.drawChance(0.3) ? 2 : 1; count > 0; count--) {
                inputs.add(new Caller(
                        "rows" + inputs.size(),
                        Caller.Kind.TABLE,
                        random.drawElement(MODES),
                        List.of(table),
                        List.of(),
                        Caller.Lookup.IN_FACTORY,
                        null));
            }
        }
        return inputs;
    }

    private Caller drawCaller(String name, Caller.Kind kind, int position, List<Store> ownStores) {
        List<Store> stores = Stream.concat(
                        ownStores.stream(),
                        sharedStores.stream()
                                .filter(store ->
                                        random.drawChance(store.kind() == Store.Kind.TABLE ? 0.4 : storeProbability)))
                .distinct()
                .toList();
        int nextIndex = Math.max(0, position + 1);
        List<String> targets = IntStream.range(random.drawChance(0.05) ? 0 : nextIndex, stages.size())
                .filter(index -> random.drawChance(index == nextIndex ? 0.85 : 0.4))
                .mapToObj(stages::get)
                .toList();
        return new Caller(name, kind, random.drawElement(MODES), stores, targets, Caller.Lookup.IN_FACTORY, null);
    }

    /** Most draws have a cycle, so only some of those are kept. */
    private JobGraph drawGraph() {
        List<Caller> callers;
        JobGraph graph;
        do {
            sharedStores.clear();
            callers = drawCallers();
            graph = new JobGraph(callers);
        } while (!graph.listCyclicStages().isEmpty() && random.drawChance(0.7));
        while (!graph.listCyclicStages().isEmpty()) {
            Caller stage = random.drawElement(graph.listCyclicStages());
            callers.set(callers.indexOf(stage), stage.withFeedback(random.drawChance(0.5) ? 0 : drawTicks(1, 3)));
            graph = new JobGraph(callers);
        }
        return graph;
    }

    /** A job with feedback, or one that requires determinism, must declare its stages too. */
    private JobGraph drawLookups(JobGraph graph, RandomJob.Settings settings) {
        boolean hasStagesPerCall = !settings.requiresDeterminism()
                && graph.getCallers().stream().allMatch(caller -> caller.feedbackDelayMs() == null)
                && random.drawChance(0.4);
        boolean declaresNoStage = hasStagesPerCall && graph.writesOnlyToLaterStages() && random.drawChance(0.7);
        boolean hasTimedSource =
                graph.getCallers().stream().anyMatch(caller -> caller.isSource() && caller.mode() != InputMode.UNTIMED);
        List<Caller> callers = new ArrayList<>();
        for (Caller caller : graph.getDeclaredCallers()) {
            if (caller.kind() == Caller.Kind.TABLE) {
                callers.add(caller);
            } else if (hasTimedSource && graph.isTimedByEmission(caller)) {
                // Its calls read stream time, which requires uses().
                callers.add(caller.withLookup(Caller.Lookup.DECLARED_WITH_USES));
                declaresNoStage = false;
            } else {
                callers.add(caller.withLookup(
                        hasStagesPerCall && graph.listOwnStages(caller).isEmpty() && random.drawChance(0.5)
                                ? Caller.Lookup.STAGES_PER_CALL
                                : random.drawChance(0.3)
                                        ? Caller.Lookup.DECLARED_WITH_USES
                                        : Caller.Lookup.IN_FACTORY));
            }
        }
        if (declaresNoStage) {
            callers.replaceAll(caller ->
                    caller.kind() == Caller.Kind.TABLE ? caller : caller.withLookup(Caller.Lookup.STAGES_PER_CALL));
        }
        return new JobGraph(callers);
    }

    private long drawTicks(int minimum, int maximum) {
        return tickMs * drawCount(minimum, maximum);
    }

    private int drawCount(int minimum, int maximum) {
        return random.getRandom().nextInt(minimum, maximum + 1);
    }
}
