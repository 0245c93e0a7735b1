package dev.attest.recovery;

import dev.attest.control.ControlAttributes;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlRecord.InputStart;
import dev.attest.control.ControlView;
import dev.attest.control.Definition;
import dev.attest.control.DefinitionHistory;
import dev.attest.control.PendingHistory;
import dev.attest.control.StateDefinitions;
import dev.attest.log.InputNames;
import dev.attest.plan.Loss;
import dev.attest.plan.RefusalException;
import dev.attest.recovery.CopySource.Copy;
import dev.attest.runtime.RandomIds;
import dev.attest.snapshot.StoredContext;
import dev.attest.store.CommitHeader;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What gives some tasks' states their meaning: the definitions, the start positions, the windows and the task count. It comes
 * from their commits and from the snapshot store, for a control topic that was lost or is another cluster's ({@code
 * journal/state-context.md}). The workers' definition then follows it as a deployment does.
 */
final class StateContext {
    private final DamagedLog log;
    private final ControlView control;
    private final List<Copy> states;
    private final List<StoredContext> stored;
    private final Set<UUID> successorIds;

    /** Null if neither the commits nor the store show a definition. */
    private final @Nullable DefinitionHistory history;

    /** Throws {@link RefusalException} unless {@code states} can be those of this changelog's tasks. Blocks. */
    StateContext(DamagedLog log, List<Copy> states, ResultPolicy policy) {
        this(log, states, Set.of(), policy);
    }

    /** {@code successorIds} are changelogs that can have continued {@code states} on another cluster, and were no drill's. */
    StateContext(DamagedLog log, List<Copy> states, Set<UUID> successorIds, ResultPolicy policy) {
        this.successorIds = successorIds;
        this.log = log;
        this.states = states;
        control = log.getControl();
        states.forEach(state -> requireTaskCount(log, state));
        stored = new RecordedStores(log, states, policy).readContexts();
        history =
                mergeCandidates(states.stream().flatMap(this::streamCandidates).toList());
        if (history != null) {
            states.forEach(state -> requireAncestor(state.identity().partition(), state.commit(), history));
            addUnconfirmedChange(history, policy);
        }
    }

    /**
     * Gives a lost control topic the context of the {@code copies} of {@code tasks}, and continues with {@code action}, whose
     * plan depends on it.
     */
    static void restoreBefore(
            DamagedLog log, List<Integer> tasks, CopySource copies, ResultPolicy policy, Consumer<DamagedLog> action) {
        List<Copy> states = tasks.stream()
                .filter(log::followsLostControlTopic)
                // The choice among the snapshots of a task with a commit reads them all, and that commit has a context.
                .filter(task -> !copies.isBackup() || log.findLastCommit(task) == null)
                .flatMap(task -> Stream.ofNullable(copies.findCopy(task)))
                .toList();
        if (!states.isEmpty()) {
            Repin.requirePinned(log);
            StateContext context = new StateContext(log, states, policy);
            boolean hasHistoryStep = context.restoreHistory();
            if (context.pinWindows() || hasHistoryStep) {
                log.addNextAction(action);
                return;
            }
        }
        action.accept(log);
    }

    /** The keys of a state belong to its task under one task count only. */
    static void requireTaskCount(DamagedLog log, Copy state) {
        int task = state.identity().partition();
        int taskCount = log.getSource().getPartitionCount();
        int formerCount = ControlAttributes.getTaskCount(state.commit());
        if (formerCount == 0
                ? state.commit().progress().positions().keySet().stream()
                        .allMatch(name -> log.getTask(InputNames.parseName(name, task)) == task)
                : formerCount == taskCount) {
            return;
        }
        throw new RefusalException("the state of task " + task + " is one of "
                + (formerCount == 0 ? "another number of" : formerCount) + " tasks, but "
                + log.getTopics().getChangelog() + " has " + taskCount + " partitions. "
                + describeTaskCountChange(log, formerCount));
    }

    /** Returns the steps to topics for {@code formerCount} tasks, which is 0 if it is unknown. */
    static String describeTaskCountChange(DamagedLog log, int formerCount) {
        return "Stop the workers, delete the topics " + log.getTopics().applicationId()
                + "-* that they have just created, start them with task.count"
                + (formerCount == 0 ? " at its former value" : "=" + formerCount) + ", and begin again";
    }

