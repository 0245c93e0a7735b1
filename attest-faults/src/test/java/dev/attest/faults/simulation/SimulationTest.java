package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.workload.OrdersWorkload;
import dev.attest.peer.PeerService;
import dev.attest.store.Evidence;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int SEED_COUNT = 300;
    private static final int MAX_BATCH_COUNT = 5;
    private static final int REPEATED_SEED_COUNT = 12;
    private static final long TIMEOUT_MS = 600_000;

    /** Every transition that {@code Phase.permitsTransition} allows. */
    private static final Map<PhaseName, List<PhaseName>> TRANSITIONS = Map.of(
            PhaseName.CLOSED, List.of(PhaseName.RESTORING, PhaseName.HALTED),
            PhaseName.RESTORING, List.of(PhaseName.STANDBY, PhaseName.ACQUIRING, PhaseName.HALTED, PhaseName.CLOSED),
            PhaseName.STANDBY, List.of(PhaseName.RESTORING, PhaseName.ACQUIRING, PhaseName.HALTED, PhaseName.CLOSED),
            PhaseName.ACQUIRING, List.of(PhaseName.RUNNING, PhaseName.SUSPENDED),
            PhaseName.RUNNING, List.of(PhaseName.SUSPENDED),
            PhaseName.SUSPENDED, List.of(PhaseName.CLOSED, PhaseName.HALTED),
            PhaseName.HALTED, List.of(PhaseName.CLOSED));

    @Test
    void promisesHoldAndEveryVerdictTransitionAndFaultIsReached() {
        List<String> expected = new ArrayList<>(List.of(
                "crash in SYNC",
                "crash in RENAME",
                "crash in SYNC_DIRECTORY",
                "crash in DELETE",
                "I/O error in READ",
                "I/O error in APPEND",
                "I/O error in SYNC",
                "wipe: damaged disk",
                "wipe: outdated or unused copy",
                "IDs found by disk scans",
                "two coordinators",
                "feature level raised after commits",
                "feature level raised before any commit",
                "reads of committed state",
                "query answered",
                "session ended",
                "claim renewed",
                "tear repaired in app-changelog",
                "tear repaired in totals",
                "worker stopped"));
        TRANSITIONS.forEach(
                (from, targets) -> targets.forEach(to -> expected.add("transition: " + from + " -> " + to)));
        Stream.of(Verdict.Kind.values()).forEach(kind -> expected.add("verdict: " + kind));
        Stream.of(Evidence.Kind.values()).forEach(kind -> expected.add("evidence: " + kind));
        Stream.of(Fault.values()).forEach(fault -> expected.add("fault: " + fault));
        Set<String> reached = new TreeSet<>(runSeeds(1));
        reached.addAll(runTruncationPastStandby(1));
        // A change to the code reshuffles every run, so the rarest cases can need further seeds.
        for (int batch = 1; batch < MAX_BATCH_COUNT && !reached.containsAll(expected); batch++) {
            reached.addAll(runSeeds(1L + (long) batch * SEED_COUNT));
        }
        assertThat(reached).containsAll(expected);
    }

    @Test
    void seedDeterminesEveryEvent() {
        List<List<String>> traces = LongStream.rangeClosed(1, REPEATED_SEED_COUNT)
                .parallel()
                .mapToObj(seed -> {
                    List<String> trace = recordTrace(seed);
                    assertThat(recordTrace(seed))
                            .as("the second trace of seed " + seed)
                            .isEqualTo(trace);
                    return trace;
                })
                .toList();
        assertThat(traces).doesNotHaveDuplicates();
    }

    /** The seed flips a bit of a transferred ID, and a power loss undoes the deletion of the refused file. */
    @Test
    void corruptTransferIsNotReportedAsAnUncommittedWrite() {
        assertThat(Campaign.runSeeds(21_000_268, 1).failures()).isEmpty();
    }

    /** Returns the names of what the seeds reached. */
    private static Set<String> runSeeds(long firstSeed) {
        Campaign.Result result = Campaign.runSeeds(firstSeed, SEED_COUNT);
        result.failures().forEach((seed, failure) -> {
            throw new AssertionError(
                    "seeds " + result.failures().keySet()
                            + " failed. Replay the first with: attest-faults/simulate --seed " + seed + "\n"
                            + failure.getMessage(),
                    failure);
        });
        return result.coverage().getCounts().keySet();
    }

    /**
     * Returns the names of what a run reached in which the owner truncates the records that its standby has not fetched. That
     * takes the standby back to {@code RESTORING}, which about one random seed in a thousand does.
     */
    private static Set<String> runTruncationPastStandby(long seed) {
        Simulation simulation = new Simulation(
                seed,
                random -> Stream.generate(() -> Scenario.drawAtLatestLevel(random, 1))
                        .filter(drawn -> drawn.workerCount() == 2
                                && drawn.settings().standbyCount() == 1
                                && drawn.settings().failureTimeoutMs() == 1_000
                                && drawn.settings().truncationDelayMs() == 0)
                        .findFirst()
                        .orElseThrow(),
                (random, drawn) -> new OrdersWorkload(random),
                null);
        Environment environment = simulation.getEnvironment();
        Fleet fleet = simulation.getFleet();
        TopicPartition partition = new TopicPartition(environment.getTopics().getChangelog(), 0);
        SimulatedPartition changelog = environment.cluster().getPartition(partition);
        BooleanSupplier isPlaced =
                () -> fleet.countCopies(0, PhaseName.RUNNING) == 1 && fleet.countCopies(0, PhaseName.STANDBY) == 1;
        simulation.startInput();
        simulation.runFor(30_000);
        simulation.await("StandbyIsPlaced", TIMEOUT_MS, isPlaced);
        WorkerProcess standby = fleet.listProcesses().stream()
                .filter(process -> process.getStatus().report().copies().stream()
                        .anyMatch(copy -> copy.phase() == PhaseName.STANDBY))
                .findFirst()
                .orElseThrow();

        standby.getPeers().registerHandler(PeerService.STANDBY_OFFSET, (caller, request) -> {
            throw new IllegalStateException("the standby does not report its offset");
        });
        standby.getConnection().setRoutesDown(new Route(Route.Kind.FETCH, partition)::equals);
        simulation.runFor(5_000);
        long unreadOffset = changelog.getOffsets().end();
        simulation.await(
                "TruncationPassesStandby",
                TIMEOUT_MS,
                () -> changelog.getOffsets().start() > unreadOffset);
        standby.getConnection().setRoutesDown(route -> false);
        simulation.runFor(10_000);

        simulation.await("StandbyIsRebuilt", TIMEOUT_MS, isPlaced);
        simulation.awaitResults();
        return simulation.getCoverage().getCounts().keySet();
    }

    private static List<String> recordTrace(long seed) {
        List<String> trace = new ArrayList<>();
        Coverage coverage = new Simulation(seed, trace::add).run();
        trace.add(coverage.getCounts().toString());
        return trace;
    }
}
