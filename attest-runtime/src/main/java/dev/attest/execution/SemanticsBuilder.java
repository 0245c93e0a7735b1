package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.EventTimeSpec;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioning;
import dev.attest.api.Resource;
import dev.attest.api.StateLifecycle;
import dev.attest.api.StoreDescription;
import dev.attest.api.StoreSpec;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.program.Semantics;
import dev.attest.program.StagedStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;

/** Derives the {@link Semantics} of an application. Its texts are stored, so every release must derive the same. */
final class SemanticsBuilder {
    private static final String KAFKA_PREFIX = Serde.class.getPackageName() + ".";

    private final Application application;
    private final String applicationId;

    SemanticsBuilder(Application application, String applicationId) {
        this.application = application;
        this.applicationId = applicationId;
    }

    Semantics build() {
        SortedMap<String, Semantics.Store> stores = new TreeMap<>();
        List<Semantics.Table> tables = new ArrayList<>();
        for (StoreSpec spec : StoreLayout.listSpecs(application)) {
            StoreDescription description = describeStore(spec);
            stores.put(StoreLayout.getName(spec), createStore(description, description.valueSerde()));
            application.inputs().stream()
                    .filter(input -> fillsStore(input, description))
                    .flatMap(input -> streamTables(input, spec.name()))
                    .forEach(tables::add);
        }
        tables.sort(Comparator.comparing(Semantics.Table::topic).thenComparing(Semantics.Table::store));
        for (StateLifecycle.Migration migration : application.lifecycle().migrations()) {
            StoreDescription current = describeStore(migration.current());
            String formerName = StoreLayout.getName(migration.former());
            StateLifecycle.Converter<?, ?, ?> converter = migration.converter();
            stores.put(
                    formerName,
                    createStore(current, converter == null ? current.valueSerde() : converter.formerSerde()));
        }
        SortedMap<String, Long> delaysMs = new TreeMap<>();
        if (application.hasOrderedStages()) {
            application.eventTime().handlerDelays().forEach((name, delay) -> delaysMs.put(name, delay.toMillis()));
        }
        return new Semantics(
                application.hasOrderedStages(),
                delaysMs,
                stores,
                List.copyOf(tables),
                listOutputRoutes(),
                MigrationSwitch.selectDeferred(application.lifecycle().migrations()).stream()
                        .map(migration -> StoreLayout.getName(migration.former()))
                        .sorted()
                        .toList(),
                listStageFormats());
    }

    private SortedMap<String, String> listStageFormats() {
        SortedMap<String, String> formats = new TreeMap<>();
        application.inputs().stream()
                .filter(application::isStage)
                .map(Application.InputBinding::topic)
                .forEach(topic -> formats.put(
                        topic.resolveName(applicationId),
                        getSerdeName(topic.keySerde()) + ", " + getSerdeName(topic.valueSerde())));
        return formats;
    }

    private SortedMap<String, List<Semantics.Route>> listOutputRoutes() {
        SortedMap<String, List<Semantics.Route>> routes = new TreeMap<>();
        for (Application.OutputBinding output : application.outputs()) {
            List<Semantics.Route> own = listRoutes(application.inputs().stream()
                    .filter(input -> declaresWrite(input, output.topic()))
                    .toList());

            if (!own.isEmpty()
                    && application.inputs().stream().noneMatch(input -> isSameTopic(input.topic(), output.topic()))
                    && application.inputs().stream().anyMatch(application::isStage)) {
                routes.put(output.topic().resolveName(applicationId), own);
            }
        }
        return routes;
    }

    private List<Semantics.Route> listRoutes(List<Application.InputBinding<?, ?>> users) {
        return new Routes(application, applicationId, this::declaresWrite).listRoutes(users);
    }

    private boolean declaresWrite(Application.InputBinding<?, ?> input, Topic<?, ?> output) {
        return collectUses(input).stream()
                .anyMatch(used -> used instanceof Topic<?, ?> topic && isSameTopic(topic, output));
    }

    private StoreDescription describeStore(StoreSpec spec) {
        return application.lifecycle().descriptions().stream()
                .filter(description -> description.name().equals(spec.name()))
                .findFirst()
                .orElseGet(() -> describePlainStore(spec));
    }

    private static StoreDescription describePlainStore(StoreSpec spec) {
        List<Serde<?>> serdes;
        if (spec instanceof KeyValueSpec<?, ?> store) {
            serdes = List.of(store.keySerde(), store.valueSerde());
        } else if (spec instanceof WindowSpec<?, ?> windows) {
            serdes = List.of(windows.keySerde(), windows.valueSerde());
        } else if (spec instanceof WindowedSetSpec<?, ?> set) {
            serdes = List.of(set.keySerde(), set.memberSerde());
        } else {
            serdes = List.of(((TimerSpec<?>) spec).keySerde(), Serdes.Void());
        }
        return new StoreDescription(spec.name(), "", serdes.get(0), serdes.get(1), "", null, List.of(), false);
    }

