package dev.attest.api;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the parts of an {@link Application}. A factory is called whenever a task starts to run on a worker, and
 * again after its processor has thrown. It must not write to stores or outputs.
 */
public final class ApplicationBuilder {
    private final List<Application.InputBinding<?, ?>> inputs = new ArrayList<>();
    private final List<Application.OutputBinding> outputs = new ArrayList<>();
    private final List<StoreSpec> stores = new ArrayList<>();
    private final List<Application.TimerBinding<?>> timers = new ArrayList<>();
    private final List<Application.WindowBinding<?, ?>> windows = new ArrayList<>();
    private final List<QuerySpec<?, ?>> queries = new ArrayList<>();
    private final List<StateLifecycle.Erasure<?>> erasures = new ArrayList<>();
    private final List<String> droppedStores = new ArrayList<>();
    private final List<Topic<?, ?>> droppedTopics = new ArrayList<>();
    private final List<StateLifecycle.Migration> migrations = new ArrayList<>();
    private final List<StoreDescription> descriptions = new ArrayList<>();
    private final List<StateLifecycle.AcceptedFormat> acceptedFormats = new ArrayList<>();
    private final Set<String> declarations = new HashSet<>();
    private final Map<Topic<?, ?>, List<Resource>> inputUses = new HashMap<>();
    private final Map<String, List<Resource>> handlerUses = new HashMap<>();
    private final Map<Topic<?, ?>, Duration> feedbackDelays = new HashMap<>();
    private final Map<String, Duration> handlerDelays = new HashMap<>();
    private final Map<String, Duration> inputDelays = new HashMap<>();
    private final Map<String, Duration> rowRetentions = new HashMap<>();
    private final SortedMap<String, Setting> settings = new TreeMap<>();
    private @Nullable Supplier<List<Resource>> lastCallerUses;
    private @Nullable String deadLetterTopic;
    private Application.@Nullable PartitionCheckBinding<?> partitionCheck;
    private @Nullable Duration maxIdleDelay;
    private @Nullable Duration maxDelay;
    private boolean requiresDeterminism;
    private boolean allowsDryRuns;

    ApplicationBuilder() {}

    /** Adds a {@linkplain InputMode#MERGED merged} input. A new input is read from its oldest record, unless {@link #startAt} follows. */
    public <K, V> ApplicationBuilder addInput(Topic<K, V> topic, Function<TaskContext, Processor<K, V>> factory) {
        return addInput(topic, InputMode.MERGED, factory);
    }

    /** Adds an input whose timestamps are used as {@code mode} says. */
    public <K, V> ApplicationBuilder addInput(
            Topic<K, V> topic, InputMode mode, Function<TaskContext, Processor<K, V>> factory) {
        addDeclaration("input", topic);
        inputs.add(new Application.InputBinding<>(topic, mode, factory));
        lastCallerUses = () -> inputUses.computeIfAbsent(topic, absent -> new ArrayList<>());
        return this;
    }

    /**
     * Sets the start of the input that was added last. A table, a managed topic and a {@link InputMode#HELD} input have only {@link
     * StartPosition#OLDEST}. Any other position needs feature level 4.
     */
    public ApplicationBuilder startAt(StartPosition position) {
        if (inputs.isEmpty()) {
            throw new IllegalStateException("startAt() must follow the addition of an input");
        }
        Application.InputBinding<?, ?> input = inputs.get(inputs.size() - 1);
        if (position.kind() != StartPosition.Kind.OLDEST
                && (input.isTable() || input.topic().isManaged() || input.mode() == InputMode.HELD)) {
            throw new IllegalArgumentException("input " + input.topic().name()
                    + " is a table, managed or held, and so cannot start at position " + position.kind());
        }
        inputs.set(inputs.size() - 1, input.withStart(position));
        return this;
    }

    /** Adds an output that is partitioned by {@linkplain Partitioning#KEY_HASH key hash}. */
    public ApplicationBuilder addOutput(Topic<?, ?> topic) {
        return addOutput(topic, Partitioning.KEY_HASH);
    }

    /** Adds an output that is partitioned as {@code partitioning} says. */
    public ApplicationBuilder addOutput(Topic<?, ?> topic, Partitioning partitioning) {
        addDeclaration("output", topic);
        outputs.add(new Application.OutputBinding(topic, partitioning));
        return this;
    }

