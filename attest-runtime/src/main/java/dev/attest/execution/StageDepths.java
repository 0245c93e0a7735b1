package dev.attest.execution;

import dev.attest.program.PublishedLayout;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The depth of each stage in one task, across versions of the application ({@code journal/stage-depth-change.md}). A record's
 * depth is valid only in the {@link Layout} that wrote it. After a change of the layout, a stage has a <em>provisional</em>
 * depth until a record of the new layout confirms or corrects it: that of {@link DepthInference}, or else the highest that it
 * can have. Its timers, windows and buffered records move with it.
 */
final class StageDepths {
    /**
     * What the depths depend on.
     *
     * @param waitingSources the topics of the sources of depth 1
     */
    record Layout(List<String> stages, List<String> waitingSources, int maxDepth) {
        LayoutId computeId() {
            return new LayoutId(
                    (new TreeSet<>(stages) + ";" + new TreeSet<>(waitingSources)).hashCode() | Integer.MIN_VALUE,
                    PublishedLayout.createFromTopics(stages, waitingSources));
        }
    }

    /** Identifies a {@link Layout}: {@code hash} in stage records, and {@code published} in group offsets. */
    record LayoutId(int hash, PublishedLayout published) {}

    private static final class Stage {
        /** The highest depth of its records, or 0 before the first. */
        private int depth;

        /** The lowest depth for its records. See {@link LookupGraph#inferMergeDepth}. */
        private int mergeDepth;

        private boolean isConfirmed;

        /** Whether the stage's next record will confirm {@link #depth}, once the buffered ones have moved there. */
        private boolean isCorrected;

        /** The depth in the previous layout, until {@link #completeLayoutChange}; otherwise 0. */
        private int previousLayoutDepth;
    }

    private static final String ATTRIBUTE_NAME = "stage-depths";
    private static final int FIRST_STAGE_FIELD = 4;
    private static final int FIRST_STORE_PART = 3;

    /** The first byte of a source ID is below this value, because a {@link StageBuffer} reserves its two high bits. */
    private static final int DEPTH_TAG_LIMIT = 64;

    private final Layout layout;
    private final int layoutId;
    private final StreamClocks clocks;
    private final LookupGraph lookups;
    private final Map<String, Stage> stages = new LinkedHashMap<>();
    private Runnable listener = () -> {};

    /** The most that the latest change of the layout can have added to a depth. */
    private int maxIncrease;

    StageDepths(Layout layout, List<String> inputs, StreamClocks clocks, LookupGraph lookups, InputProgress progress) {
        this.layout = layout;
        this.clocks = clocks;
        this.lookups = lookups;
        layoutId = layout.computeId().hash();
        layout.stages().forEach(topic -> stages.put(topic, new Stage()));
        String attribute = progress.attributes().get(ATTRIBUTE_NAME);
        if (attribute == null) {
            return;
        }
        String[] fields = attribute.split(";", -1);
        for (int index = FIRST_STAGE_FIELD; index < fields.length; index++) {
            String[] parts = fields[index].split(",", -1);
            Stage stage = stages.get(parts[0]);
            if (stage != null) {
                stage.depth = Integer.parseInt(parts[1]);
                stage.isConfirmed = parts[2].equals("1");
                lookups.getProcessor(parts[0])
                        .getStoreNames()
                        .addAll(List.of(parts).subList(FIRST_STORE_PART, parts.length));
            }
        }
        clocks.retainWriters(inputs);
        if (Integer.parseInt(fields[1]) != layoutId) {
            List<String> formerWaitingSources =
                    Stream.of(fields[3].split(",", -1)).filter(inputs::contains).toList();
            changeLayout(Integer.parseInt(fields[2]), formerWaitingSources, progress);
        }
    }

    /** Returns whether the committed layout has a source of depth 1. */
    static boolean hasWaitingSources(InputProgress progress) {
        String attribute = progress.attributes().get(ATTRIBUTE_NAME);
        return attribute != null && !attribute.split(";", -1)[3].isEmpty();
    }

    /** Returns whether a source of depth 1 in {@code layout} had depth 0 in the committed layout. */
    static boolean hasRaisedSource(Layout layout, InputProgress progress) {
        String attribute = progress.attributes().get(ATTRIBUTE_NAME);
        List<String> formerWaitingSources =
                attribute == null ? List.of() : List.of(attribute.split(";", -1)[3].split(",", -1));
        return layout.waitingSources().stream()
                .anyMatch(topic -> !formerWaitingSources.contains(topic)
                        && progress.positions().containsKey(topic));
    }

    private void changeLayout(int formerMaxDepth, List<String> formerWaitingSources, InputProgress progress) {
        Set<String> raisedSources = new TreeSet<>(layout.waitingSources());
        raisedSources.removeIf(topic ->
                formerWaitingSources.contains(topic) || !progress.positions().containsKey(topic));
        Set<String> loweredSources = new TreeSet<>(formerWaitingSources);
        loweredSources.removeAll(layout.waitingSources());
        maxIncrease = Math.max(layout.maxDepth() - formerMaxDepth, raisedSources.isEmpty() ? 0 : 1);
        for (Stage stage : stages.values()) {
            stage.isConfirmed = false;
            stage.previousLayoutDepth = stage.depth;
        }
        // In descending order, so that no store moves twice.
        for (int depth = clocks.getMaxDepth(); depth > 0; depth--) {
            for (String topic : listProvisionalStages()) {
                if (getStage(topic).previousLayoutDepth == depth) {
                    moveStage(topic, limitDepth(depth + maxIncrease));
                }
            }
        }
        clocks.moveHandlers(raisedSources, 0, 1);
        if (!loweredSources.isEmpty()) {
            clocks.rewindTime(0, 1);
            clocks.moveHandlers(loweredSources, 1, 0);
        }
    }

