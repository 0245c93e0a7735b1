package dev.attest.control;

import dev.attest.program.Retirements;
import dev.attest.program.Semantics;
import dev.attest.store.StoreDefinition;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the changes of {@link Semantics} that would give wrong results. What a definition has not recorded refuses nothing. */
final class SemanticsCheck {
    private SemanticsCheck() {}

    /** Returns why {@code next} would misread the state of {@code agreed}, and the way on; or null. */
    static @Nullable String findConflict(Definition agreed, Definition next) {
        Semantics own = next.semantics();
        if (own == null) {
            return null;
        }
        return Stream.<Stream<@Nullable String>>of(
                        own.tables().stream().map(table -> findTableConflict(agreed, table)),
                        agreed.stores().values().stream().map(store -> findStoreConflict(agreed, next, store)),
                        own.outputRoutes().keySet().stream().map(topic -> findOutputConflict(agreed, next, topic)),
                        own.stageFormats().keySet().stream()
                                .map(stage -> findStageConflict(agreed.semantics(), own, stage)),
                        own.deferredWindows().stream()
                                .filter(name -> agreed.semantics() == null
                                        && agreed.stores().containsKey(name))
                                .map(SemanticsCheck::describeDeferral))
                .flatMap(conflicts -> conflicts)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /**
     * An input continues at its position, so a store that has not had its earlier rows would never get them. Tasks rewind only a table that
     * moves to a new store, because the rollback to any other processor would repeat its records.
     */
    private static @Nullable String findTableConflict(Definition agreed, Semantics.Table table) {
        Semantics recorded = agreed.semantics();
        if (!agreed.isInput(table.topic())
                || (recorded != null && recorded.tables().contains(table))) {
            return null;
        }
        boolean hasStore =
                agreed.stores().keySet().stream().map(Retirements::getBaseName).anyMatch(table.store()::equals);
        List<Semantics.Distribution> distributions = Stream.ofNullable(recorded)
                .flatMap(semantics -> semantics.tables().stream())
                .filter(former -> former.topic().equals(table.topic()))
                .map(Semantics.Table::distribution)
                .toList();
        boolean isReloaded = table.distribution() == Semantics.Distribution.SAME_PARTITION
                && distributions.equals(List.of(table.distribution()));
        return (hasStore ? distributions.isEmpty() : isReloaded)
                ? null
                : ("it has read topic %s in another way, so this worker's table '%s' would lack the earlier rows. First deploy"
                                + " a version that drops that topic and any store of its rows, and then add the table")
                        .formatted(table.topic(), table.store());
    }

    /** Both versions write and read a stage during a deployment. */
    private static @Nullable String findStageConflict(@Nullable Semantics agreed, Semantics own, String stage) {
        String former = agreed == null ? null : agreed.stageFormats().get(stage);
        String format = own.stageFormats().get(stage);
        return former == null || former.equals(format)
                ? null
                : ("stage %s has the format \"%s\", but this worker's is \"%s\". Give the stage another name and drop the former one,"
                                + " which empties it")
                        .formatted(stage, former, format);
    }

    /** Returns, by source topic, a store whose keys that topic's producers place in one definition, and a stage in the other. */
    static SortedMap<String, String> findMovedStores(Definition agreed, Definition next) {
        SortedMap<String, String> storesByTopic = new TreeMap<>();
        for (StoreDefinition store : agreed.stores().values()) {
            Semantics.Store previous = findStore(agreed, store);
            Semantics.Store own = findStore(next, store);
            if (previous != null && own != null) {
                Stream.concat(streamMovedSources(previous, own), streamMovedSources(own, previous))
                        .forEach(topic -> storesByTopic.put(topic, Retirements.getBaseName(store.name())));
            }
        }
        return storesByTopic;
    }

    private static Stream<String> streamMovedSources(Semantics.Store direct, Semantics.Store staged) {
        return direct.sources().stream()
                .filter(topic -> staged.isBehindStage()
                        && !(direct.isBehindStage() && staged.sources().contains(topic)));
    }

    private static @Nullable String findStoreConflict(Definition agreed, Definition next, StoreDefinition store) {
        Semantics.Store previous = findStore(agreed, store);
        Semantics.Store own = findStore(next, store);
        boolean isRead = next.hasStore(store) || next.retirements().successors().containsKey(store.name());
        if (previous == null || own == null || !isRead) {
            return null;
        }
        String name = Retirements.getBaseName(store.name());
        String conflict = own.findConflict(name, previous);
        conflict = conflict != null ? conflict : findExchange(agreed, next, store);
        String stage = findCrossedStage(agreed, next, previous.routes(), own.routes());
        return conflict != null || stage == null
                ? conflict
                : describeCrossing("store '" + name + "'", stage)
                        + ". Or give the step another name, and declare dropStore(\"" + name + "\")";
    }

    /** A version that replaces a store replaces a step, whose results can rightly take another route. */
    private static @Nullable String findOutputConflict(Definition agreed, Definition next, String topic) {
        if (!agreed.stores().values().stream().allMatch(next::hasStore)
                && !next.stores().values().stream().allMatch(agreed::hasStore)) {
            return null;
        }
        String stage = findCrossedStage(agreed, next, listOutputRoutes(agreed, topic), listOutputRoutes(next, topic));
        return stage == null ? null : describeCrossing("a step that writes topic " + topic, stage);
    }

    private static List<Semantics.Route> listOutputRoutes(Definition definition, String topic) {
        Semantics semantics = definition.semantics();
        return semantics == null ? List.of() : semantics.outputRoutes().getOrDefault(topic, List.of());
    }

    private static String describeCrossing(String subject, String stage) {
        return "this worker moves " + subject + " across stage " + stage
                + ", whose records it would then miss or get twice. Give the"
                + " stage another name and drop the former one, which empties it";
    }

    /** Finds a store with which {@code store} has exchanged its inputs, as the sides of a join can. */
    private static @Nullable String findExchange(Definition agreed, Definition next, StoreDefinition store) {
        return agreed.stores().values().stream()
                .filter(other -> takesOrigins(agreed, next, store, other) && takesOrigins(agreed, next, other, store))
                .findFirst()
                .map(other ->
                        ("store '%s' would get the records that store '%s' has held, and the reverse. Keep the sides of the join as they"
                                        + " were, or give it another name, and declare dropStore(\"%1$s\")")
                                .formatted(
                                        Retirements.getBaseName(store.name()), Retirements.getBaseName(other.name())))
                .orElse(null);
    }

    /** Returns whether {@code taker} gets an input that only {@code giver} has had, and none that only itself has had. */
    private static boolean takesOrigins(
            Definition agreed, Definition next, StoreDefinition taker, StoreDefinition giver) {
        List<String> own = listOrigins(next, taker);
        List<String> former = listOrigins(agreed, taker);
        List<String> given = listOrigins(agreed, giver);
        return own.stream().anyMatch(topic -> given.contains(topic) && !former.contains(topic))
                && own.stream().noneMatch(topic -> former.contains(topic) && !given.contains(topic));
    }

    private static List<String> listOrigins(Definition definition, StoreDefinition store) {
        Semantics.Store described = findStore(definition, store);
        return described == null ? List.of() : described.origins();
    }

    /** An added stage is empty at the switch, and a removed one is drained. Any other can have waiting records. */
    private static @Nullable String findCrossedStage(
            Definition agreed, Definition next, List<Semantics.Route> previous, List<Semantics.Route> own) {
        for (String source :
                previous.stream().map(Semantics.Route::source).distinct().toList()) {
            List<Semantics.Route> former = selectRoutes(previous, source);
            List<Semantics.Route> current = selectRoutes(own, source);
            // A further or a removed branch moves nothing.
            if (former.containsAll(current) || current.containsAll(former)) {
                continue;
            }
            for (String stage : agreed.topics().keySet()) {
                if (agreed.isInput(stage)
                        && next.isInput(stage)
                        && passesStage(former, stage) != passesStage(current, stage)) {
                    return stage;
                }
            }
        }
        return null;
    }

    private static List<Semantics.Route> selectRoutes(List<Semantics.Route> routes, String source) {
        return routes.stream().filter(route -> route.source().equals(source)).toList();
    }

    private static boolean passesStage(List<Semantics.Route> routes, String stage) {
        return routes.stream().anyMatch(route -> route.stages().contains(stage));
    }

    static Semantics.@Nullable Store findStore(Definition definition, StoreDefinition store) {
        Semantics semantics = definition.semantics();
        return semantics == null ? null : semantics.stores().get(store.name());
    }

    private static String describeDeferral(String formerName) {
        return ("a shorter grace period of windows '%s' and of further ones needs feature level 5, because they can feed each other."
                        + " First run the former version with this release, until 'attest upgrade' shows that level")
                .formatted(Retirements.getBaseName(formerName));
    }
}