    /** @param predecessorCount the number of changelogs that the source of {@code history} has replaced, or -1 for a commit */
    private record Candidate(DefinitionHistory history, int predecessorCount) {
        int getLength() {
            return history.getLength();
        }

        long sumWindowSeconds() {
            return history.getLast().stores().values().stream()
                    .mapToLong(StoreDefinition::windowSeconds)
                    .sum();
        }

        long countResolvedStarts() {
            return history.starts().stream()
                    .filter(start -> !start.partitions().isEmpty())
                    .count();
        }
    }

    /**
     * Returns the longest history. Equally long ones can differ in their windows, which come from the latest changelog, and in their
     * starts, which a failover or a loss can have removed from that changelog's.
     */
    private static @Nullable DefinitionHistory mergeCandidates(List<Candidate> candidates) {
        if (candidates.isEmpty()) {
            return null;
        }
        Comparator<Candidate> byLength = Comparator.comparingInt(Candidate::getLength);
        Candidate latest = Collections.max(
                candidates,
                byLength.thenComparingInt(Candidate::predecessorCount).thenComparingLong(Candidate::sumWindowSeconds));
        Candidate withStarts = Collections.max(
                candidates.stream()
                        .filter(candidate -> latest.history.isPrefixOf(candidate.history))
                        .toList(),
                Comparator.comparingLong(Candidate::countResolvedStarts).thenComparingInt(Candidate::predecessorCount));
        return new DefinitionHistory(latest.history.definitions(), withStarts.history.starts());
    }

    /** Returns the definitions up to the state's commit, each time with later ones that it or the store has confirmed. */
    private Stream<Candidate> streamCandidates(Copy state) {
        if (ControlAttributes.countDefinitions(state.commit()) == 0) {
            return Stream.empty();
        }
        DefinitionHistory committed = StateDefinitions.parseHistory(state.commit());
        Stream<Candidate> pending =
                Stream.ofNullable(PendingHistory.findHistory(state.commit())).map(own -> new Candidate(own, -1));
        Stream<Candidate> confirmed = streamContexts(state)
                .map(context -> new Candidate(
                        context.isIntent()
                                        && !hasWorkers(context.history())
                                        && (committed == null
                                                || !context.history().isPrefixOf(committed))
                                ? removeLast(context.history())
                                : context.history(),
                        context.replacedChangelogs().size()));
        List<Candidate> later = Stream.concat(pending, confirmed)
                .filter(candidate -> committed == null
                        ? state.getDefinitions()
                                .isCoveredBy(candidate.history.definitions().get(0))
                        : committed.isPrefixOf(candidate.history))
                .toList();
        return later.isEmpty()
                ? Stream.ofNullable(committed == null ? inferHistory(state) : committed)
                        .map(own -> new Candidate(own, -1))
                : later.stream();
    }

    /** What the workers have stored since the loss is only their own definition. */
    private Stream<StoredContext> streamContexts(Copy state) {
        UUID stateId = state.identity().changelogTopicId();
        UUID currentId = log.getTopicId(log.getTopics().getChangelog());
        return stored.stream()
                .filter(context -> (context.continuesChangelog(state.identity())
                                || (successorIds.contains(context.changelogId())
                                        && context.replacedChangelogs().contains(stateId)))
                        && (stateId.equals(currentId) || !context.changelogId().equals(currentId)));
    }

    /** Workers that have the intended definition complete the change, with the intent's start positions. */
    private boolean hasWorkers(DefinitionHistory intent) {
        return control.getRoster().listDefinitions().stream()
                .anyMatch(definition -> intent.withDefinition(definition).getLength() == intent.getLength());
    }

    private static DefinitionHistory removeLast(DefinitionHistory intent) {
        List<Definition> definitions = intent.definitions().subList(0, intent.getLength() - 1);
        return new DefinitionHistory(
                definitions,
                intent.starts().stream()
                        .filter(start -> definitions.get(definitions.size() - 1).isInput(start.topic()))
                        .toList());
    }

    /** Returns null if the workers' first definition can be that of {@code state}. */
    private @Nullable DefinitionHistory inferHistory(Copy state) {
        Definition first = control.getAgreement() == null
                ? null
                : DefinitionHistory.fromControl(control).definitions().get(0);
        return first == null || state.getDefinitions().isCoveredBy(first)
                ? null
                : state.getDefinitions()
                        .inferHistory(
                                first, DamagedLog.listOutputs(state.commit().progress()));
    }