    /** Adds an output whose readers need every record. No task runs while its topic is compacted. */
    public ApplicationBuilder addUncompactedOutput(Topic<?, ?> topic, Partitioning partitioning) {
        addDeclaration("output", topic);
        outputs.add(new Application.OutputBinding(topic, partitioning, false));
        return this;
    }

    /**
     * Adds a repartition stage: {@code topic}, normally a {@linkplain Topic#managed managed} one, is both an output and
     * an input. A record that is emitted to it reaches, after its commit, the task that its key hashes to.
     */
    public <K, V> ApplicationBuilder addRepartition(Topic<K, V> topic, Function<TaskContext, Processor<K, V>> factory) {
        return addOutput(topic).addInput(topic, InputMode.MERGED, factory);
    }

    /**
     * Adds a repartition stage that may close a cycle: its processor can write to it, directly or through other stages, or
     * share a store with a caller that does. In an application with such a stage, every caller must {@linkplain #uses declare}
     * its stores and stages.
     *
     * @param delay the stream time from a call to the processing of the records that it emits to {@code topic}. With zero,
     *     they follow all other calls of that time, which takes several commit intervals for each distinct timestamp
     */
    public <K, V> ApplicationBuilder addFeedback(
            Topic<K, V> topic, Duration delay, Function<TaskContext, Processor<K, V>> factory) {
        Arguments.checkDuration("delay", delay, 0);
        feedbackDelays.put(topic, delay);
        return addRepartition(topic, factory);
    }

    /**
     * Declares the stores and stages that the input, stage, timers or windows added last use without looking them up in their
     * factory. With ordered stages, a call that uses any further one halts its task. Only a caller without this declaration may
     * also write to the stages after its own.
     */
    public ApplicationBuilder uses(Resource... resources) {
        if (lastCallerUses == null) {
            throw new IllegalStateException("uses() must follow the addition of an input, a stage, timers or windows");
        }
        lastCallerUses.get().addAll(List.of(resources));
        return this;
    }

    /**
     * Orders the repartition stages, and makes them wait for an idle partition until the brokers' clock is {@code maxDelay}
     * past a record's time. The default is 5 s. Results depend only on the input if no record arrives later than that.
     *
     * @param maxDelay the longest time from a record's timestamp to its arrival in an input
     */
    public ApplicationBuilder setMaxDelay(Duration maxDelay) {
        Arguments.checkDuration("maxDelay", maxDelay, requiresDeterminism ? 1 : 0);
        this.maxDelay = maxDelay;
        return this;
    }

    /**
     * Like {@link #setMaxDelay}, but a task halts at a record whose late arrival would change its order. {@code maxDelay} must
     * be positive, no input may be {@code PRIORITY} or {@code HELD}, and every caller must {@linkplain #uses declare} its
     * stores and stages.
     *
     * <p>It makes every result depend on the input alone. It is off by default, because no delay bounds every producer, and one
     * that exceeds it would stop a healthy job; such a record is otherwise processed once, in a later position, and counted. Turn
     * it on if a replay must reproduce the results, and a halt is better than a difference ({@code journal/logical-time.md}).
     */
    public ApplicationBuilder requireDeterminism(Duration maxDelay) {
        requiresDeterminism = true;
        return setMaxDelay(maxDelay);
    }

    /** Adds a key-value store. */
    public ApplicationBuilder addStore(KeyValueSpec<?, ?> spec) {
        addDeclaration(spec);
        stores.add(spec);
        return this;
    }

    /** Adds a windowed set. */
    public ApplicationBuilder addStore(WindowedSetSpec<?, ?> spec) {
        addDeclaration(spec);
        stores.add(spec);
        return this;
    }

    /** Adds timers, and the handler that they call. */
    public <K> ApplicationBuilder addTimers(TimerSpec<K> spec, Function<TaskContext, TimerHandler<K>> factory) {
        addHandlerDeclaration(spec);
        timers.add(new Application.TimerBinding<>(spec, factory));
        return this;
    }

    /** Adds windows, and the handler that receives each one when it closes. */
    public <K, V> ApplicationBuilder addWindows(
            WindowSpec<K, V> spec, Function<TaskContext, WindowHandler<K, V>> factory) {
        addHandlerDeclaration(spec);
        windows.add(new Application.WindowBinding<>(spec, factory, null));
        return this;
    }

