package dev.attest.faults.simulation;

import dev.attest.faults.simulation.Damage.Operation;
import dev.attest.testkit.simulation.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The damage of one run.
 *
 * @param incidents in order, the kinds that occur together
 * @param isCheckpointed whether the run has one incident, before which every worker has a checkpoint of every last commit
 *     and after which no disk is lost. Unless results are lost, recovery must then be exact for all retained input, whatever a plan prints
 * @param awaitsCutover whether the payments job starts with an import and a cut-over
 * @param hasSharedOutput whether the output of the payments job has another partition count than its input
 * @param endsAtHalt whether the run has no operator, so that it tests only the detection
 */
record DamageProfile(
        List<List<Damage>> incidents,
        boolean isCheckpointed,
        boolean hasImports,
        boolean awaitsCutover,
        boolean hasSharedOutput,
        boolean endsAtHalt) {
    /**
     * How much damage coincides. Each incident draws one value of each list.
     *
     * @param sameOperationProbabilities for each further target of the incident's first operation
     * @param otherKindCounts the expected number of other kinds
     */
    record Density(
            double checkpointedProbability, List<Double> sameOperationProbabilities, List<Double> otherKindCounts) {
        static final Density NORMAL = new Density(0.25, List.of(0.0, 0.0, 0.3, 0.7), List.of(0.0, 0.0, 1.0, 3.0));
        static final Density DENSE = new Density(0.02, List.of(0.3, 0.5, 0.7), List.of(1.0, 3.0, 5.0));
    }

    /** Combinations that a checkpoint on every disk makes recoverable, like each single kind. */
    private static final List<List<Damage>> RECOVERABLE_PAIRS = Stream.of(
                    "(TRUNCATE|APPEND)_CHANGELOG",
                    "TRUNCATE_(CHANGELOG|OUTPUT)",
                    "DELETE_(CHANGELOG|INPUT)",
                    "DELETE_(CHANGELOG|CONTROL)")
            .map(Damage::selectKinds)
            .toList();

    DamageProfile withoutOperator() {
        return new DamageProfile(
                incidents, isCheckpointed, hasImports, awaitsCutover, hasSharedOutput, /* endsAtHalt= */ true);
    }

    boolean keepsStateAndResults() {
        return isCheckpointed
                && !hasDamage(
                        damage -> damage.target() == Damage.Target.OUTPUT || damage.target() == Damage.Target.MANAGED);
    }

    boolean hasDamage(Predicate<Damage> isSelected) {
        return incidents.stream().flatMap(List::stream).anyMatch(isSelected);
    }

    /** Draws incidents that consist of {@code kinds}. */
    static DamageProfile draw(Scheduler scheduler, List<Damage> kinds) {
        return draw(scheduler, kinds, Density.NORMAL);
    }

    static DamageProfile draw(Scheduler scheduler, List<Damage> kinds, Density density) {
        List<Damage> unrestricted =
                kinds.stream().filter(kind -> !kind.needsCheckpoints()).toList();
        List<List<Damage>> checkpointed = listCheckpointedIncidents(kinds);
        if (unrestricted.isEmpty()
                || (!checkpointed.isEmpty() && scheduler.drawChance(density.checkpointedProbability()))) {
            return drawCheckpointed(scheduler, scheduler.drawElement(checkpointed));
        }
        List<List<Damage>> incidents = Stream.generate(() -> drawIncident(scheduler, unrestricted, density))
                .limit(1 + scheduler.drawLogUniform(2))
                .toList();
        return drawWorkloadOptions(scheduler, incidents, /* isCheckpointed= */ false);
    }

    static DamageProfile drawCheckpointed(Scheduler scheduler, List<Damage> incident) {
        return drawWorkloadOptions(scheduler, List.of(incident), /* isCheckpointed= */ true);
    }

    static List<List<Damage>> listCheckpointedIncidents(List<Damage> kinds) {
        return Stream.concat(
                        RECOVERABLE_PAIRS.stream().filter(kinds::containsAll),
                        kinds.stream()
                                .filter(kind ->
                                        kind.target() != Damage.Target.DISK && kind.operation() != Operation.ELECT)
                                .map(List::of))
                .toList();
    }

    private static DamageProfile drawWorkloadOptions(
            Scheduler scheduler, List<List<Damage>> incidents, boolean isCheckpointed) {
        boolean hasImports = scheduler.drawChance(0.4);
        return new DamageProfile(
                incidents,
                isCheckpointed,
                hasImports,
                hasImports && scheduler.drawChance(0.4),
                scheduler.drawChance(0.2),
                /* endsAtHalt= */ false);
    }

    /** One cause, such as a power loss or a cleanup script, tends to apply one operation to several targets. */
    private static List<Damage> drawIncident(Scheduler scheduler, List<Damage> kinds, Density density) {
        Damage first = scheduler.drawElement(kinds.stream()
                .flatMap(kind -> Collections.nCopies(kind.operation().weight, kind).stream())
                .toList());
        double sameOperationProbability = scheduler.drawElement(density.sameOperationProbabilities());
        double otherProbability = scheduler.drawElement(density.otherKindCounts()) / kinds.size();
        List<Damage> incident = new ArrayList<>();
        for (Damage kind : kinds) {
            if (kind.equals(first)
                    || scheduler.drawChance(otherProbability)
                    || (kind.operation() == first.operation() && scheduler.drawChance(sameOperationProbability))) {
                incident.add(kind);
            }
        }
        return incident;
    }
}
