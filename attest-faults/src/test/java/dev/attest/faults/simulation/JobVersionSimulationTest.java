package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.control.Agreement;
import dev.attest.control.Definition;
import dev.attest.control.DefinitionHistory;
import dev.attest.execution.ApplicationProgram;
import dev.attest.faults.simulation.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Deploys {@linkplain RandomJobVersions random versions} of a job under load and faults, and compares the results with a model. */
class JobVersionSimulationTest {
    private static final int DEPLOYMENT_COUNT = 4;
    private static final int MAX_ROUND_COUNT = 3_000;

    private record Event(String account, long sequence, long timestampMs) {}

    private final List<Event> events = new ArrayList<>();

    /** For each step of the current version, the time from which it has had every record. */
    private final Map<String, Long> startTimesMs = new HashMap<>();

    private ChangingJobRun run;
    private RandomJobVersions versions;

    static LongStream listSeeds() {
        long first = Long.getLong("firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void eachDeploymentIsExactOrHasAWayOn(long seed) {
        versions = new RandomJobVersions(new SplittableRandom(seed));
        run = new ChangingJobRun(seed, versions.getCurrent(), scenario -> scenario.taskCount() > 1);
        if (!versions.hasGlobalJoin()) {
            run.cluster.createTopic("rows", run.taskCount, 1 << 20);
        }
        run.sendRecord("rows", 0, run.scheduler.getEpochMs() - 86_400_000, "row", "found");
        run.startWorkers();
        waitForAgreement(versions.getCurrent());
        recordSteps(0);
        for (int count = 0; count < DEPLOYMENT_COUNT; count++) {
            run.startFaults();
            runLoad(20);
            deploy(versions.drawNext(DefinitionHistory.fromControl(run.readControl())));
        }
        runLoad(40);
        long endMs = run.scheduler.getEpochMs();
        // The later records close the windows.
        runUntil("the last window", () -> run.scheduler.getEpochMs() > endMs + 70_000);
        run.waitUntil("all results", () -> readResults("latest").size() >= events.size());
        run.runFor(30_000);
        checkResults(endMs);
    }

    /** Each partition is in timestamp order, and lags by less than the maximum delay. */
    private void runLoad(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (int partition = 0; partition < run.taskCount; partition++) {
                Event event = new Event(
                        "account-" + partition + "-" + run.scheduler.getRandom().nextInt(3),
                        events.size(),
                        run.scheduler.getEpochMs() - 700L * partition);
                events.add(event);
                run.sendRecord("input", partition, event.timestampMs, "key", event.account + " " + event.sequence);
            }
            // Current timestamps would rightly wait for workers whose clocks are weeks behind.
            run.getFleet().machines().stream()
                    .flatMap(machine -> Stream.ofNullable(machine.getProcess()))
                    .forEach(process -> process.getClock().setEpochOffsetMs(0));
            run.runFor(400);
        }
    }

    private void runUntil(String description, BooleanSupplier condition) {
        for (int round = 0; !condition.getAsBoolean(); round++) {
            assertThat(round)
                    .as(() -> description + "; the workers report "
                            + run.getFleet().describeWorkers())
                    .isLessThan(MAX_ROUND_COUNT);
            runLoad(1);
        }
    }

    private static Definition getDefinition(Application application) {
        return Definition.fromProgram(new ApplicationProgram(application, Workload.APPLICATION_ID));
    }

    /** The removal of a stage needs a last worker that stops gracefully, and so no faults. Any other change gets kills. */
    private void deploy(Application next) {
        Definition agreed = run.readControl().getAgreement().getDefinition();
        if (getDefinition(next).topics().keySet().containsAll(agreed.topics().keySet())) {
            run.deploy(next, () -> runLoad(5));
            run.stopFaults();
        } else {
            run.stopFaults();
            waitForProgress();
            run.setApplication(next);
            for (Machine machine : run.getFleet().machines()) {
                WorkerProcess process = machine.getProcess();
                if (process != null) {
                    process.requestStop();
                    runUntil("the stop", () -> !process.isAlive());
                }
            }
        }
        waitForAgreement(next);
        waitForProgress();
        recordSteps(run.scheduler.getEpochMs());
    }

    private void waitForAgreement(Application application) {
        Definition definition = getDefinition(application);
        runUntil("the agreement", () -> {
            run.removeAbsentWorkers();
            Agreement agreement = run.readControl().getAgreement();
            return agreement != null && agreement.getDefinition().equals(definition);
        });
    }

    private void waitForProgress() {
        runLoad(10);
        int eventCount = events.size();
        runUntil("the backlog", () -> readResults("latest").size() >= eventCount);
    }

    private void recordSteps(long timeMs) {
        startTimesMs.keySet().retainAll(versions.listWindowSteps().keySet());
        versions.listWindowSteps().keySet().forEach(name -> startTimesMs.putIfAbsent(name, timeMs));
    }

    /** Returns the fields of the results of {@code step}, after its name. */
    private List<List<String>> readResults(String step) {
        return IntStream.range(0, run.taskCount)
                .boxed()
                .flatMap(partition -> run.readValues("output", partition).stream())
                .filter(result -> result.startsWith(step + " "))
                .map(result -> List.of(result.substring(step.length() + 1).split(" ", -1)))
                .toList();
    }

    private void checkResults(long endMs) {
        assertThat(readResults("latest").stream()
                        .collect(Collectors.groupingBy(
                                fields -> fields.get(0),
                                Collectors.mapping(fields -> Long.parseLong(fields.get(1)), Collectors.toList()))))
                .as("each account's results")
                .isEqualTo(events.stream()
                        .collect(Collectors.groupingBy(
                                Event::account, Collectors.mapping(Event::sequence, Collectors.toList()))));
        assertThat(readResults("lookup"))
                .doesNotHaveDuplicates()
                .allMatch(fields -> fields.get(2).equals("found"), "has its row");
        versions.listWindowSteps().forEach((name, sizeMs) -> {
            long firstMs = startTimesMs.get(name);
            Map<String, Long> expected = new TreeMap<>();
            for (Event event : events) {
                long startMs = event.timestampMs / sizeMs * sizeMs;
                if (startMs >= firstMs && startMs < endMs) {
                    expected.merge(
                            (sizeMs == RandomJobVersions.WINDOW_MS ? event.account : "all") + " " + startMs,
                            1L,
                            Long::sum);
                }
            }
            assertThat(readResults(name).stream()
                            .filter(fields ->
                                    Long.parseLong(fields.get(1)) >= firstMs && Long.parseLong(fields.get(1)) < endMs)
                            .map(fields -> String.join(" ", fields)))
                    .as(name)
                    .containsExactlyInAnyOrderElementsOf(expected.entrySet().stream()
                            .map(window -> window.getKey() + " " + window.getValue())
                            .toList());
        });
    }
}
