package dev.attest.execution;

import dev.attest.log.PublishedOffset;
import dev.attest.program.PublishedLayout;
import dev.attest.program.TableDepthFlag;
import dev.attest.store.InputProgress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The depth of the {@code declareTable} inputs beside an independent source, which {@link SharedStores} finds in each
 * execution. The records that they write to a stage need one depth in all tasks and executions, so depth 0 is then
 * <em>pinned</em>: it is committed, and the other tasks adopt it ({@code journal/table-that-feeds-a-stage.md}). The
 * {@link PublishedLayout}, which determines the depths of the other sources, is committed with it.
 */
final class TableDepth {
    /** The flag of an unpinned depth 0. That of a pinned one is the layout ID. */
    private static final String UNPINNED_FLAG = "0";

    private final SharedStores sharedStores = new SharedStores();
    private final List<InputRunner<?, ?>> tables;
    private final String pinnedFlag;
    private final PublishedLayout layout;
    private @Nullable String stagedFlag;
    private boolean isLayoutStaged;
    private boolean hasStageRecord;
    private boolean isPinned;

    /** {@code waitingSources} are the sources of depth 1. They can move to depth 0 only if all are tables. */
    TableDepth(List<InputRunner<?, ?>> waitingSources, StageDepths.LayoutId layoutId, InputProgress progress) {
        tables = waitingSources.stream().allMatch(source -> source.getBinding().isTable()) ? waitingSources : List.of();
        pinnedFlag = Integer.toString(layoutId.hash());
        layout = layoutId.published();
        isLayoutStaged = layout.formatAttribute().equals(progress.attributes().get(PublishedLayout.ATTRIBUTE_NAME));
        stagedFlag = progress.attributes().get(TableDepthFlag.ATTRIBUTE_NAME);
        isPinned = !tables.isEmpty() && pinnedFlag.equals(stagedFlag);
    }

    List<InputRunner<?, ?>> listTables() {
        return tables;
    }

    PublishedLayout getLayout() {
        return layout;
    }

    boolean isAtDepth0() {
        return isPinned || sharedStores.areTablesAtDepth0();
    }

    /** Returns whether {@code topic} is a table that now waits with the stages. */
    boolean isTableAtDepth1(String topic) {
        return !isAtDepth0()
                && tables.stream().anyMatch(table -> table.getTopic().equals(topic));
    }

    /** Returns whether the lookup changes {@link #isAtDepth0}. {@code input} is null outside a record's call. */
    boolean recordLookup(String storeName, @Nullable InputChecks input, int depth) {
        if (tables.isEmpty() || isPinned) {
            return false;
        }
        boolean isTableCall = isTable(input);
        return (isTableCall || depth == 0) && sharedStores.recordLookup(storeName, isTableCall);
    }

    void recordStageRecord(@Nullable InputChecks input) {
        hasStageRecord = hasStageRecord || isTable(input);
    }

    /** Adopts a pinned depth from {@code published}, and returns a test for the partitions of tables that run at depth 1. */
    Predicate<TopicPartition> readPublishedDepths(Map<TopicPartition, PublishedOffset> published) {
        if (tables.isEmpty()) {
            return partition -> false;
        }
        Set<Integer> tasksAtDepth0 = new HashSet<>();
        boolean hasPinnedFlag = false;
        for (Map.Entry<TopicPartition, PublishedOffset> entry : published.entrySet()) {
            String flag = TableDepthFlag.parseMetadata(entry.getValue());
            if (flag != null) {
                tasksAtDepth0.add(entry.getKey().partition());
                hasPinnedFlag |= flag.equals(pinnedFlag);
            }
        }
        isPinned |= hasPinnedFlag;
        // Each task with a waiting row polls a barrier, and so adopts a published pin.
        return hasPinnedFlag
                ? partition -> false
                : partition -> !tasksAtDepth0.contains(partition.partition())
                        && tables.stream().anyMatch(table -> table.getTopic().equals(partition.topic()));
    }

    /**
     * Returns 1 if the task has a new flag or layout to commit, and else 0. The buffered records and the handler times must
     * already have the depths of {@link #layout}.
     */
    long runStep() {
        String previousFlag = stagedFlag;
        stageFlag();
        boolean wasLayoutStaged = isLayoutStaged;
        isLayoutStaged = true;
        return wasLayoutStaged && Objects.equals(previousFlag, stagedFlag) ? 0 : 1;
    }

    void saveAttribute(Map<String, String> attributes) {
        attributes.put(
                PublishedLayout.ATTRIBUTE_NAME, (isLayoutStaged ? layout : PublishedLayout.CHANGING).formatAttribute());
        stageFlag();
        if (stagedFlag == null) {
            attributes.remove(TableDepthFlag.ATTRIBUTE_NAME);
        } else {
            attributes.put(TableDepthFlag.ATTRIBUTE_NAME, stagedFlag);
        }
    }

    private void stageFlag() {
        isPinned |= hasStageRecord && sharedStores.hasSharedStore();
        if (isPinned) {
            stagedFlag = pinnedFlag;
        } else {
            stagedFlag = isAtDepth0() ? UNPINNED_FLAG : null;
        }
    }

    private boolean isTable(@Nullable InputChecks input) {
        for (InputRunner<?, ?> table : tables) {
            if (table.getChecks().equals(input)) {
                return true;
            }
        }
        return false;
    }
}