    private static void requireAncestor(int task, CommitHeader commit, DefinitionHistory history) {
        DefinitionHistory committed = StateDefinitions.parseHistory(commit);
        if (committed != null && !committed.isPrefixOf(history)) {
            throw new RefusalException(
                    "the state of task " + task + " has had other definitions than that of another task, so"
                            + " one of them is of another application with this ID, or from before a reset. Leave out the disk"
                            + " that has it, or select its other tasks with --partition");
        }
    }

    private void addUnconfirmedChange(DefinitionHistory confirmed, ResultPolicy policy) {
        states.stream()
                .flatMap(this::streamContexts)
                .filter(StoredContext::isIntent)
                .map(StoredContext::history)
                .filter(intent -> intent.getLength() > confirmed.getLength() && confirmed.isPrefixOf(intent))
                .filter(intent -> !hasWorkers(intent))
                .findFirst()
                .ifPresent(intent -> log.addLoss(
                        Loss.Kind.INCOMPLETE_STATE,
                        Loss.ALL_TASKS,
                        policy.mayRepeat(),
                        "a deployment had begun that " + intent.getLast().describeChange(confirmed.getLast())
                                + ". If it has ended, the removed stores return with their former entries. Start the"
                                + " workers with that version to complete it"));
    }

    /** Adds the steps after which the control topic has the states' definitions, and returns whether there is one. */
    boolean restoreHistory() {
        if (history == null) {
            return false;
        }
        if (control.getAgreement() == null) {
            addProposals(history);
            return true;
        }
        DefinitionHistory present = DefinitionHistory.fromControl(control);
        // The same stores can have had another meaning.
        boolean isContinued = history.isPrefixOf(present)
                && history.findConflict(present.definitions().get(history.getLength() - 1)) == null;
        List<InputStart> otherStarts = history.starts().stream()
                .filter(start -> control.getInputStarts().findResolvedStart(start.topic()) != null
                        || (!start.partitions().isEmpty()
                                && !start.equals(control.getInputStarts().findAgreedStart(start.topic()))))
                .toList();
        if (isContinued && otherStarts.isEmpty()) {
            return false;
        }
        DefinitionHistory restored =
                new DefinitionHistory((isContinued ? present : history).definitions(), history.starts());
        boolean isNeeded = (!isContinued && history.isPrefixOf(present))
                || !restored.isEquivalentTo(present)
                || otherStarts.stream()
                        .anyMatch(start -> states.stream()
                                .anyMatch(state ->
                                        !state.getDefinitions().listInputs().contains(start.topic())));
        if (!isNeeded && !hasLevel5()) {
            return false;
        }
        IntStream.range(0, log.getSource().getPartitionCount())
                .forEach(task -> Optional.ofNullable(log.findLastCommit(task))
                        .ifPresent(last -> requireAncestor(task, last, restored)));
        addReplacement(restored);
        return true;
    }

    /**
     * Adds the steps of a failover, after which the control topic has the states' definitions and then the workers'.
     *
     * @param hasOtherState whether another task has a state, which has run under the history of an earlier command
     */
    void adoptHistory(boolean hasOtherState) {
        DefinitionHistory present = DefinitionHistory.fromControl(control);
        DefinitionHistory source =
                history != null ? history : new DefinitionHistory(List.of(present.getLast()), List.of());
        String conflict =
                source.findObjection(present.getLast(), collectWindows().values());
        if (conflict != null) {
            throw new RefusalException("the workers cannot continue the other cluster's application: " + conflict
                    + ". Start them with the job of that cluster, and the longest window that it has had. If they are refused, stop them, run"
                    + " 'attest reset', and delete their state directories first");
        }
        DefinitionHistory restored =
                new DefinitionHistory(source.withDefinition(present.getLast()).definitions(), List.of());
        for (Copy state : states) {
            // An intent can be the only record of a start position.
            List<InputStart> storedStarts = streamContexts(state)
                    .flatMap(context -> context.history().starts().stream())
                    .toList();
            ContextChecks.addFailoverLosses(
                    log, state, source.withDefinition(present.getLast()).withStarts(storedStarts));
        }
        if (!hasOtherState
                && !(restored.isPrefixOf(present) && present.isPrefixOf(restored))
                && (hasLevel5() || !restored.isEquivalentTo(present))) {
            addReplacement(restored);
        } else if (hasLevel5()) {
            requireLevel5(
                    "the snapshots were written at a later feature level than this cluster has, and their adoption");
        }
    }

