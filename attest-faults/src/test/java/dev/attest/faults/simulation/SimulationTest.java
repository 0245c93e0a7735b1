package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.store.Evidence;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int SEED_COUNT = 300;
    private static final int MAX_BATCH_COUNT = 5;
    private static final int REPEATED_SEED_COUNT = 12;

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

    private static List<String> recordTrace(long seed) {
        List<String> trace = new ArrayList<>();
        Coverage coverage = new Simulation(seed, trace::add).run();
        trace.add(coverage.getCounts().toString());
        return trace;
    }
}