    /** Adds windows, their handler, and the handler of the records that arrive after a window has closed. */
    public <K, V> ApplicationBuilder addWindows(
            WindowSpec<K, V> spec,
            Function<TaskContext, WindowHandler<K, V>> factory,
            Function<TaskContext, LateRecordHandler<K>> lateFactory) {
        addHandlerDeclaration(spec);
        windows.add(new Application.WindowBinding<>(spec, factory, lateFactory));
        return this;
    }

    /**
     * Makes the timers or windows {@code spec} due {@code delay} later in stream time, for a library such as the DSL whose earlier steps
     * deliver results that late. Their stored times and their outputs' timestamps stay the same. It applies from feature level 5 on.
     */
    public ApplicationBuilder delayHandler(StoreSpec spec, Duration delay) {
        if (!(spec instanceof TimerSpec || spec instanceof WindowSpec)
                || !declarations.contains("store " + spec.name())
                || delay.isNegative()) {
            throw new IllegalArgumentException("delayHandler() has store " + spec.name() + " and delay " + delay
                    + "; expected timers or windows that were added, and 0 or more");
        }
        handlerDelays.compute(spec.name(), (name, previous) -> delay.isZero() ? null : delay);
        return this;
    }

    /**
     * Like {@link #delayHandler(StoreSpec, Duration)}, for timers whose times already allow for results that are {@code inputDelay} late, as
     * a grace period does. A version that shortens the delays then keeps the timers behind the steps that feed them.
     */
    public ApplicationBuilder delayHandler(TimerSpec<?> spec, Duration delay, Duration inputDelay) {
        inputDelays.put(spec.name(), inputDelay);
        return delayHandler(spec, delay);
    }

    /**
     * Keeps the rows that the input of {@code table} replaces, so that {@link KeyValueStore#getAt} covers {@code delay} and the {@linkplain
     * #setMaxDelay maximum delay}, or at least 5 s, before stream time. The longest delay counts. It applies from feature level 5 on, and not with {@link #addErasure}.
     */
    public ApplicationBuilder retainRows(KeyValueSpec<?, ?> table, Duration delay) {
        if (!stores.contains(table) || delay.isNegative()) {
            throw new IllegalArgumentException("retainRows() has store " + table.name() + " and delay " + delay
                    + "; expected a store that was added, and 0 or more");
        }
        rowRetentions.merge(table.name(), delay, BinaryOperator.maxBy(Comparator.naturalOrder()));
        return this;
    }

    /**
     * Sends each bad record, one whose Serde or processor throws, to an existing topic instead of halting its task. The
     * copy commits in the same transaction as the input position. It has the original key, value, timestamp and headers,
     * and the headers {@code attest.error.topic}, {@code .partition}, {@code .offset} and {@code .cause}. A copy that
     * is too large for the topic has only those four headers and {@code attest.error.omitted}.
     *
     * <p>It keeps a task running past a bad record. It is off by default, because a bug in a processor then removes valid
     * records from the results. Turn it on if someone reads that topic, and a halt is worse ({@code journal/bad-records.md}).
     */
    public ApplicationBuilder setDeadLetterTopic(String topicName) {
        Arguments.checkName("topic", topicName);
        deadLetterTopic = topicName;
        return this;
    }

    /**
     * Lets a new worker run the processors, handlers and Serdes on current input for a few seconds, and discard their
     * writes and outputs. The JVM has then compiled them when the first task arrives, which shortens that task's stall.
     *
     * <p>It is off by default, because a dry run sees each record many times, while its owner processes it too, and reads state
     * that is not verified. Turn it on if that code has no other side effects ({@code journal/handover.md}).
     */
    public ApplicationBuilder allowDryRuns() {
        allowsDryRuns = true;
        return this;
    }