    private boolean hasLevel5() {
        return control.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5)
                || states.stream()
                        .anyMatch(state ->
                                ControlAttributes.getLevelNumber(state.commit()) >= FeatureLevel.LEVEL_5.getNumber());
    }

    private UUID createId() {
        return RandomIds.createId(log.getEnvironment().getRandom());
    }

    /** Every release reads these records. */
    private void addProposals(DefinitionHistory restored) {
        log.addStep("restore " + restored.getLength() + " definitions", () -> {
            List<Definition> definitions = restored.definitions();
            for (int index = 0; index < definitions.size(); index++) {
                for (InputStart start : restored.starts()) {
                    if (!start.partitions().isEmpty()
                            && definitions.get(index).isInput(start.topic())
                            && (index == 0 || !definitions.get(index - 1).isInput(start.topic()))) {
                        log.readBack(log.getControlWriter().append(start.withNonce(createId())));
                    }
                }
                log.readBack(log.getControlWriter()
                        .append(new ControlRecord.Proposal(index + 1, createId(), definitions.get(index))));
            }
        });
    }

    /** Adds the step to level 5 unless the control topic has it. {@code subject} is what needs it, for the refusal. */
    private void requireLevel5(String subject) {
        if (!control.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5)) {
            if (control.getRoster().hasWorkerBelow(FeatureLevel.LEVEL_5)) {
                throw new RefusalException(subject
                        + " needs feature level 5. Restart every worker with this release and without max.feature.level, and run"
                        + " 'attest upgrade remove --absent'");
            }
            log.addAppend(
                    "raise the feature level to 5, which ends the rollback to an older release",
                    new ControlRecord.Level(FeatureLevel.LEVEL_5));
        }
    }

    private void addReplacement(DefinitionHistory restored) {
        requireLevel5("the states have had other definitions than the workers', whose restoration");
        log.addStep("restore " + restored.getLength() + " definition(s) of the states", () -> {
            // A coordinator's proposal can take the epoch first.
            UUID nonce = createId();
            do {
                int epoch = Objects.requireNonNull(control.getAgreement()).getEpoch() + 1;
                log.readBack(log.getControlWriter()
                        .append(new ControlRecord.Proposal(epoch, nonce, restored.getLast(), Optional.of(restored))));
            } while (!nonce.equals(control.findRestorationNonce()));
        });
    }

    /** Returns by their stored names the stores of the states and of the history, each with its longest window. */
    private SortedMap<String, StoreDefinition> collectWindows() {
        List<StoreDefinition> stores = new ArrayList<>();
        states.forEach(state -> stores.addAll(state.listOwnStores()));
        if (history != null) {
            stores.addAll(history.deriveAgreement().listStoredStores());
        }
        return selectLongestWindows(stores.stream());
    }

    static SortedMap<String, StoreDefinition> selectLongestWindows(Stream<StoreDefinition> stores) {
        SortedMap<String, StoreDefinition> byName = new TreeMap<>();
        stores.sorted(Comparator.comparingLong(StoreDefinition::windowSeconds))
                .forEach(store -> byName.put(store.name(), store));
        return byName;
    }

    /** Adds the step after which no worker applies a shorter window than the states have, and returns whether it is needed. */
    private boolean pinWindows() {
        SortedMap<String, StoreDefinition> pinned = selectLongestWindows(Repin.streamPinnedStores(log));
        SortedMap<String, StoreDefinition> windows = collectWindows();
        List<String> names = windows.values().stream()
                .filter(store -> store.windowSeconds()
                        > Optional.ofNullable(pinned.get(store.name()))
                                .map(StoreDefinition::windowSeconds)
                                .orElse(0L))
                .map(StoreDefinition::name)
                .toList();
        if (!names.isEmpty()) {
            Identity actual = log.getActualIdentity();
            log.addAppend(
                    "pin the windows that the stores " + names + " have had",
                    new Identity(actual.clusterId(), actual.topics(), windows));
        }
        return !names.isEmpty();
    }
}
