package dev.attest.cli.recover;

import dev.attest.control.ControlRecord;
import java.util.List;
import java.util.Objects;

/** Clears published halts. Each copy is then verified again, and halts again if the cause remains. */
final class Resume {
    private Resume() {}

    static void clearHalts(DamagedLog log, List<Integer> partitions, boolean mayRepeatResults) {
        List<Integer> empty = mayRepeatResults
                ? List.of()
                : partitions.stream()
                        .filter(partition -> log.findLastCommit(partition) == null)
                        .toList();
        if (!empty.isEmpty()) {
            throw new IllegalStateException(
                    "the changelog has no commit of tasks " + empty
                            + ", so they would start without state and read their input again. Reseed them first, or pass --repeat-results");
        }
        for (int partition : partitions) {
            ControlRecord halt =
                    Objects.requireNonNull(log.getControl().getTask(partition).halt());
            log.applyChange(
                    "clear the halt of task " + partition,
                    () -> log.getControlWriter().appendTombstone(halt).join());
        }
    }
}
