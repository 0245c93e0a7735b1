package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import dev.attest.store.RebuildStart;
import dev.attest.store.TaskIdentity;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one action tells the later ones. A note is part of the halt's reason, so it ends with that halt, at every feature level. */
public enum HaltNote {
    /** A reseed has begun, so readable results are compared with the state. */
    UNVERIFIED("state replaced"),
    /** A reseed is complete, so the commits name offsets of this changelog. */
    RESEEDED("reseeded"),
    /** Commits can have been lost, or the topics are mirrors, which lag independently. */
    DIVERGED("state and results can differ"),
    /** A position was moved after the comparison with the results, whose offsets no longer apply. */
    MOVED("input moved"),
    /** A disk has imports that the changelog and the import topic have lost. */
    IMPORT_ON_DISK("import only on a disk"),
    /** A disk's state and the log's have no {@link StateOrder}, so the operator must select one. */
    UNORDERED("newest state unknown"),
    /** A reseed has left the earlier commits for a {@link Rewind}. The resume deletes them. */
    UNTRUNCATED("mirrored commits kept"),
    /** A cut-over has fenced the task, so another application can have written later results. */
    REPLACED("replaced"),
    /** An application that has replaced the task has another output. */
    OTHER_OUTPUT("continued in another output"),
    /** An application that has replaced the task was reset with imports that the task lacks. */
    IMPORTS_RESET("later imports deleted");

    /** Parts of the reasons with which workers report lost commits. */
    private static final List<String> LOSS_PHRASES =
            List.of("the disk is ahead of the log", "the disk holds ", "has lost commit");

    private static final Pattern STATE_SOURCE = Pattern.compile(
            " \\[state of commit (\\d+), hash (\\w+), changelog ([\\w-]+), claim (-?\\d+), rebuild start (-?\\d+)([^]]*)]");
    private static final Pattern SOURCE_INPUT = Pattern.compile(", (\\S+) at (-?\\d+)(?: of ([\\w-]+))?");
    private static final Pattern LOST_IMPORT = Pattern.compile(" \\[lost import at offset (\\d+), epoch (-?\\d+)]");

    /**
     * The commit whose state the log has. An operator's commits add sequence numbers and replace positions and topic
     * IDs, but give no results.
     *
     * @param changelogId the topic in which {@code sequence} counts; a recreated changelog starts at 1 again
     * @param offsets the commit's positions, without the former ones
     * @param topicIds the topic in which each of {@code offsets} counts, if known
     */
    record StateSource(
            long sequence,
            String hash,
            UUID changelogId,
            long claimOffset,
            long rebuildSequence,
            Map<String, Long> offsets,
            Map<String, UUID> topicIds) {
        StateSource(CommitHeader commit, TaskIdentity identity) {
            this(
                    commit.sequence(),
                    commit.hash().toString(),
                    identity.changelogTopicId(),
                    commit.claimOffset(),
                    commit.rebuildStart().sequence(),
                    new TreeMap<>(),
                    new TreeMap<>(commit.progress().topicIds()));
            commit.progress().positions().forEach((topic, position) -> {
                if (!FormerPositions.isFormer(position)) {
                    offsets.put(topic, position.offset());
                }
            });
            topicIds.keySet().retainAll(offsets.keySet());
        }

        private String formatNote() {
            return " [state of commit " + sequence + ", hash " + hash + ", changelog " + changelogId + ", claim "
                    + claimOffset + ", rebuild start " + rebuildSequence
                    + offsets.keySet().stream()
                            .map(topic -> ", " + topic + " at " + offsets.get(topic)
                                    + (topicIds.containsKey(topic) ? " of " + topicIds.get(topic) : ""))
                            .collect(Collectors.joining())
                    + "]";
        }
    }

    private final String text;

    HaltNote(String label) {
        text = " [" + label + "]";
    }

    boolean isSet(DamagedLog log, int partition) {
        ControlRecord.Halt halt = log.getControl().getTask(partition).halt();
        return halt != null && isSet(halt);
    }

    public boolean isSet(ControlRecord.Halt halt) {
        return halt.reason().contains(text)
                || (this == DIVERGED && LOSS_PHRASES.stream().anyMatch(halt.reason()::contains));
    }

    /** Returns {@code halt} with each of {@code notes} that it lacks. */
    public static ControlRecord.Halt addNotes(ControlRecord.Halt halt, Set<HaltNote> notes) {
        String suffix = notes.stream()
                .filter(note -> !note.isSet(halt))
                .map(note -> note.text)
                .collect(Collectors.joining());
        return new ControlRecord.Halt(halt.partition(), halt.reason() + suffix);
    }

    static String formatNotes(Set<HaltNote> notes) {
        return notes.stream().map(note -> note.text).collect(Collectors.joining());
    }

