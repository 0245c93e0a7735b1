package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.StateLifecycle;
import dev.attest.api.StoreSpec;
import dev.attest.api.TimerSpec;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowedSetSpec;
import dev.attest.program.Retirements;
import dev.attest.store.StoreDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Maps the application's stores to the task store's. A stored name carries every part of a definition that existing
 * data depends on, after a '#' that no user's name has. An incompatible change therefore leaves a stored name undeclared,
 * which the task store refuses, and internal entries never share a store with the user's.
 */
final class StoreLayout {
    private StoreLayout() {}

    static List<StoreDefinition> listDefinitions(Application application) {
        List<StoreDefinition> definitions = new ArrayList<>();
        for (StoreSpec store : application.stores()) {
            if (store instanceof WindowedSetSpec<?, ?> set) {
                definitions.add(new StoreDefinition(
                        set.name(),
                        StoreDefinition.Kind.WINDOWED_SET,
                        set.window().toSeconds()));
            } else if (store instanceof KeyValueSpec<?, ?> keyValue) {
                definitions.add(defineKeyValue(getName(keyValue)));
                if (keyValue.timeToLive() != null) {
                    definitions.add(defineKeyValue(getExpiryIndexName(keyValue)));
                }
            }
        }
        application.timers().forEach(timers -> definitions.add(defineKeyValue(getName(timers.spec()))));
        application.windows().forEach(windows -> definitions.add(defineKeyValue(getName(windows.spec()))));
        return List.copyOf(definitions);
    }

    /** Returns the names that the application gives to its stores, timers and windows. */
    static List<String> listNames(Application application) {
        return listSpecs(application).stream().map(StoreSpec::name).toList();
    }

    static List<StoreSpec> listSpecs(Application application) {
        List<StoreSpec> specs = new ArrayList<>(application.stores());
        application.timers().forEach(timers -> specs.add(timers.spec()));
        application.windows().forEach(windows -> specs.add(windows.spec()));
        return specs;
    }

    static String getName(KeyValueSpec<?, ?> spec) {
        return formatVersion(spec, spec.version()) + (spec.timeToLive() == null ? "" : "#time-to-live");
    }

    /** Returns the name of the store that has the entries of {@code spec}. */
    static String getName(StoreSpec spec) {
        if (spec instanceof KeyValueSpec<?, ?> keyValue) {
            return getName(keyValue);
        }
        if (spec instanceof TimerSpec<?> timers) {
            return getName(timers);
        }
        return spec instanceof WindowSpec<?, ?> windows ? getName(windows) : spec.name();
    }

    static String getName(TimerSpec<?> spec) {
        return spec.name() + "#timers";
    }

    static String getName(WindowSpec<?, ?> spec) {
        return formatVersion(spec, spec.version()) + "#windows(size="
                + spec.size().toMillis() + "ms,advance=" + spec.advance().toMillis() + "ms,grace="
                + spec.grace().toMillis() + "ms)";
    }

    static String getExpiryIndexName(KeyValueSpec<?, ?> spec) {
        return formatVersion(spec, spec.version()) + "#time-to-live-index";
    }

    private static String formatVersion(StoreSpec spec, int version) {
        return version == 1 ? spec.name() : spec.name() + "#version=" + version;
    }

    /** Returns the declarations of {@code application} under the names of the task store. */
    static Retirements listRetirements(Application application, String applicationId) {
        SortedSet<String> droppedStores = new TreeSet<>(application.lifecycle().droppedStores());
        SortedMap<String, String> successors = new TreeMap<>();
        for (StateLifecycle.Migration migration : application.lifecycle().migrations()) {
            if (successors.put(getName(migration.former()), getName(migration.current())) != null) {
                throw new IllegalArgumentException("two migrations start from store " + getName(migration.former()));
            }
            if (migration.former() instanceof KeyValueSpec<?, ?> spec && spec.timeToLive() != null) {
                droppedStores.add(getExpiryIndexName(spec));
            }
        }
        return new Retirements(
                List.copyOf(droppedStores),
                application.lifecycle().droppedTopics().stream()
                        .map(topic -> topic.resolveName(applicationId))
                        .sorted()
                        .toList(),
                successors);
    }

    private static StoreDefinition defineKeyValue(String name) {
        return new StoreDefinition(name, StoreDefinition.Kind.KEY_VALUE, 0);
    }
}
