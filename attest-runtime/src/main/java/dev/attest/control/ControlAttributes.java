package dev.attest.control;

import dev.attest.store.CommitHeader;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import java.util.Base64;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Copies into a task's commits what its state depends on in the control topic, so that a recovery can restore it. */
public final class ControlAttributes {
    public static final String LEVEL_ATTRIBUTE = "feature-level";
    private static final String DEFINITIONS_ATTRIBUTE = "definitions";
    private static final String TASK_COUNT_ATTRIBUTE = "task-count";
    private static final int VERSION = 1;

    /** Empty while the topics and stores have never changed. */
    private final String encodedDefinitions;

    private final int taskCount;

    public ControlAttributes(Agreement agreement, int taskCount) {
        this.taskCount = taskCount;
        List<Definition> definitions = agreement.listDistinctDefinitions();
        encodedDefinitions = definitions.size() == 1
                ? ""
                : definitions.stream()
                        .map(DefinitionHistory::encodeDefinition)
                        .map(Base64.getEncoder()::encodeToString)
                        .collect(Collectors.joining(";"));
    }

    /** Returns {@code progress} with the attributes of a commit under the claim at {@code claimOffset}. */
    public InputProgress saveAttributes(InputProgress progress, FeatureLevel level, long claimOffset) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        if (level.isAtLeast(FeatureLevel.LEVEL_3)) {
            attributes.put(LEVEL_ATTRIBUTE, Integer.toString(level.getNumber()));
            attributes.put(TASK_COUNT_ATTRIBUTE, Integer.toString(taskCount));
        }
        if (encodedDefinitions.isEmpty()) {
            attributes.remove(DEFINITIONS_ATTRIBUTE);
        } else {
            attributes.put(DEFINITIONS_ATTRIBUTE, formatPrefix(claimOffset) + encodedDefinitions);
        }
        return PendingHistory.removeField(progress).withAttributes(attributes);
    }

    private static String formatPrefix(long claimOffset) {
        return VERSION + ";" + claimOffset + ";";
    }

    /** Returns the number of a feature level that the application had reached at {@code commit}. */
    public static int getLevelNumber(CommitHeader commit) {
        return Math.max(
                commit.getVersion().getNumber(),
                Integer.parseInt(commit.progress().attributes().getOrDefault(LEVEL_ATTRIBUTE, "0")));
    }

    /** Returns whether two commits state the same definitions, under whichever claims. */
    public static boolean hasEqualDefinitions(CommitHeader first, CommitHeader second) {
        return getEncodedDefinitions(first).equals(getEncodedDefinitions(second));
    }

    private static String getEncodedDefinitions(CommitHeader commit) {
        return commit.progress()
                .attributes()
                .getOrDefault(DEFINITIONS_ATTRIBUTE, ";;")
                .split(";", 3)[2];
    }

    /** Returns whether an older release has carried the definitions into {@code commit} without updating them. */
    public static boolean hasStaleDefinitions(CommitHeader commit) {
        String value = commit.progress().attributes().get(DEFINITIONS_ATTRIBUTE);
        return value != null && !value.startsWith(formatPrefix(commit.claimOffset()));
    }

    /** Returns {@link Agreement#listDistinctDefinitions} as of {@code commit}, or an empty list if it does not state them. */
    public static List<Definition> parseDefinitions(CommitHeader commit) {
        String value = commit.progress().attributes().get(DEFINITIONS_ATTRIBUTE);
        return value == null || hasStaleDefinitions(commit)
                ? List.of()
                : Stream.of(value.split(";", -1))
                        .skip(2)
                        .map(Base64.getDecoder()::decode)
                        .map(DefinitionHistory::decodeDefinition)
                        .toList();
    }

    /** Returns the number of distinct definitions up to {@code commit}, or 0 if it does not show that. */
    public static int countDefinitions(CommitHeader commit) {
        if (commit.progress().attributes().containsKey(DEFINITIONS_ATTRIBUTE)) {
            return parseDefinitions(commit).size();
        }
        // Every release that runs at level 4 writes the attribute after a change.
        return getLevelNumber(commit) >= FeatureLevel.LEVEL_4.getNumber() ? 1 : 0;
    }

    /** Returns {@code progress}, which is derived from {@code source}, for a commit of that state under the claim at {@code claimOffset}. */
    public static InputProgress moveDefinitions(InputProgress progress, CommitHeader source, long claimOffset) {
        String value = source.progress().attributes().get(DEFINITIONS_ATTRIBUTE);
        if (value == null || hasStaleDefinitions(source)) {
            return progress;
        }
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.put(
                DEFINITIONS_ATTRIBUTE,
                formatPrefix(claimOffset)
                        + value.substring(formatPrefix(source.claimOffset()).length()));
        return progress.withAttributes(attributes);
    }

    /** Returns the application's task count at {@code commit}, or 0 if it does not state that. */
    public static int getTaskCount(CommitHeader commit) {
        return Integer.parseInt(commit.progress().attributes().getOrDefault(TASK_COUNT_ATTRIBUTE, "0"));
    }
}
