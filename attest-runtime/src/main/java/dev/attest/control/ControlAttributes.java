package dev.attest.control;

import dev.attest.store.CommitHeader;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import java.util.Base64;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Copies into a task's commits what its state depends on in the control topic, so that a repin can restore it. */
public final class ControlAttributes {
    private static final String LEVEL_ATTRIBUTE = "feature-level";
    private static final String DEFINITIONS_ATTRIBUTE = "definitions";
    private static final int VERSION = 1;

    /** Empty while the topics and stores have never changed. */
    private final String encodedDefinitions;

    public ControlAttributes(Agreement agreement) {
        List<Definition> definitions = agreement.listDistinctDefinitions();
        encodedDefinitions = definitions.size() == 1
                ? ""
                : definitions.stream()
                        .map(definition ->
                                ControlCodec.encodeValue(new ControlRecord.Proposal(0, new UUID(0, 0), definition)))
                        .map(Base64.getEncoder()::encodeToString)
                        .collect(Collectors.joining(";"));
    }

    /** Returns {@code progress} with the attributes of a commit under the claim at {@code claimOffset}. */
    public InputProgress saveAttributes(InputProgress progress, FeatureLevel level, long claimOffset) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        if (level.isAtLeast(FeatureLevel.LEVEL_3)) {
            attributes.put(LEVEL_ATTRIBUTE, Integer.toString(level.getNumber()));
        }
        if (encodedDefinitions.isEmpty()) {
            attributes.remove(DEFINITIONS_ATTRIBUTE);
        } else {
            attributes.put(DEFINITIONS_ATTRIBUTE, formatPrefix(claimOffset) + encodedDefinitions);
        }
        return progress.withAttributes(attributes);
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
                        .map(part -> ((ControlRecord.Proposal) ControlCodec.decodeValue(
                                        Base64.getDecoder().decode(part)))
                                .definition())
                        .toList();
    }
}
