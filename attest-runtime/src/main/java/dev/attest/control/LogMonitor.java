package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.Topics;
import dev.attest.program.Program;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that the log is still the one that the identity records pin, with safe settings: at start, periodically, and
 * when a task asks. While a check fails, no task runs. One thread calls {@link #poll}; the rest is thread-safe.
 */
public final class LogMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogMonitor.class);
    private static final long RECHECK_INTERVAL_MS = 1_000;

    private final Log log;
    private final Program program;
    private final ControlReader control;
    private final Scheduling scheduling;
    private final long intervalMs;
    private final FeatureLevel minLevel;
    private final IdentityRegistration registration;
    private final StateFlagWriter stateFlagWriter;
    private final InputCountWatch inputCounts;
    private final AtomicLong requestedTicket = new AtomicLong(1);
    private volatile long checkedTicket;
    private volatile @Nullable LogDescription description;
    private volatile @Nullable String fault;
    private @Nullable String growthFault;
    private volatile long faultSinceMs = Long.MAX_VALUE;
    private volatile boolean isStarted;
    private volatile boolean isAwaitingAgreement;
    private @Nullable Request<LogDescription> topicsRequest;
    private @Nullable Request<List<String>> settingsRequest;
    private @Nullable Identity actual;
    private @Nullable String settingsFault;
    private @Nullable String topicsFault;

    private boolean isGrowthJudged;
    private boolean hasReadControl;
    private List<Identity> comparedIdentities = List.of();
    private CompletableFuture<?> heartbeatTopicCreation = CompletableFuture.completedFuture(null);
    private long startedTicket;
    private long lastCheckMs;
    private boolean areLeadersDue;

    public LogMonitor(
            Log log,
            Program program,
            ControlReader control,
            Scheduling scheduling,
            long intervalMs,
            RegistrationContext context) {
        this.log = log;
        this.program = program;
        this.control = control;
        this.scheduling = scheduling;
        this.intervalMs = intervalMs;
        minLevel = context.minLevel();
        registration = new IdentityRegistration(log, program, control, scheduling, context);
        stateFlagWriter = new StateFlagWriter(log, scheduling);
        inputCounts = new InputCountWatch(log, scheduling, this::requestCheck);
        lastCheckMs = scheduling.getNowMs();
    }

    /** Returns whether the first check has ended, with or without a fault, and the changelog is described. */
    public boolean isStarted() {
        return isStarted;
    }

    /** Returns why no task may run, or null. */
    public @Nullable String getFault() {
        String controlFault = control.getFault();
        return controlFault != null ? controlFault : fault;
    }

    /** Returns whether the view of the control topic can lack placements and claims because reading has failed. */
    public boolean hasControlFault() {
        return control.getFault() != null;
    }

    /** Returns since when {@link #getFault} has not been null, or {@link Long#MAX_VALUE}. */
    public long getFaultSinceMs() {
        return faultSinceMs;
    }

    /** Returns the latest description that includes the changelog. Requires {@link #isStarted}. */
    public LogDescription getDescription() {
        return Objects.requireNonNull(description);
    }

    public FeatureLevel getFeatureLevel() {
        return control.getFeatureLevel();
    }

    public ControlView getControl() {
        return control;
    }

    /** Returns whether this worker has yet to set the {@linkplain Log#fetchStateFlag state flag}. */
    public boolean isStateFlagPending() {
        return stateFlagWriter.isPending();
    }

    public LogDescription.Topic getChangelog() {
        return Objects.requireNonNull(
                getDescription().topics().get(program.getTopics().getChangelog()));
    }

    public LogDescription.Topic getControlTopic() {
        return Objects.requireNonNull(
                getDescription().topics().get(program.getTopics().getControl().topic()));
    }

    /**
     * Returns the partition count that an output had when the application first used it, or up to which an input needs no
     * {@link InputGrowth} check. Requires {@link #isStarted}.
     */
    public int getPinnedPartitionCount(String topic) {
        Identity described = Identities.createIdentity(program.getTopics(), getDescription(), List.of());
        return Objects.requireNonNull(ignoreGrowth(described).topics().get(topic))
                .partitionCount();
    }

    /** Returns whether the control topic already has a revocation of each partitioner for {@code task}. */
    public boolean hasRevokedAllPartitioners(int task) {
        return Partitioner.HASHES.stream().allMatch(hash -> control.isPartitionerRevoked(task, hash));
    }

    public InputCountWatch getInputCounts() {
        return inputCounts;
    }

    /** Returns whether this worker must get no task, because it cannot run under the agreed definition. */
    public boolean isAwaitingAgreement() {
        return isAwaitingAgreement;
    }

    /** Returns the control view's agreement if this worker may run tasks under it, and else null. */
    @SuppressWarnings("ReferenceEquality") // The view returns the same instance until the agreement changes.
    public @Nullable Agreement getRunnableAgreement() {
        Agreement agreement = registration.getRunnableAgreement();
        return agreement == control.getAgreement() ? agreement : null;
    }

    /** Asks for a new comparison of the topics, and returns a ticket for {@link #hasPassed}. */
    public long requestCheck() {
        long ticket = requestedTicket.incrementAndGet();
        scheduling.wake();
        return ticket;
    }

    /** Returns whether a comparison that began after {@code ticket} was issued has ended, and there is no fault. */
    public boolean hasPassed(long ticket) {
        return checkedTicket >= ticket && getFault() == null;
    }

    /**
     * Advances the checks and returns whether a result changed.
     *
     * @throws ConfigurationException if the application has dropped a topic or a store
     */
    public boolean poll() {
        Agreement previousAgreement = registration.getRunnableAgreement();
        startDueChecks();
        if (fault == null) {
            inputCounts.poll();
        }
        if (settingsRequest != null && settingsRequest.poll()) {
            List<String> findings = settingsRequest.getResult();
            settingsFault = findings.isEmpty() ? null : String.join("; ", findings);
            settingsRequest = null;
        }
        boolean isDescribed = topicsRequest != null && topicsRequest.poll();
        if (topicsRequest != null && isDescribed) {
            acceptDescription(topicsRequest.getResult());
            topicsRequest = null;
        }
        // A starting worker reads a replaced identity before its tombstone.
        hasReadControl |= control.isCaughtUp();
        if (hasReadControl && (isDescribed || !comparedIdentities.equals(control.getIdentities()))) {
            compareIdentities();
        }
        String newFault = topicsFault != null ? topicsFault : settingsFault;
        boolean isRegistered = false;
        boolean hasSetStateFlag = false;
        if (newFault == null && actual != null && control.getFault() == null) {
            registration.poll(actual);
            isRegistered = registration.isAdmitted();
            newFault = registration.getFault();
            if (registration.getRegistered() != null && newFault == null) {
                hasSetStateFlag = stateFlagWriter.poll();
            }
        }
        if (newFault == null && isStarted && !registration.isAdmitted()) {
            // A barrier that preceded the first identity record would look like a lost control topic.
            newFault = Objects.requireNonNullElse(fault, "this worker's identity is not registered yet");
        }
        boolean hasGrown = false;
        if (newFault == null && isRegistered) {

            if (!isGrowthJudged) {
                isGrowthJudged = true;
                growthFault = findGrowthFault();
                hasGrown = growthFault == null
                        && inputCounts.admitCounts(program.getTopics(), getDescription(), getFeatureLevel());
            }
            newFault = growthFault;
        }
        boolean hasChanged = publishFault(newFault)
                || hasGrown
                || !Objects.equals(previousAgreement, registration.getRunnableAgreement());
        isAwaitingAgreement = registration.isAdmitted() && registration.getRunnableAgreement() == null;
        faultSinceMs = getFault() == null ? Long.MAX_VALUE : Math.min(faultSinceMs, scheduling.getNowMs());
        if (isRegistered && topicsRequest == null && checkedTicket < startedTicket) {
            checkedTicket = startedTicket;
            hasChanged = true;
        }
        isStarted |= description != null && (isRegistered || (getFault() != null && !mayHaveOlderWorkers()));
        startRequestedCheck();
        return hasChanged || hasSetStateFlag;
    }

    /**
     * Instead of {@link #poll}, checks {@code latest} against an application that has identity records, and writes nothing. Returns
     * true once {@link #getFault} has the verdict, and throws as {@link #poll}.
     */
    boolean pollChecks(LogDescription latest) {
        acceptDescription(latest);
        compareIdentities();
        if (topicsFault == null && !registration.pollChecks(Objects.requireNonNull(actual))) {
            return false;
        }
        fault = topicsFault != null ? topicsFault : findGrowthFault();
        return true;
    }

    /** A worker joins despite a fault, in order to report it, unless its records could disturb workers of an older release. */
    private boolean mayHaveOlderWorkers() {
        return !getFeatureLevel().isAtLeast(minLevel)
                && (!control.getIdentities().isEmpty() || (!control.isCaughtUp() && !hasControlFault()));
    }

    private void startDueChecks() {
        if (scheduling.hasReached(lastCheckMs + (fault == null ? intervalMs : RECHECK_INTERVAL_MS))) {
            lastCheckMs = scheduling.getNowMs();
            requestedTicket.incrementAndGet();
            areLeadersDue = true;
            if (settingsRequest == null) {
                settingsRequest = new Request<>("check the Kafka settings", scheduling, log::findUnsafeSettings);
            }
        }
    }

    private void startRequestedCheck() {
        if (topicsRequest == null && startedTicket < requestedTicket.get()) {
            startedTicket = requestedTicket.get();
            LogDescription previous = areLeadersDue ? null : description;
            areLeadersDue = false;
            topicsRequest = new Request<>(
                    "describe the topics",
                    scheduling,
                    () -> previous == null
                            ? log.describeTopics(program.getTopics().listAll())
                            : log.refreshDescription(previous));
        }
    }

    private void acceptDescription(LogDescription latest) {
        List<String> missing = program.getTopics().listAll().stream()
                .filter(topic -> !latest.topics().containsKey(topic))
                .toList();
        if (missing.equals(List.of(program.getTopics().getHeartbeat().topic()))) {
            recreateHeartbeatTopic();
        }
        topicsFault =
                missing.isEmpty() ? findUnevenInput(latest) : "topic " + String.join(", ", missing) + " does not exist";
        description = missing.isEmpty() ? latest : description;
        isGrowthJudged = false;
        if (topicsFault == null) {
            actual = Identities.createIdentity(program.getTopics(), latest, program.getStores());
        } else {
            actual = null;
        }
    }

    /** The topic holds no durable state, and no identity record pins it. The next check repeats a failed attempt. */
    private void recreateHeartbeatTopic() {
        if (heartbeatTopicCreation.isDone()) {
            heartbeatTopicCreation = log.createHeartbeatTopic().whenComplete((result, failure) -> {
                if (failure != null) {
                    LOGGER.warn("This worker did not recreate the heartbeat topic: {}", failure.getMessage());
                }
            });
        }
    }

    private @Nullable String findUnevenInput(LogDescription latest) {
        Function<String, Integer> countPartitions =
                topic -> Objects.requireNonNull(latest.topics().get(topic)).getPartitionCount();
        int taskCount = countPartitions.apply(program.getTopics().getChangelog());
        List<String> sourceInputs = program.getTopics().listSourceInputs();
        for (String input : program.getTopics().inputs()) {
            int count = countPartitions.apply(input);
            if (program.getTopics().unkeyed().contains(input)) {
                continue;
            }
            if (count % taskCount != 0 && sourceInputs.contains(input)) {
                return InputGrowth.findUnevenCount(input, count, taskCount);
            }
            if (count != taskCount && !sourceInputs.contains(input)) {
                return InputGrowth.describeManagedCount(input, count, taskCount);
            }
        }
        return null;
    }

    /** Returns why the tasks may not read the added partitions of an input, or null. */
    private @Nullable String findGrowthFault() {
        int taskCount = getChangelog().getPartitionCount();
        for (String input : program.getTopics().listSourceInputs()) {
            LogDescription.Topic topic =
                    Objects.requireNonNull(getDescription().topics().get(input));
            if (topic.getPartitionCount() <= taskCount
                    || (program.getTopics().unkeyed().contains(input) && !program.requiresDeterminism())) {
                continue;
            }
            String prefix = InputGrowth.describeGrowth(input, topic.getPartitionCount(), taskCount);
            String objection = program.requiresDeterminism()
                    ? prefix
                            + "the application requires determinism, and the order in which a task merges its partitions"
                            + " depends on when their records arrive"
                    : InputGrowth.findObjection(input, topic, taskCount, control);
            if (objection != null && topic.getPartitionCount() > getPinnedPartitionCount(input)) {
                return objection + ". " + InputGrowth.ACCEPTANCE_ADVICE;
            }
        }
        return null;
    }

    private void compareIdentities() {
        comparedIdentities = control.getIdentities();
        if (actual != null) {
            Identity current = ignoreGrowth(actual);
            actual = current;
            topicsFault = Stream.concat(comparedIdentities.stream(), Stream.ofNullable(registration.getRegistered()))
                    .map(pinned -> Identities.findLogChange(pinned, current))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .map(change -> change + ". Run 'attest recover' for the options")
                    .orElse(null);
        }
    }

    private Identity ignoreGrowth(Identity described) {
        Topics topics = program.getTopics();
        List<Identity> identities = control.getIdentities();
        return Identities.ignoreInputGrowth(
                Identities.ignoreOutputGrowth(
                        described,
                        identities,
                        topic -> topics.outputs().contains(topic)
                                && !topics.inputs().contains(topic)),
                identities,
                topics.getChangelog(),
                topics.listSourceInputs()::contains);
    }

    @Override
    public void close() {
        registration.close();
    }

    private boolean publishFault(@Nullable String newFault) {
        if (Objects.equals(newFault, fault)) {
            return false;
        }
        if (newFault == null) {
            LOGGER.info("The checks on Kafka pass again");
        } else {
            LOGGER.error("Processing stops until this is repaired: {}", newFault);
        }
        fault = newFault;
        return true;
    }
}
