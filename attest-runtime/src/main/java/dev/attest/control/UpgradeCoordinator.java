package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.control.ControlRecord.Member;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the coordinator, raises the feature level and changes the agreed definition when the workers are ready. A wrong
 * or late decision costs time only: a worker that does not support the outcome runs no task.
 *
 * <p>For the feature level, an absent worker that supports {@link FeatureLevel#MINIMUM} counts until an operator removes it, or a worker with its name or directory runs.
 * For the definition, an absent worker counts until it
 * is <i>replaced</i>: it has been absent for a while, and the present workers are at least as many as the absent ones
 * that differ. Otherwise a deployment onto new disks would never start to process. An outage looks the same, so a
 * replacement decides nothing irreversible: it neither removes a store nor pins a window. If the absent workers are more, they are replaced only after a longer timeout, and only if no present worker can run tasks and the change cannot reject valid records.
 */
public final class UpgradeCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(UpgradeCoordinator.class);
    private static final long DECISION_INTERVAL_MS = 200;

    /** The time that a new coordinator waits for the heartbeats of workers that no control record names. */
    private static final long OBSERVATION_DURATION_MS = 2_000;

    private static final long REPLACEMENT_TIMEOUT_MS = 20_000;

    /** Replaces {@link #REPLACEMENT_TIMEOUT_MS} if the absent members that differ outnumber the present ones. */
    private static final long MAJORITY_REPLACEMENT_TIMEOUT_MS = 300_000;

    /** Bounds the member records of an application whose workers start on new disks. */
    private static final long MEMBER_RETENTION_MS = 3_600_000;

    private final Definition own;
    private final ControlView control;
    private final Scheduling scheduling;
    private final Supplier<UUID> nonces;
    private final Reconciler reconciler;
    private final StageRemovalCheck stages;
    private final Predicate<Definition> pollIntent;
    private final Map<WorkerId, Long> absentSinceMs = new HashMap<>();
    private long observingSinceMs = Long.MAX_VALUE;
    private long nextDecisionMs = Long.MIN_VALUE;
    private long nextErrorLogMs = Long.MIN_VALUE;

    /** @param pollIntent returns true once a restore would know that the given definition can have followed the agreed one */
    public UpgradeCoordinator(
            Definition own,
            ControlWriter writer,
            ControlView control,
            Scheduling scheduling,
            Supplier<UUID> nonces,
            StageRemovalCheck stages,
            Predicate<Definition> pollIntent) {
        this.pollIntent = pollIntent;
        this.stages = stages;
        this.own = own;
        this.control = control;
        this.scheduling = scheduling;
        this.nonces = nonces;
        reconciler = new Reconciler(writer, control, scheduling);
    }

    /** Decides if that is due. {@code listLiveWorkers} returns null unless this worker is the coordinator. */
    public void poll(Supplier<@Nullable Set<WorkerId>> listLiveWorkers) {
        long nowMs = scheduling.getNowMs();
        var unused = stages.pollSearch();
        if (nowMs < nextDecisionMs || !reconciler.pollReady()) {
            return;
        }
        nextDecisionMs = nowMs + DECISION_INTERVAL_MS;
        Set<WorkerId> liveWorkers = listLiveWorkers.get();
        if (liveWorkers == null) {
            observingSinceMs = Long.MAX_VALUE;
            absentSinceMs.clear();
            stages.close();
            return;
        }
        observingSinceMs = Math.min(observingSinceMs, nowMs);
        Roster roster = control.getRoster();
        List<Member> members = roster.listMembers();
        members.forEach(member -> absentSinceMs.putIfAbsent(member.worker(), nowMs));
        absentSinceMs.keySet().removeIf(worker -> liveWorkers.contains(worker) || !roster.isRegistered(worker));
        if (nowMs - observingSinceMs >= OBSERVATION_DURATION_MS) {
            members.stream()
                    .filter(member -> isAbsentFor(member, OBSERVATION_DURATION_MS)
                            && (liveWorkers.stream().anyMatch(member.worker()::hasSameDirectory)
                                    || hasNamedSuccessor(member, members)))
                    .forEach(reconciler::appendTombstone);
            raiseLevel();
            if (!adoptMajorityDefinition(members)) {
                changeDefinition(members);
            }
        }
    }

    /** A worker keeps its name on a new disk. A name that all members have, or several present ones, identifies none. */
    private boolean hasNamedSuccessor(Member absent, List<Member> members) {
        List<Member> named = members.stream()
                .filter(member -> member.getStableName().equals(absent.getStableName()))
                .toList();
        return !absent.name().isEmpty()
                && named.size() < members.size()
                && named.stream().filter(member -> !isAbsentFor(member, 0)).count() == 1;
    }

    private void raiseLevel() {
        int supported = control.getRoster().listMembers().stream()
                .filter(member -> member.maxLevel() >= FeatureLevel.MINIMUM.getNumber() || !isAbsentFor(member, 0))
                .mapToInt(Member::maxLevel)
                .reduce(FeatureLevel.LATEST.getNumber(), Math::min);
        if (supported > control.getFeatureLevel().getNumber() && !control.isLevelHeld() && !mayHaveLostHold()) {
            LOGGER.info("Raising the feature level to {}, which all workers support", supported);
            reconciler.append(new ControlRecord.Level(FeatureLevel.fromNumber(supported)));
        }
    }

    /** The recovery of such a task restores the hold from its state. */
    private boolean mayHaveLostHold() {
        int taskCount = control.getIdentities().stream()
                .flatMap(identity -> identity.topics().values().stream())
                .mapToInt(ControlRecord.PinnedTopic::partitionCount)
                .max()
                .orElse(0);
        return IntStream.range(0, taskCount)
                .mapToObj(task -> control.getTask(task).halt())
                .anyMatch(halt -> halt != null && halt.followsLostControlTopic());
    }

    /**
     * Proposes a definition that most workers wait for, and returns whether there is one. This keeps half of the workers running during
     * a rolling deployment. A removal loses the content of a store, so it needs all workers.
     */
    private boolean adoptMajorityDefinition(List<Member> members) {
        Agreement agreement = control.getAgreement();
        if (agreement == null) {
            return false;
        }
        Definition agreed = agreement.getRecordedDefinition();
        for (Definition next : control.getRoster().listDefinitions()) {
            if (!next.canRunUnder(agreed)
                    && agreed.listPartsMissingFrom(next).isEmpty()
                    && SemanticsCheck.findConflict(agreed, next) == null
                    && hasMajority(next, members)) {
                // A recorded window gets pinned, which requires all workers.
                Definition proposed = next.forLevel(control.getFeatureLevel())
                        .withWindows(store -> agreed.stores()
                                .getOrDefault(store.name(), store)
                                .windowSeconds());
                if (pollStore(agreed, proposed)) {
                    LOGGER.warn("Most workers have a new definition, which {}", proposed.describeChange(agreed));
                    reconciler.append(new ControlRecord.Proposal(agreement.getEpoch() + 1, nonces.get(), proposed));
                }
                return true;
            }
        }
        return false;
    }

    private boolean hasMajority(Definition definition, List<Member> members) {
        long supporterCount = members.stream()
                .filter(member -> definition.matches(member.definition()) && !isAbsentFor(member, 0))
                .count();
        long replacedCount = members.stream()
                .filter(member -> isAbsentFor(member, REPLACEMENT_TIMEOUT_MS))
                .count();
        return supporterCount > 1 && 2 * supporterCount > members.size() - Math.min(supporterCount, replacedCount);
    }

    private void changeDefinition(List<Member> members) {
        Agreement agreement = control.getAgreement();
        Definition recordable = own.forLevel(control.getFeatureLevel());
        boolean isAgreed =
                agreement != null && agreement.getRecordedDefinition().equals(recordable);
        members.stream()
                .filter(member -> isAbsentFor(member, MEMBER_RETENTION_MS)
                        && !keepsRollback(member)
                        && (isAgreed ? !hasLongerWindow(member) : own.matches(member.definition())))
                .forEach(reconciler::appendTombstone);
        if (isAgreed) {
            return;
        }
        List<Member> differing = members.stream()
                .filter(member -> !own.matches(member.definition()))
                .toList();
        if (!areReplaced(differing, members.size() - absentSinceMs.size(), agreement)) {
            return;
        }
        if (agreement == null) {
            reconciler.append(new ControlRecord.Proposal(1, nonces.get(), recordable));
            return;
        }
        Definition agreed = agreement.getRecordedDefinition();
        Definition next = recordable.withWindows(store -> hasOtherWindow(differing, store)
                ? agreed.stores().getOrDefault(store.name(), store).windowSeconds()
                : store.windowSeconds());
        if (!next.equals(agreed)
                && agreement.findConflict(own) == null
                && permitsStoreRemoval(agreed, differing)
                && pollStore(agreed, next)
                && stages.permitsChange(agreed, next)) {
            LOGGER.warn("All workers have a new definition, which {}", next.describeChange(agreed));
            reconciler.append(new ControlRecord.Proposal(agreement.getEpoch() + 1, nonces.get(), next));
        }
    }

    /** Returns true unless a restore must know of the change to {@code next}, and the snapshot store lacks its intent. */
    private boolean pollStore(Definition agreed, Definition next) {
        return (!removesStoreOrInput(agreed, next)
                        && control.getInputStarts()
                                .listProposedStarts(agreed, next)
                                .isEmpty())
                || pollIntent.test(next);
    }

    private static boolean removesStoreOrInput(Definition agreed, Definition next) {
        return !agreed.stores().values().stream().allMatch(next::hasStore)
                || agreed.topics().keySet().stream().anyMatch(topic -> agreed.isInput(topic) && !next.isInput(topic));
    }

    /** Each former state directory has a member record, so {@code differing} can exceed {@code presentCount} without a fault. */
    private boolean areReplaced(List<Member> differing, int presentCount, @Nullable Agreement agreement) {
        if (!differing.stream().allMatch(member -> isAbsentFor(member, REPLACEMENT_TIMEOUT_MS))) {
            return false;
        }
        if (differing.size() <= presentCount) {
            return true;
        }
        if (agreement == null || own.canRunUnder(agreement.getDefinition())) {
            return false;
        }
        // A single worker can be a canary.
        long timeoutMs = presentCount > 1 ? MAJORITY_REPLACEMENT_TIMEOUT_MS : MEMBER_RETENTION_MS;
        boolean canTimeOut = !namesUnprovenHash(agreement);
        boolean hasTimedOut = canTimeOut && differing.stream().allMatch(member -> isAbsentFor(member, timeoutMs));
        if (!hasTimedOut && scheduling.getNowMs() >= nextErrorLogMs) {
            nextErrorLogMs = scheduling.getNowMs() + REPLACEMENT_TIMEOUT_MS;
            LOGGER.error(
                    "No task runs: the definition of the running workers {}, and waits for {} absent workers{}."
                            + " If they will not return, run 'attest upgrade remove --absent'",
                    own.describeChange(agreement.getDefinition()),
                    differing.size(),
                    canTimeOut ? " until they have been absent for " + timeoutMs / 1000 + " s" : "");
        }
        return hasTimedOut;
    }

    private boolean permitsStoreRemoval(Definition agreed, List<Member> absentMembers) {
        List<String> names = absentMembers.stream()
                .filter(member -> own.lacksCommonStore(agreed, member.definition()))
                .map(Member::getDisplayName)
                .toList();
        if (!names.isEmpty() && scheduling.getNowMs() >= nextErrorLogMs) {
            nextErrorLogMs = scheduling.getNowMs() + REPLACEMENT_TIMEOUT_MS;
            LOGGER.error(
                    "No task runs: only the absent workers {} have all stores. {}",
                    names,
                    UpgradeStatus.STORE_REMOVAL_ADVICE);
        }
        return names.isEmpty();
    }

    private static boolean hasOtherWindow(List<Member> members, StoreDefinition store) {
        return members.stream()
                .map(Member::definition)
                .anyMatch(definition ->
                        definition.hasStore(store) && definition.getWindowSeconds(store) != store.windowSeconds());
    }

    /** The expiry of such a member would let a canary raise the level. */
    private boolean keepsRollback(Member member) {
        return member.maxLevel()
                        >= Math.max(
                                FeatureLevel.MINIMUM.getNumber(),
                                control.getFeatureLevel().getNumber())
                && member.maxLevel() < FeatureLevel.LATEST.getNumber();
    }

    /** Returns whether this worker names a new hash that the state does not single out. A wrong one rejects valid records. */
    private boolean namesUnprovenHash(Agreement agreement) {
        return Partitioner.HASHES.contains(own.partitioner())
                && own.partitioner() != agreement.getDefinition().partitioner()
                && !control.getCandidateSet(agreement.getCandidateEpoch())
                        .getHashes()
                        .equals(List.of(own.partitioner()));
    }

    private boolean hasLongerWindow(Member member) {
        Definition definition = member.definition();
        return own.stores().values().stream()
                .anyMatch(store -> definition.getWindowSeconds(store) > store.windowSeconds());
    }

    private boolean isAbsentFor(Member member, long durationMs) {
        Long sinceMs = absentSinceMs.get(member.worker());
        return sinceMs != null && scheduling.getNowMs() - sinceMs >= durationMs;
    }
}