    /** Returns the layout ID for the records of the current call, which has none if its depth is provisional. */
    int findLayoutId() {
        for (String topic : clocks.getCause()) {
            Stage stage = stages.get(topic);
            if (stage == null || stage.isConfirmed) {
                return layoutId;
            }
        }
        return StageOrigin.NO_LAYOUT;
    }

    /** Returns the depth at which all buffered records of {@code topic} belong, or 0 if each stays at its own. */
    int findProvisionalDepth(String topic) {
        Stage stage = getStage(topic);
        return stage.isConfirmed ? 0 : stage.depth;
    }

    /** Returns the depth of the stage {@code topic} if a record has confirmed it, and else {@link LookupGraph#UNKNOWN_DEPTH}. */
    int findConfirmedDepth(String topic) {
        Stage stage = getStage(topic);
        return stage.isConfirmed || stage.isCorrected ? stage.depth : LookupGraph.UNKNOWN_DEPTH;
    }

    List<String> listProvisionalStages() {
        return stages.keySet().stream()
                .filter(topic -> findProvisionalDepth(topic) > 0)
                .toList();
    }

    /** {@code action} runs when a record sets, raises or confirms the depth of its stage. */
    void setListener(Runnable action) {
        listener = action;
    }

    /** Moves a provisional stage, whose buffer and topic can have records as old as the time of its former depth. */
    void moveToInferredDepth(String topic, int depth) {
        Stage stage = getStage(topic);
        clocks.rewindTime(depth, stage.previousLayoutDepth > 0 ? stage.previousLayoutDepth : stage.depth);
        moveStage(topic, depth);
    }

    /** Precedes the first call at the provisional depths. */
    void completeLayoutChange() {
        stages.values().forEach(stage -> stage.previousLayoutDepth = 0);
    }

    /**
     * Moves the stage {@code topic} if {@code origin} corrects its provisional depth, and returns whether it does.
     *
     * @param hasBufferedRecords whether a stage has any
     */
    boolean correctDepth(String topic, StageOrigin origin, Predicate<String> hasBufferedRecords) {
        int formerDepth = findProvisionalDepth(topic);
        int depth = computeDepth(topic, origin);
        if (formerDepth == 0 || formerDepth == depth || origin.layoutId() != layoutId) {
            return false;
        }
        if (hasBufferedRecords.test(topic)) {
            clocks.rewindTime(depth, formerDepth);
        }
        moveStage(topic, depth);
        getStage(topic).isCorrected = true;
        listener.run();
        return true;
    }

    /** Returns the depth for a record of {@code topic}, for which {@link #correctDepth} has returned false. */
    int assignDepth(String topic, StageOrigin origin) {
        Stage stage = getStage(topic);
        if (origin.layoutId() == layoutId) {
            if (!stage.isConfirmed || computeDepth(topic, origin) > stage.depth) {
                listener.run();
            }
            stage.isConfirmed = true;
            stage.depth = Math.max(stage.depth, computeDepth(topic, origin));
            return computeDepth(topic, origin);
        }
        if (stage.depth == 0) {
            stage.depth = limitDepth(origin.depth() + (origin.layoutId() == StageOrigin.NO_LAYOUT ? 0 : maxIncrease));
            listener.run();
        }
        return stage.depth;
    }

    void setMergeDepths(ToIntFunction<String> mergeDepths) {
        stages.forEach((topic, stage) -> stage.mergeDepth = mergeDepths.applyAsInt(topic));
    }

    /**
     * Returns {@code origin} with the source ID for a record that this task writes to {@code topic}. Each depth below the
     * stage's merge depth is a separate source of the {@link StageBuffer}, because it can run ahead. The writer sets the ID,
     * because the reader can have another layout ({@code journal/writer-depths-after-added-stage.md}).
     */
    StageOrigin assignSourceId(String topic, StageOrigin origin) {
        Stage stage = stages.get(topic);
        if (stage == null || origin.depth() >= stage.mergeDepth) {
            return origin;
        }
        long depthTag = Math.max(1, DEPTH_TAG_LIMIT - origin.depth());
        return new StageOrigin(
                origin.depth(),
                origin.sourceId() | (depthTag << (Long.SIZE - Byte.SIZE)),
                origin.layoutId(),
                origin.dueTimeMs());
    }

    void saveAttribute(Map<String, String> attributes) {
        List<String> fields = new ArrayList<>(List.of(
                "1",
                Integer.toString(layoutId),
                Integer.toString(layout.maxDepth()),
                String.join(",", layout.waitingSources())));
        stages.forEach((topic, stage) -> {
            List<String> parts =
                    new ArrayList<>(List.of(topic, Integer.toString(stage.depth), stage.isConfirmed ? "1" : "0"));
            parts.addAll(lookups.getProcessor(topic).getStoreNames());
            fields.add(String.join(",", parts));
        });
        attributes.put(ATTRIBUTE_NAME, String.join(";", fields));
    }

    private int computeDepth(String topic, StageOrigin origin) {
        return limitDepth(Math.max(origin.depth(), getStage(topic).mergeDepth));
    }

    private void moveStage(String topic, int depth) {
        clocks.moveHandlers(List.of(topic), getStage(topic).depth, depth);
        getStage(topic).depth = depth;
    }

    private Stage getStage(String topic) {
        return Objects.requireNonNull(stages.get(topic));
    }

    private int limitDepth(int depth) {
        return Math.min(depth, clocks.getMaxDepth());
    }
}