    /**
     * Lets timers fire and windows close on a partition without input. When the brokers' clock is {@code maxDelay} past the
     * first of them, and the task has processed all input that was written by then, its stream time advances to that clock
     * less {@code maxDelay}.
     *
     * <p>It is off by default, because results then depend on when records arrive: if a producer pauses and later sends old
     * timestamps, it finds their timers fired, their windows closed and older entries expired. Turn it on if a result is
     * needed on time from a partition that can go idle ({@code journal/idle-timers.md}).
     *
     * @param maxDelay the longest time from a record's timestamp to its arrival in an input
     */
    public ApplicationBuilder advanceTimeWhenIdle(Duration maxDelay) {
        Arguments.checkDuration("maxDelay", maxDelay, 0);
        maxIdleDelay = maxDelay;
        return this;
    }

    /**
     * Gives each task a {@link PartitionCheck}, which the processors must then call for every key that has no state.
     *
     * <p>It finds producers that disagree about a key's partition. It is off by default, because it needs those calls, and
     * knows only three hashes. Turn it on if a key must never have state in two tasks ({@code journal/partitioning.md}).
     *
     * @param store a store of this application with an entry for each key that has state. A task reads it once, when it
     *     first runs with the check
     * @param toInputKey gives the serialized input key that a key of {@code store} belongs to
     * @param sets windowed sets whose serialized keys are input keys, and can be missing from {@code store}
     */
    public <K> ApplicationBuilder checkPartitioning(
            Partitioner partitioner,
            KeyValueSpec<K, ?> store,
            Function<K, byte[]> toInputKey,
            WindowedSetSpec<?, ?>... sets) {
        addDeclaration("the partition check");
        partitionCheck = new Application.PartitionCheckBinding<>(partitioner, store, toInputKey, List.of(sets));
        return this;
    }

    /**
     * Declares a value on which the results depend, such as an option of a parser. The workers agree on it, and each commit records
     * it. A worker with another value is refused, so that a replay never applies one.
     */
    public ApplicationBuilder addSetting(String name, String value) {
        return addSetting(name, value, Instant.EPOCH);
    }

    /**
     * Like {@link #addSetting(String, String)}, for a value that the processors apply only once {@linkplain
     * TaskContext#getStreamTimeMs stream time} has reached {@code start}. Until then, a deployment may add, change or remove it.
     */
    public ApplicationBuilder addSetting(String name, String value, Instant start) {
        Arguments.checkName("setting", name);
        if (start.isBefore(Instant.EPOCH) || start.isAfter(Instant.ofEpochMilli(Long.MAX_VALUE))) {
            throw new IllegalArgumentException(
                    "setting " + name + " starts at " + start + "; expected a non-negative Kafka timestamp");
        }
        addDeclaration("setting " + name);
        settings.put(name, new Setting(value, start.toEpochMilli()));
        return this;
    }

    /**
     * Makes {@link dev.attest.RunningWorker#eraseSubject} delete entries of {@code store}. Each task then reads all keys of such stores, and
     * processes no record meanwhile. An application with a repartition stage is refused, because records in it would escape the erasure.
     *
     * @param toSubject gives the serialized ID of the person or account whose data an entry has, or null if it has none
     */
    public <K> ApplicationBuilder addErasure(KeyValueSpec<K, ?> store, Function<K, byte @Nullable []> toSubject) {
        return addErasure(new StateLifecycle.Erasure<>(store, store.keySerde(), toSubject));
    }

    /** Like {@link #addErasure(KeyValueSpec, Function)}. An erased timer does not fire. */
    public <K> ApplicationBuilder addErasure(TimerSpec<K> store, Function<K, byte @Nullable []> toSubject) {
        return addErasure(new StateLifecycle.Erasure<>(store, store.keySerde(), toSubject));
    }

    /** Like {@link #addErasure(KeyValueSpec, Function)}. An erased window does not reach its handler. */
    public <K> ApplicationBuilder addErasure(WindowSpec<K, ?> store, Function<K, byte @Nullable []> toSubject) {
        return addErasure(new StateLifecycle.Erasure<>(store, store.keySerde(), toSubject));
    }

    private ApplicationBuilder addErasure(StateLifecycle.Erasure<?> erasure) {
        erasures.add(erasure);
        return this;
    }

    /**
     * Deletes the store, timers or windows {@code name} of an earlier version, for good, once all workers have this declaration. Until then
     * this worker runs no task. Its timers and windows never reach their handlers.
     */
    public ApplicationBuilder dropStore(String name) {
        Arguments.checkName("store", name);
        droppedStores.add(name);
        return this;
    }

