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
        return previous == null || own == null || !isRead
                ? null
                : own.findConflict(Retirements.getBaseName(store.name()), previous);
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
