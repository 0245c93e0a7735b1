package dev.attest.control;

import dev.attest.control.HaltCause.InputGap;
import dev.attest.control.RecoveryState.StateSource;
import dev.attest.store.InputPosition;
import dev.attest.store.RebuildStart;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Converts the halts of releases up to 0.3.0, which have their cause and their recovery state inside the reason. */
final class TextHalts {
    private static final String FORMER_IDS_PREFIX = ". Former topic IDs: ";
    private static final Map<HaltNote, String> NOTE_LABELS = Map.of(
            HaltNote.UNVERIFIED, "state replaced",
            HaltNote.RESEEDED, "reseeded",
            HaltNote.DIVERGED, "state and results can differ",
            HaltNote.MOVED, "input moved",
            HaltNote.IMPORT_ON_DISK, "import only on a disk",
            HaltNote.UNORDERED, "newest state unknown",
            HaltNote.UNTRUNCATED, "mirrored commits kept",
            HaltNote.REPLACED, "replaced",
            HaltNote.OTHER_OUTPUT, "continued in another output",
            HaltNote.IMPORTS_RESET, "later imports deleted");

    private TextHalts() {}

    static ControlRecord.Halt parseHalt(int partition, String reason) {
        HaltCause cause = parseCause(reason);
        var state = new RecoveryState(
                Stream.of(HaltNote.values())
                        .filter(note -> reason.contains(" [" + NOTE_LABELS.get(note) + "]"))
                        .toList(),
                findMatches(
                                " \\[state of commit (\\d+), hash (\\w+), changelog ([\\w-]+), claim (-?\\d+), rebuild start (-?\\d+)([^]]*)]",
                                reason)
                        .findFirst()
                        .map(TextHalts::parseStateSource),
                findMatches(" \\[reseed from commit (\\d+), offset (\\d+)]", reason)
                        .findFirst()
                        .map(match -> new RebuildStart(parseLong(match, 1), parseLong(match, 2))),
                findMatches(" \\[lost import at offset (\\d+), epoch (-?\\d+)]", reason)
                        .map(match -> new InputPosition(parseLong(match, 1), Integer.parseInt(match.group(2))))
                        .toList(),
                cause instanceof HaltCause.LostTopics ? Optional.of(new TreeMap<>()) : parseFormerIds(reason),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
        return new ControlRecord.Halt(partition, reason, cause, state);
    }

    private static HaltCause parseCause(String reason) {
        if (reason.startsWith("the changelog and the control topic were empty, but ")) {
            return new HaltCause.LostTopics();
        } else if (reason.startsWith("the changelog was recreated with copies of its records")) {
            return new HaltCause.MirroredChangelog();
        } else if (reason.contains("differs from the committed results")) {
            return new HaltCause.DifferingReplay();
        } else if (Stream.of("the disk is ahead of the log", "the disk holds ", "has lost commit")
                .anyMatch(reason::contains)) {
            return new HaltCause.LostCommits();
        }
        return findMatches("Compaction has removed unread records of (\\S+)-\\d+ ", reason)
                .findFirst()
                .<HaltCause>map(match -> new InputGap(match.group(1), parseGapKind(reason)))
                .orElse(new HaltCause.Unspecified());
    }

    private static InputGap.Kind parseGapKind(String reason) {
        if (reason.contains("Its processor is not that of materialize()")) {
            return InputGap.Kind.CUSTOM_TABLE;
        } else if (reason.contains("to load the table again")) {
            return InputGap.Kind.MATERIALIZED_TABLE;
        }
        return reason.contains("--skip-results") ? InputGap.Kind.INCOMPLETE_TABLE : InputGap.Kind.STREAM;
    }

    private static StateSource parseStateSource(MatchResult match) {
        SortedMap<String, Long> offsets = new TreeMap<>();
        SortedMap<String, UUID> topicIds = new TreeMap<>();
        findMatches(", (\\S+) at (-?\\d+)(?: of ([\\w-]+))?", match.group(6)).forEach(input -> {
            offsets.put(input.group(1), parseLong(input, 2));
            if (input.group(3) != null) {
                topicIds.put(input.group(1), UUID.fromString(input.group(3)));
            }
        });
        return new StateSource(
                parseLong(match, 1),
                match.group(2),
                UUID.fromString(match.group(3)),
                parseLong(match, 4),
                parseLong(match, 5),
                offsets,
                topicIds,
                Optional.empty(),
                Optional.empty());
    }

    private static Optional<SortedMap<String, UUID>> parseFormerIds(String reason) {
        if (!reason.contains(FORMER_IDS_PREFIX)) {
            return Optional.empty();
        }
        SortedMap<String, UUID> ids = new TreeMap<>();
        findMatches("([\\w.-]+)=([0-9a-f-]{36})", reason.substring(reason.lastIndexOf(FORMER_IDS_PREFIX)))
                .forEach(entry -> ids.put(entry.group(1), UUID.fromString(entry.group(2))));
        return Optional.of(ids);
    }

    private static Stream<MatchResult> findMatches(String regex, String text) {
        return Pattern.compile(regex).matcher(text).results();
    }

    private static long parseLong(MatchResult match, int group) {
        return Long.parseLong(match.group(group));
    }
}
