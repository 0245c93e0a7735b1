package dev.attest.program;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the state of an application means, beyond the names of its parts ({@code journal/definition-semantics.md}).
 *
 * @param handlerDelaysMs by store, if it has ordered stages, in which all tasks switch to other delays together
 * @param stores how the application reads each store, under the name in its definition, and each former store that it migrates
 * @param outputRoutes by each output that is no stage, the declared ways on which records reach it
 * @param deferredWindows the former stores whose migration needs a time that all tasks agree on
 * @param stageFormats the classes of each stage's Serdes
 */
public record Semantics(
        boolean hasOrderedStages,
        SortedMap<String, Long> handlerDelaysMs,
        SortedMap<String, Store> stores,
        List<Table> tables,
        SortedMap<String, List<Route>> outputRoutes,
        List<String> deferredWindows,
        SortedMap<String, String> stageFormats) {
    /**
     * The meaning of one store's entries.
     *
     * @param layout see {@link dev.attest.api.StoreDescription}
     * @param format the operation and the classes of the Serdes
     * @param acceptedFormats the other formats that the application declares to be equivalent
     * @param sources the inputs other than stages that are declared to use the store, whose producers choose the task of a key
     * @param isBehindStage whether a stage is declared to use it, in which murmur2 chooses that task
     * @param routes the declared ways on which records reach the store
     * @param origins see {@link dev.attest.api.StoreDescription}
     * @param stagePartitionings the partitioning of each stage whose processor can use the store
     */
    public record Store(
            String layout,
            String format,
            List<String> acceptedFormats,
            List<String> sources,
            boolean isBehindStage,
            List<Route> routes,
            List<String> origins,
            Optional<SortedMap<String, String>> stagePartitionings) {
        /** Returns why a store {@code name} with this meaning cannot continue with the entries of {@code previous}, or null. */
        public @Nullable String findConflict(String name, Store previous) {
            if (!layout.equals(previous.layout)) {
                return ("store '%s' holds %s, which this worker would read as %s. Give the step another name, and declare"
                                + " dropStore(\"%1$s\")")
                        .formatted(name, previous.describeLayout(), describeLayout());
            }
            if (hasOtherPartitioning(previous)) {
                return ("store '%s' has had the records of stages with the partitioning %s, but this worker's is %s, so keys would lose"
                                + " their state. Keep the partitioning, or give the step or the store another name and declare"
                                + " dropStore(\"%1$s\")")
                        .formatted(name, previous.getStagePartitionings(), getStagePartitionings());
            }
            if (format.equals(previous.format)
                    || acceptedFormats.contains(previous.format)
                    || previous.acceptedFormats.contains(format)) {
                return null;
            }
            return ("store '%s' has the format \"%s\", but this worker's is \"%s\". If both write the same bytes, declare"
                            + " acceptStoreFormat(\"%1$s\", \"%2$s\"). Otherwise convert the values with a migration, or"
                            + " use a store with another name and declare dropStore(\"%1$s\")")
                    .formatted(name, previous.format, format);
        }

        /** Returns whether a stage has changed its partitioning, or all stages are replaced by those with another. */
        private boolean hasOtherPartitioning(Store previous) {
            SortedMap<String, String> own = getStagePartitionings();
            SortedMap<String, String> former = previous.getStagePartitionings();
            return own.entrySet().stream()
                            .anyMatch(stage -> !former.getOrDefault(stage.getKey(), stage.getValue())
                                    .equals(stage.getValue()))
                    || (!own.isEmpty() && !former.isEmpty() && Collections.disjoint(own.values(), former.values()));
        }

        private SortedMap<String, String> getStagePartitionings() {
            return stagePartitionings.orElse(Collections.emptySortedMap());
        }

        public boolean hasDeclaredUser() {
            return isBehindStage || !sources.isEmpty();
        }

        private String describeLayout() {
            return layout.isEmpty() ? "plain values" : layout;
        }
    }

    /** The {@code stages} that a record of {@code source} passes, in their order. */
    public record Route(String source, List<String> stages) {}

    /** How the rows of a table's topic reach the tasks. */
    public enum Distribution {
        SAME_PARTITION,
        BY_KEY,
        BROADCAST
    }

    /** A store, under the name that the application gives it, that must have the latest row of each key of {@code topic}. */
    public record Table(String topic, String store, Distribution distribution) {}
}
