package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.CommittedState;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.StartPosition;
import dev.attest.log.InputNames;
import dev.attest.log.Topics;
import dev.attest.program.AppliedSettings;
import dev.attest.program.EventTimeState;
import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.program.Program;
import dev.attest.program.Retirements;
import dev.attest.program.Semantics;
import dev.attest.program.StageOffsets;
import dev.attest.program.StagedStore;
import dev.attest.program.TaskAnswer;
import dev.attest.store.CommitPoint;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An {@link Application} under one application ID, as the runtime sees it. */
public final class ApplicationProgram implements Program {
    private final Application application;
    private final Topics topics;
    private final List<StoreDefinition> stores;

    public ApplicationProgram(Application application, String applicationId) {
        this.application = application;
        List<String> inputs = new ArrayList<>();
        List<String> managed = new ArrayList<>();
        List<String> uncompacted = new ArrayList<>();
        for (Application.InputBinding<?, ?> input : application.inputs()) {
            String name = input.topic().resolveName(applicationId);
            inputs.add(name);
            if (input.topic().isManaged()) {
                managed.add(name);
            }
            if (!input.isTable()) {
                uncompacted.add(name);
            }
        }
        application.outputs().stream()
                .filter(output -> !output.mayBeCompacted())
                .forEach(output -> uncompacted.add(output.topic().resolveName(applicationId)));
        List<String> outputs = Stream.concat(
                        application.outputs().stream()
                                .map(output -> output.topic().resolveName(applicationId)),
                        Stream.ofNullable(application.deadLetterTopic()))
                .distinct()
                .toList();
        topics = new Topics(
                applicationId,
                List.copyOf(inputs),
                outputs,
                List.copyOf(managed),
                List.copyOf(uncompacted),
                application.inputs().stream()
                        .filter(input -> input.topic().hasAnyPartitionCount())
                        .map(input -> input.topic().name())
                        .toList());
        checkTopicNames(topics);
        stores = StoreLayout.listDefinitions(application);
    }

    private ApplicationProgram(ApplicationProgram original, List<StoreDefinition> stores) {
        application = original.application;
        topics = original.topics;
        this.stores = stores;
    }

    @Override
    public Program withStores(List<StoreDefinition> agreedStores) {
        return new ApplicationProgram(this, agreedStores);
    }

    @Override
    public Program retainDeadLetterTopic(Set<String> names) {
        if (application.deadLetterTopic() == null || names.contains(application.deadLetterTopic())) {
            return this;
        }
        Application retained = new Application(
                application.inputs(),
                application.outputs(),
                application.stores(),
                application.timers(),
                application.windows(),
                null,
                application.allowsDryRuns(),
                application.partitionCheck(),
                application.queries(),
                application.maxIdleDelay(),
                application.eventTime(),
                application.settings(),
                application.lifecycle());
        return new ApplicationProgram(retained, topics.applicationId()).withStores(stores);
    }

    @Override
    public Partitioner getPartitioner() {
        return application.partitionCheck() == null
                ? Partitioner.ANY
                : application.partitionCheck().partitioner();
    }

    @Override
    public List<String> listInputsWithOtherHash(InputProgress progress) {
        return topics.inputs().stream()
                .filter(topic -> progress.attributes().containsKey(OtherHashEvidence.ATTRIBUTE_PREFIX + topic)
                        || Stream.of(ResizeGate.ATTRIBUTE_PREFIX + topic, StatePartitionCheck.ATTRIBUTE_NAME)
                                .flatMap(name ->
                                        Stream.ofNullable(progress.attributes().get(name)))
                                .anyMatch(evidence -> !PartitionerEvidence.parseCandidateNames(evidence)
                                        .contains(Partitioner.MURMUR2.name())))
                .toList();
    }

    @Override
    public boolean hasUndeclaredUses() {
        return application.inputs().stream()
                .anyMatch(input -> input.findMaterializedStore() == null
                        && !input.isForwardedTable()
                        && !application.eventTime().inputUses().containsKey(input.topic()));
    }

    @Override
    public List<StagedStore> listStagedStores() {
        return new SemanticsBuilder(application, topics.applicationId()).listStagedStores();
    }

    @Override
    public AppliedSettings getSettings() {
        return new AppliedSettings(application.settings());
    }

    @Override
    public FeatureLevel getMinFeatureLevel() {
        boolean hasStart =
                application.inputs().stream().anyMatch(input -> input.start().kind() != StartPosition.Kind.OLDEST);
        return application.hasOrderedStages()
                        || !topics.unkeyed().isEmpty()
                        || !application.settings().isEmpty()
                        || hasStart
                        || !getRetirements().equals(Retirements.NONE)
                ? FeatureLevel.LEVEL_4
                : FeatureLevel.MINIMUM;
    }

    @Override
    public StartPosition getStartPosition(String topic) {
        return application.inputs().get(topics.inputs().indexOf(topic)).start();
    }

    @Override
    public boolean supportsErasure() {
        return !application.lifecycle().erasures().isEmpty();
    }

    @Override
    public Retirements getRetirements() {
        return StoreLayout.listRetirements(application, topics.applicationId());
    }

