package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlRecord.Member;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.program.AppliedSettings;
import dev.attest.program.Program;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits a starting worker, or refuses it and leaves no record. A worker pins its topics only once its
 * definition is the agreed one, so one that differs cannot affect the others.
 */
final class IdentityRegistration implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(IdentityRegistration.class);

    private final Log log;
    private final Program program;
    private final Topics topics;
    private final Member member;
    private final Definition own;
    private final ControlReader control;
    private final Scheduling scheduling;
    private final RegistrationContext context;
    private final Reconciler reconciler;
    private final MemberRegistration membership;
    private final OlderSessionFence olderSessions;
    private final StartProposal starts;
    private @Nullable FirstStartDelay firstStartDelay;
    private @Nullable FirstStartCheck firstStartCheck;
    private @Nullable FirstStartAdmission admission;
    private @Nullable DefinitionMigration migration;
    private @Nullable Definition migratedDefinition;
    private @Nullable Identity registered;
    private @Nullable String fault;
    private @Nullable Agreement handledAgreement;
    private volatile @Nullable Agreement runnableAgreement;
    private final Set<String> shortenedStores = new HashSet<>();
    private boolean hasPrecededAgreement;
    private @Nullable KeyMoveCheck keyMoveCheck;
    private boolean isAdmitted;

    IdentityRegistration(
            Log log, Program program, ControlReader control, Scheduling scheduling, RegistrationContext context) {
        this.log = log;
        this.program = program;
        topics = program.getTopics();
        member = context.member();
        this.control = control;
        this.scheduling = scheduling;
        this.context = context;
        own = member.definition();
        ControlWriter writer = new ControlWriter(log, topics.getControl());
        reconciler = new Reconciler(writer, control, scheduling);
        membership = new MemberRegistration(member, writer, control, scheduling);
        olderSessions = new OlderSessionFence(log, member.worker(), control, scheduling);
        starts = new StartProposal(log, program, control, scheduling, context.nonces());
    }

    static ConfigurationException createRefusal(Topics topics, String conflict) {
        return new ConfigurationException(
                "Cannot join application '" + topics.applicationId() + "': " + conflict
                        + ". To remove or change a topic or a store, declare that with dropTopic(), dropStore(), migrateStore() or migrateWindows(). Otherwise restore the definition, use another application ID, or run 'attest reset'");
    }

    @Nullable
    String getFault() {
        return fault;
    }

    /** Returns the identity that this process runs under. It outlives the record, so it also binds after a loss. */
    @Nullable
    Identity getRegistered() {
        return registered;
    }

    /** Returns whether the worker may join the others. */
    boolean isAdmitted() {
        return isAdmitted;
    }

    /** Returns the agreement, or null unless this worker can run tasks under it and has pinned it. Thread-safe. */
    @Nullable
    Agreement getRunnableAgreement() {
        return runnableAgreement;
    }

    /**
     * Advances the registration of {@code actual}, which matches the log of every live identity.
     *
     * @throws ConfigurationException if the worker's definition cannot follow the application's
     */
    @SuppressWarnings("ReferenceEquality") // The view returns the same instance until the agreement changes.
    void poll(Identity actual) {
        if (!control.isCaughtUp() || !checkControlTopic(actual)) {
            return;
        }
        Agreement agreement = control.getAgreement();
        if (agreement == null) {
            runnableAgreement = null;
            hasPrecededAgreement = true;
            proposeFirstDefinition(actual);
            isAdmitted |= migration != null
                    && migratedDefinition == null
                    && migration.isInconclusive()
                    && pollMinimumLevel(actual)
                    && membership.poll();
            return;
        }
        closeMigration();
        if (!pollDefinitionChecks(agreement, actual)) {
            return;
        }
        // The member record lets the coordinator add an input, so its start precedes that record.
        if (!(isAdmitted || starts.pollAppends()) || !pollMinimumLevel(actual)) {
            return;
        }
        if (agreement != handledAgreement && adoptAgreement(agreement, actual)) {
            handledAgreement = agreement;
            logDifference(agreement);
        }
        isAdmitted |= membership.poll() && agreement == handledAgreement;
    }

    /** Runs the checks of {@link #poll} for an application that has identity records, and writes nothing. Returns true once they pass. */
    boolean pollChecks(Identity actual) {
        if (!control.isCaughtUp()) {
            return false;
        }
        Agreement agreement = control.getAgreement();
        if (agreement == null) {
            var unused = pollMigration(control.getIdentities(), actual);
        } else if (!pollDefinitionChecks(agreement, actual) || !starts.pollOffsets()) {
            return false;
        }
        return control.getFeatureLevel().isAtLeast(context.minLevel())
                || context.olderWorkerCheck().getAsBoolean();
    }

    private boolean pollDefinitionChecks(Agreement agreement, Identity actual) {
        if (keyMoveCheck == null) {
            checkDefinition(agreement);
            checkSettings(agreement);
            keyMoveCheck = new KeyMoveCheck(program, agreement, own, getTaskCount(actual), context.hashSearches());
        }
        if (!keyMoveCheck.poll()) {
            return false;
        }
        if (registered == null) {
            PartitionerAdmission.checkNamedPartitioner(
                    own.partitioner(), agreement, control, getTaskCount(actual), topics);
        }
        return true;
    }

    static String describeLostControlTopic(Topics topics) {
        return topics.getChangelog() + " has records, but "
                + topics.getControl().topic()
                + " has no identity record: the control topic was recreated or emptied. Run 'attest recover' for the options";
    }

    /** Returns whether the control topic is known to hold every live claim. */
    private boolean checkControlTopic(Identity actual) {
        fault = null;
        if (!control.getIdentities().isEmpty()) {
            firstStartCheck = null;
            return true;
        }
        if (firstStartCheck == null) {
            if (!pollFirstStartDelay(actual)) {
                return false;
            }
            firstStartCheck = new FirstStartCheck(
                    log, program, actual, Set.of(), context, control, control::requestEnd, scheduling);
        }
        FirstStartCheck.Result result = firstStartCheck.poll();
        if (result == FirstStartCheck.Result.CONTROL_TOPIC_LOST) {
            fault = describeLostControlTopic(topics);
        }
        return result == FirstStartCheck.Result.FIRST_START
                && (firstStartCheck.hasFoundEarlierCommits() ? starts.pollAppendsAfterLoss() : pollAdmission(actual));
    }

    /** A worker that has run, or has copies, expects a loss, which it must report at once. */
    private boolean pollFirstStartDelay(Identity actual) {
        if (firstStartDelay == null
                && registered == null
                && getTaskCount(actual) >= FirstStartDelay.MIN_TASK_COUNT
                && context.localPartitions().get().isEmpty()) {
            firstStartDelay = new FirstStartDelay(log, topics.getHeartbeat(), scheduling);
        }
        return firstStartDelay == null || registered != null || firstStartDelay.poll();
    }

    /** Returns true once the new application is known to repeat no results. */
    private boolean pollAdmission(Identity actual) {
        if (!starts.pollOffsets()) {
            return false;
        }
        if (admission == null) {
            admission = new FirstStartAdmission(
                    log, program, actual, context.firstStart(), starts::getStartOffset, scheduling);
        }
        if (admission.getRefusal() == null && !(membership.poll() && admission.poll())) {
            return false;
        }
        String refusal = admission.getRefusal();
        // Results of another worker of this application follow its identity record, which the withdrawal's read-back
        // finds.
        if (refusal != null && membership.pollWithdrawal()) {
            throw new ConfigurationException("Cannot start application '" + topics.applicationId() + "': " + refusal);
        }
        return refusal == null && starts.pollAppends();
    }

    /**
     * Returns whether the feature level permits this worker to run tasks, and otherwise raises it. That ends the rollback
     * to an older release, so the checks of this worker's definition precede it.
     */
    private boolean pollMinimumLevel(Identity actual) {
        if (control.getFeatureLevel().isAtLeast(context.minLevel())) {
            return olderSessions.pollLateSessions(context.minLevel(), getTaskCount(actual));
        }
        if (context.olderWorkerCheck().getAsBoolean()
                && membership.poll()
                && olderSessions.pollAllSessions(context.localPartitions().get().isEmpty())
                && reconciler.pollReady()) {
            LOGGER.info(
                    "Raising the feature level to {}, because no worker of an older release runs",
                    context.minLevel().getNumber());
            reconciler.append(new ControlRecord.Level(context.minLevel()));
        }
        return false;
    }

    private void proposeFirstDefinition(Identity actual) {
        if (!reconciler.pollReady()) {
            return;
        }
        FeatureLevel level = control.getFeatureLevel();
        List<Identity> identities = control.getIdentities();
        // A hold can have been lost with the topics.
        FeatureLevel firstLevel =
                control.isLevelHeld() || (firstStartCheck != null && firstStartCheck.hasFoundEarlierCommits())
                        ? context.minLevel()
                        : FeatureLevel.fromNumber(member.maxLevel());
        if (identities.isEmpty() && !level.isAtLeast(firstLevel)) {
            reconciler.append(new ControlRecord.Level(firstLevel));
            return;
        }
        if (firstStartCheck != null
                && !firstStartCheck.hasFoundEarlierCommits()
                && own.partitioner() != Partitioner.ANY
                && !PartitionerAdmission.hasFirstSeed(control)) {
            reconciler.append(
                    PartitionerAdmission.createFirstSeed(context.nonces().get(), level));
            return;
        }
        if (!identities.isEmpty() && migratedDefinition == null) {
            migratedDefinition = pollMigration(identities, actual);
        }
        Definition first = identities.isEmpty() ? own : migratedDefinition;
        if (first != null && pollMinimumLevel(actual)) {
            reconciler.append(new ControlRecord.Proposal(1, context.nonces().get(), first.forLevel(level)));
        }
    }

    private @Nullable Definition pollMigration(List<Identity> identities, Identity actual) {
        if (migration == null) {
            for (Identity pinned : identities) {
                String change = Identities.findApplicationChange(pinned, actual);
                if (change != null) {
                    throw createRefusal(topics, change);
                }
            }
            own.stores().values().forEach(store -> checkWindow(store, store.name()));
            migration = new DefinitionMigration(
                    topics, own, () -> context.inputSearches().apply(getTaskCount(actual)), scheduling);
        }
        return migration.poll(identities);
    }

    private void checkDefinition(Agreement agreement) {
        String conflict = agreement.findConflict(own);
        if (conflict != null) {
            throw createRefusal(topics, conflict);
        }
        own.stores().values().stream()
                .filter(store -> agreement.getDefinition().stores().containsKey(store.name()))
                .forEach(store -> checkWindow(store, agreement.getStoredName(store.name())));
        own.stores().values().stream()
                .filter(store ->
                        store.windowSeconds() < agreement.getDefinition().getWindowSeconds(store))
                .forEach(store -> shortenedStores.add(store.name()));
    }

    /**
     * Spares the tasks a halt; they check their own stream times. The agreed settings can be the wrong ones, as after the
     * loss of the control topic, so they bind only until an operator has removed their workers.
     */
    private void checkSettings(Agreement agreement) {
        AppliedSettings agreed = agreement.getDefinition().settings();
        String conflict = own.settings().findConflict(agreed, context.clock().getEpochMs());
        if (conflict != null
                && control.getRoster().listDefinitions().stream()
                        .map(Definition::settings)
                        .anyMatch(agreed::equals)) {
            throw new ConfigurationException("Cannot join application '" + topics.applicationId() + "': this worker "
                    + conflict
                    + ", so a replay would give other results. A setting can change only before its start time. Restore it, give a new one a"
                    + " start time after the deployment, or run 'attest reset' to process all input again");
        }
    }

    private void checkWindow(StoreDefinition store, String storedName) {
        long pinnedSeconds = Identities.getPinnedWindowSeconds(control.getIdentities(), storedName);
        if (store.windowSeconds() < pinnedSeconds) {
            throw new ConfigurationException(
                    "Cannot join application '" + topics.applicationId() + "': store '"
                            + store.name() + "' has had a window of " + pinnedSeconds + " s, but this worker's is "
                            + store.windowSeconds()
                            + " s, which would expire entries for good. Restore the window, or run 'attest recover unpin-windows' to shorten it");
        }
    }

    /** Returns whether nothing remains to be written for {@code agreement}. */
    private boolean adoptAgreement(Agreement agreement, Identity actual) {
        Definition agreed = agreement.getDefinition();
        if (!own.canRunUnder(agreed)) {
            runnableAgreement = null;
            return true;
        }
        SortedMap<String, ControlRecord.PinnedTopic> pinnedTopics = new TreeMap<>(actual.topics());
        pinnedTopics
                .keySet()
                .removeIf(topic ->
                        own.topics().containsKey(topic) && !agreed.topics().containsKey(topic));
        Identity expected = new Identity(actual.clusterId(), pinnedTopics, listPinnedStores(agreement));
        if (!control.getIdentities().contains(expected)) {
            if (reconciler.pollReady()) {
                reconciler.append(expected);
            }
            return false;
        }
        // A topic that a rollback removed may be deleted or recreated.
        control.getIdentities().stream()
                .filter(identity -> identity.topics().keySet().stream().anyMatch(agreement::hasRemovedTopic))
                .forEach(reconciler::appendTombstone);
        registered = expected;
        runnableAgreement = agreement;
        return true;
    }

    /** A window is pinned once all workers have it, unless a deployment that shortens it has begun. */
    private SortedMap<String, StoreDefinition> listPinnedStores(Agreement agreement) {
        SortedMap<String, StoreDefinition> stores = new TreeMap<>();
        agreement.listStoredStores().forEach(store -> stores.put(store.name(), store));
        for (StoreDefinition store : own.stores().values()) {
            String name = agreement.getStoredName(store.name());
            long commonSeconds = control.getRoster().listDefinitions().stream()
                    .filter(definition -> definition.hasStore(store))
                    .mapToLong(definition -> definition.getWindowSeconds(store))
                    .reduce(agreement.getRecordedDefinition().getWindowSeconds(store), Math::min);
            boolean staysUnpinned =
                    isUnpinned(name) && !hasPrecededAgreement && !shortenedStores.contains(store.name());
            stores.put(
                    name,
                    new StoreDefinition(
                            name, store.kind(), staysUnpinned ? 0 : Math.min(store.windowSeconds(), commonSeconds)));
        }
        return stores;
    }

    private boolean isUnpinned(String storedName) {
        List<Identity> identities = control.getIdentities();
        return identities.stream().anyMatch(identity -> identity.stores().containsKey(storedName))
                && Identities.getPinnedWindowSeconds(identities, storedName) == 0;
    }

    private void logDifference(Agreement agreement) {
        if (!own.matches(agreement.getDefinition())) {
            LOGGER.warn(
                    "This worker's definition {}. Until that is agreed, this worker {}. See 'attest upgrade'",
                    own.describeChange(agreement.getDefinition()),
                    runnableAgreement == null ? "runs no task" : "uses the agreed dead-letter topic and windows");
        }
    }

    private int getTaskCount(Identity actual) {
        return Objects.requireNonNull(actual.topics().get(topics.getChangelog()))
                .partitionCount();
    }

    @Override
    public void close() {
        closeMigration();
        if (keyMoveCheck != null) {
            keyMoveCheck.close();
        }
    }

    private void closeMigration() {
        if (migration != null) {
            migration.close();
            migration = null;
        }
    }
}
