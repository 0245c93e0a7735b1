package dev.attest.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks that the {@link StateLifecycle} of an application fits its other parts. Each method throws {@link IllegalArgumentException}. */
final class LifecycleChecks {
    private LifecycleChecks() {}

    static void checkApplication(Application application) {
        List<StoreSpec> stores = new ArrayList<>(application.stores());
        application.timers().forEach(binding -> stores.add(binding.spec()));
        application.windows().forEach(binding -> stores.add(binding.spec()));
        StateLifecycle lifecycle = application.lifecycle();
        for (StateLifecycle.Erasure<?> erasure : lifecycle.erasures()) {
            require(
                    isDeclared(erasure.store(), stores),
                    "addErasure() names store " + erasure.store().name() + ", which is not declared");
            require(
                    application.inputs().stream().noneMatch(application::isStage),
                    "addErasure() needs an application without a repartition stage");
        }
        Stream.concat(
                        lifecycle.descriptions().stream().map(StoreDescription::name),
                        lifecycle.acceptedFormats().stream().map(StateLifecycle.AcceptedFormat::storeName))
                .forEach(name -> require(
                        stores.stream().anyMatch(store -> store.name().equals(name)),
                        "acceptStoreFormat() or describeStore() names store " + name + ", which is not declared"));
        for (String name : lifecycle.droppedStores()) {
            require(
                    stores.stream().noneMatch(store -> store.name().equals(name)),
                    "store " + name + " is both declared and dropped");
        }
        for (Topic<?, ?> dropped : lifecycle.droppedTopics()) {
            boolean isUsed = Stream.<Topic<?, ?>>concat(
                            application.inputs().stream().map(Application.InputBinding::topic),
                            application.outputs().stream().map(Application.OutputBinding::topic))
                    .anyMatch(topic -> topic.name().equals(dropped.name()) && topic.isManaged() == dropped.isManaged());
            require(
                    !isUsed && !dropped.name().equals(application.deadLetterTopic()),
                    "topic " + dropped.name() + " is both declared and dropped");
        }
        for (StateLifecycle.Migration migration : lifecycle.migrations()) {
            StoreSpec current = migration.current();
            require(
                    isDeclared(current, stores),
                    "a migration leads to store " + current.name() + ", which is not declared");
            require(
                    !application.hasOrderedStages()
                            || application.inputs().stream()
                                    .noneMatch(input -> isDeclared(
                                            current,
                                            Stream.<StoreSpec>ofNullable(input.findMaterializedStore())
                                                    .toList())),
                    "store " + current.name()
                            + " cannot be migrated, because ordered stages keep earlier versions of its rows. Load the table into a new store");
        }
    }

    private static boolean isDeclared(StoreSpec spec, List<StoreSpec> stores) {
        return stores.stream().map(LifecycleChecks::listParameters).anyMatch(listParameters(spec)::equals);
    }

    /** Omits the Serdes, which have no equality. */
    private static List<Object> listParameters(StoreSpec spec) {
        if (spec instanceof KeyValueSpec<?, ?> store) {
            return List.of(store.name(), store.version(), Optional.ofNullable(store.timeToLive()));
        }
        return spec instanceof WindowSpec<?, ?> windows
                ? List.of(windows.name(), windows.version(), windows.size(), windows.advance(), windows.grace())
                : List.of(spec.name(), spec.getClass());
    }

    static void checkMigration(KeyValueSpec<?, ?> former, KeyValueSpec<?, ?> current) {
        checkChange(
                former,
                current,
                former.version() != current.version()
                        || (former.timeToLive() == null) != (current.timeToLive() == null));
    }

    static void checkMigration(WindowSpec<?, ?> former, WindowSpec<?, ?> current) {
        require(
                former.size().equals(current.size()) && former.advance().equals(current.advance()),
                "the size and the advance of windows " + current.name()
                        + " cannot change. Add windows with another name, and drop these");
        checkChange(
                former,
                current,
                former.version() != current.version()
                        || former.grace().toMillis() != current.grace().toMillis());
    }

    private static void checkChange(StoreSpec former, StoreSpec current, boolean isStoredDifferently) {
        require(
                former.name().equals(current.name()),
                "a migration cannot rename store " + former.name() + " to " + current.name());
        require(
                isStoredDifferently,
                "the migration of store " + current.name()
                        + " needs a new version: call withVersion() on the current definition");
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