    /** Ends the use of an output, an input or a stage of an earlier version, once all workers have this declaration. The topic is not deleted. */
    public ApplicationBuilder dropTopic(Topic<?, ?> topic) {
        droppedTopics.add(topic);
        return this;
    }

    /**
     * Gives the entries that an earlier version has stored as {@code former} the time to live of {@code current}, once all workers have this
     * declaration. An added one counts from that moment, and a changed one from each entry's last write. No expired entry returns.
     */
    public <K, V> ApplicationBuilder migrateStore(KeyValueSpec<K, V> former, KeyValueSpec<K, V> current) {
        LifecycleChecks.checkMigration(former, current);
        return addMigration(new StateLifecycle.Migration(former, current, null));
    }

    /**
     * Like {@link #migrateStore(KeyValueSpec, KeyValueSpec)}, and converts each value. The task keeps processing, and sees only converted values.
     *
     * @param function can be called many times for an entry, and must depend on its arguments alone. A result of null deletes the entry. If it
     *     throws, the task halts and the entry is kept
     */
    public <K, U, V> ApplicationBuilder migrateStore(
            KeyValueSpec<K, U> former, KeyValueSpec<K, V> current, BiFunction<K, U, @Nullable V> function) {
        LifecycleChecks.checkMigration(former, current);
        return addMigration(new StateLifecycle.Migration(
                former,
                current,
                new StateLifecycle.Converter<>(
                        current.keySerde(), former.valueSerde(), current.valueSerde(), function)));
    }

    /** Gives the open windows of {@code former} the grace period of {@code current}, once all workers have this declaration. No closed window opens again. */
    public <K, V> ApplicationBuilder migrateWindows(WindowSpec<K, V> former, WindowSpec<K, V> current) {
        LifecycleChecks.checkMigration(former, current);
        return addMigration(new StateLifecycle.Migration(former, current, null));
    }

    /** Like {@link #migrateWindows(WindowSpec, WindowSpec)}, and converts each value as {@link #migrateStore(KeyValueSpec, KeyValueSpec, BiFunction)} does. */
    public <K, U, V> ApplicationBuilder migrateWindows(
            WindowSpec<K, U> former, WindowSpec<K, V> current, BiFunction<K, U, @Nullable V> function) {
        LifecycleChecks.checkMigration(former, current);
        return addMigration(new StateLifecycle.Migration(
                former,
                current,
                new StateLifecycle.Converter<>(
                        current.keySerde(), former.valueSerde(), current.valueSerde(), function)));
    }

    private ApplicationBuilder addMigration(StateLifecycle.Migration migration) {
        migrations.add(migration);
        return this;
    }

    /**
     * Declares that the store, timers or windows {@code name} write the same bytes, with the same meaning, as they did with {@code
     * formerFormat}. A version whose Serde has another class is refused without this, and the refusal quotes that format.
     */
    public ApplicationBuilder acceptStoreFormat(String name, String formerFormat) {
        acceptedFormats.add(new StateLifecycle.AcceptedFormat(name, formerFormat));
        return this;
    }

    /** Describes a store of this application, so that a version that gives its entries another meaning is refused. */
    public ApplicationBuilder describeStore(StoreDescription description) {
        addDeclaration("the description of store " + description.name());
        descriptions.add(description);
        return this;
    }

    /** Adds a query for {@link dev.attest.RunningWorker#runQuery}. */
    public ApplicationBuilder addQuery(QuerySpec<?, ?> spec) {
        addDeclaration("query " + spec.name());
        queries.add(spec);
        return this;
    }