    @Override
    public Semantics getSemantics() {
        return new SemanticsBuilder(application, topics.applicationId()).build();
    }

    @Override
    public boolean hasHeldInput() {
        return application.inputs().stream().anyMatch(input -> input.mode() == InputMode.HELD);
    }

    @Override
    public boolean hasOrderedStages() {
        return application.hasOrderedStages();
    }

    @Override
    public long getMaxDelayMs() {
        return application.hasOrderedStages()
                ? application.eventTime().getEffectiveMaxDelay().toMillis()
                : 0;
    }

    @Override
    public boolean requiresDeterminism() {
        return application.eventTime().requiresDeterminism();
    }

    @Override
    public Topics getTopics() {
        return topics;
    }

    @Override
    public List<String> listPartitionPreservingOutputs() {
        return application.outputs().stream()
                .filter(output -> output.partitioning() == Partitioning.SAME_AS_INPUT)
                .map(output -> output.topic().resolveName(topics.applicationId()))
                .toList();
    }

    @Override
    public List<StoreDefinition> getStores() {
        return stores;
    }

    @Override
    public List<StoreDefinition> listInternalStores(FeatureLevel level, InputProgress progress) {
        List<StoreDefinition> internal = new ArrayList<>();
        if (application.hasOrderedStages()
                || progress.attributes().containsKey(EventTimeState.ATTRIBUTE_NAME)
                || topics.inputs().stream().anyMatch(topic -> StageOffsets.hasUnprocessedRecords(progress, topic))) {
            internal.add(BufferKeys.STORE);
        }
        if (progress.attributes().containsKey(RowHistory.ATTRIBUTE_NAME)
                || (level.isAtLeast(FeatureLevel.LEVEL_5)
                        && !RowHistory.listStores(application).isEmpty())) {
            internal.add(RowHistory.STORE);
        }
        return internal;
    }

    @Override
    public List<String> listTableStores(String topic) {
        if (!topics.isTable(topic)) {
            return List.of();
        }
        KeyValueSpec<?, ?> table =
                application.inputs().get(topics.inputs().indexOf(topic)).findMaterializedStore();
        return table == null
                ? stores.stream().map(StoreDefinition::name).toList()
                : List.of(StoreLayout.getName(table));
    }

    @Override
    public Execution startExecution(ExecutionContext context) {
        return new TaskExecution(application, topics, stores, context);
    }

    @Override
    public TaskAnswer answerQuery(
            String name, byte[] key, int partition, int taskCount, StateReader state, @Nullable CommitPoint commit) {
        return readCommittedState(
                state,
                commit,
                view -> new QueryEvaluator(application, partition, taskCount).answerQuery(name, key, view, commit));
    }

    @Override
    public boolean allowsDryRuns() {
        return application.allowsDryRuns();
    }

    @Override
    public Function<ExecutionContext, Execution> createWarmUp() {
        return allowsDryRuns() ? this::startExecution : new WarmUpProgram(application, topics, stores);
    }

    /** Calls {@code function} with the typed view of {@code reader}, which holds the state at {@code commit}, or is empty if that is null. The view is invalid afterwards. */
    public <T> T readCommittedState(
            StateReader reader, @Nullable CommitPoint commit, Function<CommittedState, T> function) {
        if (commit != null && FirstLoadRestart.isClearing(commit.header().progress())) {
            throw new IllegalStateException("the tables are being loaded again");
        }
        for (Application.InputBinding<?, ?> input : application.inputs()) {
            String topic = input.topic().resolveName(topics.applicationId());
            if (commit != null
                    && input.findMaterializedStore() != null
                    && commit.header().progress().positions().keySet().stream()
                            .filter(name -> InputNames.getTopic(name).equals(topic))
                            .anyMatch(name ->
                                    TableLoad.isIncomplete(commit.header().progress(), name))) {
                throw new IllegalStateException("the table of topic " + topic + " is being loaded again");
            }
        }
        AccessScope access = new AccessScope();
        try {
            return function.apply(openView(reader, commit, access));
        } finally {
            access.exit();
        }
    }

    /** Returns that view for the calling thread, which must be the only user of {@code reader}. */
    public CommittedState openCommittedState(StateReader reader, @Nullable CommitPoint commit) {
        return openView(reader, commit, new AccessScope());
    }

    private CommittedState openView(StateReader reader, @Nullable CommitPoint commit, AccessScope access) {
        access.enter();
        return new CommittedView(
                topics.applicationId(), application.lifecycle().migrations(), stores, reader, commit, access);
    }

    private static void checkTopicNames(Topics topics) {
        for (String reserved : List.of(
                topics.getChangelog(),
                topics.getControl().topic(),
                topics.getHeartbeat().topic())) {
            if (topics.inputs().contains(reserved) || topics.outputs().contains(reserved)) {
                throw new IllegalArgumentException("topic " + reserved + " is reserved for the runtime");
            }
        }
        if (new HashSet<>(topics.inputs()).size() < topics.inputs().size()) {
            throw new IllegalArgumentException("two inputs have the same topic name: " + topics.inputs());
        }
    }
}
