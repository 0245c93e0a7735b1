package dev.attest.program;

import dev.attest.api.Setting;
import dev.attest.store.CommitField;
import dev.attest.store.InputProgress;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings under which a task has processed its input. Each commit has them, so that they bind after the loss of the control
 * topic and after a restore ({@code journal/input-formats.md}).
 */
public record AppliedSettings(SortedMap<String, Setting> byName) {
    public static final AppliedSettings NONE = new AppliedSettings(Collections.emptySortedMap());

    private static final CommitField<AppliedSettings> FIELD = new CommitField<>(23, AppliedSettings.class);

    /** Describes a difference from {@code previous} that changes a result at a stream time up to {@code timeMs}, or returns null. */
    public @Nullable String findConflict(AppliedSettings previous, long timeMs) {
        return streamChangedNames(previous)
                .filter(name -> Stream.of(byName.get(name), previous.byName.get(name))
                        .anyMatch(setting -> setting != null && setting.startTimeMs() <= timeMs))
                .map(name -> describeChange(name, previous))
                .findFirst()
                .orElse(null);
    }

    /** Describes each difference from {@code previous}. */
    public Stream<String> describeChanges(AppliedSettings previous) {
        return streamChangedNames(previous).map(name -> describeChange(name, previous));
    }

    /** Returns the former and the new start time of each setting that differs from {@code previous}. */
    public List<Long> listChangedStartTimesMs(AppliedSettings previous) {
        return streamChangedNames(previous)
                .flatMap(name -> Stream.of(byName.get(name), previous.byName.get(name)))
                .filter(Objects::nonNull)
                .map(Setting::startTimeMs)
                .toList();
    }

    private Stream<String> streamChangedNames(AppliedSettings previous) {
        return Stream.concat(byName.keySet().stream(), previous.byName.keySet().stream())
                .distinct()
                .filter(name -> !Objects.equals(byName.get(name), previous.byName.get(name)));
    }

    private String describeChange(String name, AppliedSettings previous) {
        return "changes the setting " + name + " (was: " + Objects.toString(previous.byName.get(name), "none")
                + "; now: " + Objects.toString(byName.get(name), "none") + ")";
    }

    /** Throws a refusal unless a replay under these settings would give the results that have led to {@code progress}. */
    public void checkProgress(InputProgress progress) {
        AppliedSettings stored = progress.findField(FIELD);
        // An operator's first commit has no field either.
        if (stored == null && progress.streamTimeMs() == 0) {
            return;
        }
        String conflict = findConflict(Objects.requireNonNullElse(stored, NONE), progress.streamTimeMs());
        if (conflict != null) {
            throw ProcessingException.createRefusal(
                    "this version of the application " + conflict
                            + " for input that the task has processed. Stop all workers, run 'attest upgrade remove --absent', and start them with the former settings");
        }
    }

    public InputProgress saveField(InputProgress progress) {
        if (!byName.isEmpty()) {
            return progress.withField(FIELD, this);
        }
        return progress.fields().findField(FIELD.tag()) == null
                ? progress
                : progress.withFields(progress.fields().withoutField(FIELD.tag()));
    }
}
