package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.control.ControlRecord.Member;
import dev.attest.store.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * An application's feature level, for an operator.
 *
 * @param pendingChanges one sentence for each reason why the level or a worker's definition has not taken effect
 */
public record UpgradeStatus(int featureLevel, List<String> pendingChanges) {
    static final String STORE_REMOVAL_ADVICE = "Start a worker that has the stores, or run"
            + " 'attest upgrade remove --absent' to complete the rollback, drop or migration, which cannot be undone";

    private static final int MAX_LISTED_WORKER_COUNT = 5;

    public static UpgradeStatus create(ControlView control) {
        List<String> pendingChanges = new ArrayList<>();
        if (control.getFeatureLevel() != FeatureLevel.LATEST) {
            listLevelBlockers(control)
                    .forEach(blocker ->
                            pendingChanges.add("Feature level " + FeatureLevel.LATEST.getNumber() + " " + blocker));
        }
        Agreement agreement = control.getAgreement();
        control.getRoster().listDefinitions().stream()
                .filter(definition -> agreement == null || !definition.matches(agreement.getDefinition()))
                .forEach(definition -> pendingChanges.add("The definition of %s %s, and waits for %s"
                        .formatted(
                                listWorkers(control, member -> definition.matches(member.definition())),
                                agreement == null
                                        ? "is not confirmed by any commit"
                                        : definition.describeChange(agreement.getDefinition()),
                                listWorkers(control, member -> !definition.matches(member.definition())))));
        if (agreement != null
                && agreement.getDefinition().partitioner() != Partitioner.ANY
                && control.getCandidateSet(agreement.getCandidateEpoch())
                        .getHashes()
                        .isEmpty()) {
            pendingChanges.add(CandidateSet.NO_CANDIDATE_ADVICE);
        }
        List<Definition> definitions =
                agreement == null ? List.of() : control.getRoster().listDefinitions();
        definitions.stream()
                .flatMap(next ->
                        StageRemovalCheck.listRemovedStages(
                                Objects.requireNonNull(agreement).getDefinition(), next)
                                .stream())
                .distinct()
                .forEach(topic -> pendingChanges.add("The removal of repartition topic " + topic
                        + " also waits until it has no unread record. If no task runs: " + StageRemovalCheck.ADVICE));
        if (agreement != null
                && definitions.stream()
                        .anyMatch(next -> !agreement.getDefinition().stores().values().stream()
                                .allMatch(next::hasStore))) {
            pendingChanges.add(
                    "The removal of a store also waits for absent workers. If no task runs: " + STORE_REMOVAL_ADVICE);
        }
        return new UpgradeStatus(control.getFeatureLevel().getNumber(), List.copyOf(pendingChanges));
    }

    /** Returns whether the registered definition of {@code worker} cannot run tasks under the agreed one. */
    public static boolean isAwaitingAgreement(ControlView control, WorkerId worker) {
        Agreement agreement = control.getAgreement();
        Member member = control.getRoster().findMember(worker);
        Definition definition = member == null ? null : member.definition();
        return agreement != null && definition != null && !definition.canRunUnder(agreement.getDefinition());
    }

    /** Returns why the feature level may not rise to the latest one. */
    private static List<String> listLevelBlockers(ControlView control) {
        List<String> blockers = new ArrayList<>();
        if (control.isLevelHeld()) {
            blockers.add("is held until 'attest upgrade release'");
        }
        List<String> workers = listWorkers(control, member -> member.maxLevel() < FeatureLevel.LATEST.getNumber());
        if (!workers.isEmpty()) {
            blockers.add("waits for " + workers);
        }
        return blockers;
    }

    private static List<String> listWorkers(ControlView control, Predicate<Member> filter) {
        List<String> names = control.getRoster().listMembers().stream()
                .filter(filter)
                .map(Member::getDisplayName)
                .sorted()
                .toList();
        if (names.size() <= MAX_LISTED_WORKER_COUNT) {
            return names;
        }
        List<String> listed = new ArrayList<>(names.subList(0, MAX_LISTED_WORKER_COUNT));
        listed.add((names.size() - MAX_LISTED_WORKER_COUNT) + " more");
        return listed;
    }
}