    /** Does nothing unless the task is halted. Call it within {@link DamagedLog#applyChange}. */
    static void updateNotes(DamagedLog log, int partition, Set<HaltNote> added, Set<HaltNote> removed) {
        ControlRecord.Halt halt = log.getControl().getTask(partition).halt();
        if (halt == null) {
            return;
        }
        String reason = halt.reason();
        for (HaltNote note : values()) {
            if (removed.contains(note)) {
                reason = reason.replace(note.text, "");
            } else if (added.contains(note) && !reason.contains(note.text)) {
                reason = reason.concat(note.text);
            }
        }
        replaceReason(log, halt, reason);
    }

    /** Notes the rebuild start of a reseed before its commit, by which a repeated command recognises that commit. */
    static void setReseedStart(DamagedLog log, int partition, RebuildStart start) {
        ControlRecord.Halt halt = log.getControl().getTask(partition).halt();
        if (halt != null) {
            replaceReason(log, halt, halt.reason().replaceAll(" \\[reseed from [^]]*]", "") + formatStart(start));
        }
    }

    static boolean isReseedStart(DamagedLog log, int partition, RebuildStart start) {
        ControlRecord.Halt halt = log.getControl().getTask(partition).halt();
        return halt != null && halt.reason().contains(formatStart(start));
    }

    /** Returns null until an action has started to commit for the halted task. */
    static @Nullable StateSource findStateSource(DamagedLog log, int partition) {
        ControlRecord.Halt halt = log.getControl().getTask(partition).halt();
        Matcher matcher = STATE_SOURCE.matcher(halt == null ? "" : halt.reason());
        if (!matcher.find()) {
            return null;
        }
        Map<String, Long> offsets = new TreeMap<>();
        Map<String, UUID> topicIds = new TreeMap<>();
        SOURCE_INPUT.matcher(matcher.group(6)).results().forEach(input -> {
            offsets.put(input.group(1), Long.parseLong(input.group(2)));
            if (input.group(3) != null) {
                topicIds.put(input.group(1), UUID.fromString(input.group(3)));
            }
        });
        return new StateSource(
                Long.parseLong(matcher.group(1)),
                matcher.group(2),
                UUID.fromString(matcher.group(3)),
                Long.parseLong(matcher.group(4)),
                Long.parseLong(matcher.group(5)),
                offsets,
                topicIds);
    }

    static void setStateSource(DamagedLog log, int partition, StateSource source) {
        ControlRecord.Halt halt = log.getControl().getTask(partition).halt();
        if (halt != null && !source.equals(findStateSource(log, partition))) {
            replaceReason(log, halt, STATE_SOURCE.matcher(halt.reason()).replaceAll("") + source.formatNote());
        }
    }

    /** Sets {@link #IMPORT_ON_DISK} together with the disk's {@code position} in the import topic. */
    static void addLostImport(DamagedLog log, int partition, InputPosition position) {
        ControlRecord.Halt halt = log.getControl().getTask(partition).halt();
        String note = " [lost import at offset " + position.offset() + ", epoch " + position.leaderEpoch() + "]";
        if (halt != null) {
            replaceReason(
                    log,
                    halt,
                    halt.reason().replace(IMPORT_ON_DISK.text, "").replace(note, "") + IMPORT_ON_DISK.text + note);
        }
    }

    static List<InputPosition> listLostImports(DamagedLog log, int partition) {
        return streamMatches(log, partition, LOST_IMPORT)
                .map(match -> new InputPosition(Long.parseLong(match.group(1)), Integer.parseInt(match.group(2))))
                .toList();
    }

    /** Returns the notes with values for a halt that replaces the present one. The state source ends with its changelog. */
    static String formatRetainedValues(DamagedLog log, int partition, boolean isChangelogRecreated) {
        return (isChangelogRecreated ? Stream.of(LOST_IMPORT) : Stream.of(LOST_IMPORT, STATE_SOURCE))
                .flatMap(pattern -> streamMatches(log, partition, pattern))
                .map(MatchResult::group)
                .collect(Collectors.joining());
    }

    private static Stream<MatchResult> streamMatches(DamagedLog log, int partition, Pattern pattern) {
        ControlRecord.Halt halt = log.getControl().getTask(partition).halt();
        return pattern.matcher(halt == null ? "" : halt.reason()).results();
    }

    private static String formatStart(RebuildStart start) {
        return " [reseed from commit " + start.sequence() + ", offset " + start.offset() + "]";
    }

    private static void replaceReason(DamagedLog log, ControlRecord.Halt halt, String reason) {
        if (!reason.equals(halt.reason())) {
            log.readBack(log.getControlWriter().append(new ControlRecord.Halt(halt.partition(), reason)));
        }
    }
}