    /**
     * Returns the application.
     *
     * @throws IllegalArgumentException if the topics do not fit together
     */
    public Application build() {
        if (inputs.stream().allMatch(input -> input.topic().isManaged())) {
            throw new IllegalArgumentException("an application needs at least one input that is not a managed topic");
        }
        for (Application.OutputBinding output : outputs) {
            if (output.topic().isManaged() && !declarations.contains(describe("input", output.topic()))) {
                throw new IllegalArgumentException(describe("output", output.topic()) + " must also be an input");
            }
        }
        if (declarations.contains("input " + deadLetterTopic)) {
            throw new IllegalArgumentException("dead-letter topic " + deadLetterTopic + " must not be an input");
        }
        Stream.concat(inputUses.values().stream(), handlerUses.values().stream())
                .flatMap(List::stream)
                .forEach(this::checkDeclared);
        if (maxIdleDelay != null && timers.isEmpty() && windows.isEmpty()) {
            throw new IllegalArgumentException("advanceTimeWhenIdle() needs an application with timers or windows");
        }
        if (partitionCheck != null && !stores.contains(partitionCheck.store())) {
            throw new IllegalArgumentException(
                    "store " + partitionCheck.store().name() + " of the partition check is not declared");
        }
        Application application = new Application(
                List.copyOf(inputs),
                List.copyOf(outputs),
                List.copyOf(stores),
                List.copyOf(timers),
                List.copyOf(windows),
                deadLetterTopic,
                allowsDryRuns,
                partitionCheck,
                List.copyOf(queries),
                maxIdleDelay,
                new EventTimeSpec(
                        copyUses(inputUses),
                        copyUses(handlerUses),
                        Map.copyOf(feedbackDelays),
                        Map.copyOf(handlerDelays),
                        Map.copyOf(inputDelays),
                        Map.copyOf(rowRetentions),
                        maxDelay,
                        requiresDeterminism),
                Collections.unmodifiableSortedMap(new TreeMap<>(settings)),
                new StateLifecycle(
                        List.copyOf(erasures),
                        List.copyOf(droppedStores),
                        List.copyOf(droppedTopics),
                        List.copyOf(migrations),
                        List.copyOf(descriptions),
                        List.copyOf(acceptedFormats)));
        checkOrder(application);
        inputs.forEach(input -> checkPartitionCount(input, application));
        LifecycleChecks.checkApplication(application);
        return application;
    }

    private void checkPartitionCount(Application.InputBinding<?, ?> input, Application application) {
        if (input.topic().hasAnyPartitionCount()
                && (application.isStage(input)
                        || input.findMaterializedStore() != null
                        || input.mode() == InputMode.PRIORITY
                        || input.mode() == InputMode.HELD
                        || partitionCheck != null)) {
            throw new IllegalArgumentException(
                    "input " + input.topic().name() + " has any partition count, so its keys can be in"
                            + " any task. It cannot be a stage, materialized, PRIORITY or HELD, or have checkPartitioning()");
        }
    }

    private void checkOrder(Application application) {
        for (Application.InputBinding<?, ?> input : inputs) {
            if (requiresDeterminism && (input.mode() == InputMode.PRIORITY || input.mode() == InputMode.HELD)) {
                throw new IllegalArgumentException(
                        "requireDeterminism() refuses input " + input.topic().name() + ", because the order of mode "
                                + input.mode() + " depends on when records arrive");
            }
        }
        if ((maxDelay != null || !feedbackDelays.isEmpty()) && !application.hasOrderedStages()) {
            throw new IllegalArgumentException(
                    "setMaxDelay(), requireDeterminism() and addFeedback() need an application with"
                            + " a source and a repartition stage, and without a PRIORITY or HELD stage");
        }
    }

    private void checkDeclared(Resource resource) {
        String declaration = resource instanceof StoreSpec store
                ? "store " + store.name()
                : describe("output", (Topic<?, ?>) resource);
        if (!declarations.contains(declaration)) {
            throw new IllegalArgumentException("uses() names " + declaration + ", which is not declared");
        }
    }

    private static <T> Map<T, List<Resource>> copyUses(Map<T, List<Resource>> uses) {
        return uses.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, entry -> List.copyOf(entry.getValue())));
    }

    private void addHandlerDeclaration(StoreSpec spec) {
        addDeclaration(spec);
        lastCallerUses = () -> handlerUses.computeIfAbsent(spec.name(), absent -> new ArrayList<>());
    }

    private void addDeclaration(String role, Topic<?, ?> topic) {
        addDeclaration(describe(role, topic));
    }

    private void addDeclaration(StoreSpec spec) {
        addDeclaration("store " + spec.name());
    }

    private void addDeclaration(String declaration) {
        if (!declarations.add(declaration)) {
            throw new IllegalArgumentException(declaration + " is declared twice");
        }
    }

    private static String describe(String role, Topic<?, ?> topic) {
        return (topic.isManaged() ? "managed " : "") + role + " " + topic.name();
    }
}