    private Semantics.Store createStore(StoreDescription description, Serde<?> valueSerde) {
        String serdes = getSerdeName(description.keySerde()) + ", " + getSerdeName(valueSerde);
        List<Application.InputBinding<?, ?>> users = application.inputs().stream()
                .filter(input -> fillsStore(input, description) || declaresUse(input, description.name()))
                .toList();
        SortedMap<String, String> partitionings = listStagePartitionings(users);
        // Every task has all keys of a global table.
        if (users.stream().anyMatch(this::isBroadcast)) {
            users = List.of();
        }
        return new Semantics.Store(
                description.layout(),
                description.operation().isEmpty() ? serdes : description.operation() + ": " + serdes,
                application.lifecycle().acceptedFormats().stream()
                        .filter(accepted -> accepted.storeName().equals(description.name()))
                        .map(StateLifecycle.AcceptedFormat::format)
                        .sorted()
                        .toList(),
                users.stream()
                        .filter(input -> !application.isStage(input))
                        .map(input -> input.topic().resolveName(applicationId))
                        .sorted()
                        .toList(),
                users.stream().anyMatch(application::isStage),
                listRoutes(users),
                description.origins().stream()
                        .map(topic -> topic.resolveName(applicationId))
                        .sorted()
                        .toList(),
                Optional.of(partitionings));
    }

    /** Any stage that declares no stores can use a store that has no declared {@code users}. */
    private SortedMap<String, String> listStagePartitionings(List<Application.InputBinding<?, ?>> users) {
        List<Application.InputBinding<?, ?>> inputs = !users.isEmpty()
                ? users
                : application.inputs().stream()
                        .filter(input -> input.findMaterializedStore() == null
                                && !application.eventTime().inputUses().containsKey(input.topic()))
                        .toList();
        SortedMap<String, String> partitionings = new TreeMap<>();
        application.outputs().stream()
                .filter(output -> inputs.stream().anyMatch(input -> isSameTopic(input.topic(), output.topic())))
                .forEach(output -> partitionings.put(
                        output.topic().resolveName(applicationId),
                        output.partitioning().name()));
        return partitionings;
    }

    private boolean declaresUse(Application.InputBinding<?, ?> input, String storeName) {
        return collectUses(input).stream()
                .anyMatch(
                        used -> used instanceof StoreSpec store && store.name().equals(storeName));
    }

    /** Includes the uses of the handlers of the input's timers and windows, which get its keys in the same task. */
    private Set<Resource> collectUses(Application.InputBinding<?, ?> input) {
        EventTimeSpec eventTime = application.eventTime();
        Set<Resource> uses = new HashSet<>();
        Deque<Resource> pending = new ArrayDeque<>(eventTime.inputUses().getOrDefault(input.topic(), List.of()));
        while (!pending.isEmpty()) {
            Resource resource = pending.removeFirst();
            if (uses.add(resource) && resource instanceof StoreSpec store) {
                pending.addAll(eventTime.handlerUses().getOrDefault(store.name(), List.of()));
            }
        }
        return uses;
    }

    /** See {@link dev.attest.program.Program#listStagedStores}. */
    List<StagedStore> listStagedStores() {
        return application.inputs().stream()
                .filter(input -> application.isStage(input) && !isBroadcast(input))
                .flatMap(stage -> StoreLayout.listSpecs(application).stream()
                        .filter(spec -> declaresUse(stage, spec.name()))
                        .map(spec -> new StagedStore(
                                StoreLayout.getName(spec),
                                stage.topic().resolveName(applicationId),
                                listWritingSources(stage))))
                .toList();
    }

    private List<String> listWritingSources(Application.InputBinding<?, ?> stage) {
        return application.inputs().stream()
                .filter(input -> !application.isStage(input) && declaresWrite(input, stage.topic()))
                .map(input -> input.topic().resolveName(applicationId))
                .toList();
    }

    private boolean isBroadcast(Application.InputBinding<?, ?> input) {
        return application.outputs().stream()
                .anyMatch(output ->
                        isSameTopic(output.topic(), input.topic()) && output.partitioning() == Partitioning.BROADCAST);
    }

    /** The name of a lambda or of an anonymous class changes with unrelated code, and that of a proxy with each start. */
    private static String getSerdeName(Serde<?> serde) {
        return Stream.<Supplier<Object>>of(serde::serializer, serde::deserializer, () -> serde)
                .map(part -> part.get().getClass())
                .filter(type -> !type.isSynthetic() && !type.equals(Serdes.WrapperSerde.class))
                .flatMap(type -> Stream.ofNullable(type.getCanonicalName()))
                .filter(name -> !name.contains("$"))
                .map(name -> name.startsWith(KAFKA_PREFIX) ? name.substring(KAFKA_PREFIX.length()) : name)
                .findFirst()
                .orElse("anonymous");
    }

    private boolean fillsStore(Application.InputBinding<?, ?> input, StoreDescription description) {
        KeyValueSpec<?, ?> store = input.findMaterializedStore();
        return (store != null && store.name().equals(description.name()))
                || isSameTopic(description.tableInput(), input.topic());
    }

    /** A stage has the rows of a topic only if that is forwarded to it. */
    private Stream<Semantics.Table> streamTables(Application.InputBinding<?, ?> input, String storeName) {
        if (!application.isStage(input)) {
            return Stream.of(createTable(input, storeName, Semantics.Distribution.SAME_PARTITION));
        }
        return application.inputs().stream()
                .filter(source -> isSameTopic(source.findForwardingStage(), input.topic()))
                .map(source -> createTable(
                        source,
                        storeName,
                        isBroadcast(input) ? Semantics.Distribution.BROADCAST : Semantics.Distribution.BY_KEY));
    }

    private Semantics.Table createTable(
            Application.InputBinding<?, ?> source, String storeName, Semantics.Distribution distribution) {
        return new Semantics.Table(source.topic().resolveName(applicationId), storeName, distribution);
    }

    private boolean isSameTopic(@Nullable Topic<?, ?> first, Topic<?, ?> second) {
        return first != null && first.resolveName(applicationId).equals(second.resolveName(applicationId));
    }
}
