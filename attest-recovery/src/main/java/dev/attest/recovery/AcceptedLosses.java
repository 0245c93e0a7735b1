package dev.attest.recovery;

import dev.attest.control.InputRange;
import dev.attest.control.LossLedger;
import dev.attest.plan.Loss;
import java.util.List;
import java.util.stream.Stream;

/** The losses of one halted task that the present plan prints, or that an earlier plan has printed. */
record AcceptedLosses(List<LossLedger.Entry> entries) {
    static AcceptedLosses findLosses(DamagedLog log, int task) {
        return new AcceptedLosses(log.getRecovery(task)
                .getLedger()
                .withLosses(listEntries(log.listCoveringLosses(), task))
                .losses());
    }

    /** Adds the losses of the present plan to the halts of their tasks. */
    static void recordLosses(DamagedLog log) {
        for (int task : log.selectHalted(List.of())) {
            List<LossLedger.Entry> added = listEntries(log.listCoveringLosses(), task);
            log.updateRecovery(task, state -> state.withLedger(state.getLedger().withLosses(added)));
        }
    }

    static List<LossLedger.Entry> listEntries(List<Loss> losses, int task) {
        return losses.stream()
                .filter(loss -> loss.task() == task || loss.task() == Loss.ALL_TASKS)
                .map(loss -> new LossLedger.Entry(loss.kind().name(), loss.inputs()))
                .toList();
    }

    /** Returns whether a loss of {@code kind}, or unverified results, are accepted for all input. */
    boolean coversAllInput(Loss.Kind kind) {
        return entries.stream()
                .anyMatch(entry -> entry.inputs().isEmpty()
                        && (entry.kind().equals(kind.name())
                                || entry.kind().equals(Loss.Kind.UNVERIFIED_RESULTS.name())));
    }

    /** Returns the parts of {@code range} for which no loss of {@code kind} is accepted. */
    List<InputRange> listUncoveredRanges(Loss.Kind kind, InputRange range) {
        List<InputRange> parts =
                coversAllInput(kind) || range.startOffset() >= range.endOffset() ? List.of() : List.of(range);
        for (LossLedger.Entry entry : entries) {
            for (InputRange accepted : entry.kind().equals(kind.name()) ? entry.inputs() : List.<InputRange>of()) {
                parts = parts.stream()
                        .flatMap(part -> subtractRange(part, accepted))
                        .toList();
            }
        }
        return parts;
    }

    private static Stream<InputRange> subtractRange(InputRange range, InputRange removed) {
        if (!range.topic().equals(removed.topic()) || range.partition() != removed.partition()) {
            return Stream.of(range);
        }
        return Stream.of(
                        new InputRange(
                                range.topic(),
                                range.partition(),
                                range.startOffset(),
                                Math.min(range.endOffset(), removed.startOffset())),
                        new InputRange(
                                range.topic(),
                                range.partition(),
                                Math.max(range.startOffset(), removed.endOffset()),
                                range.endOffset()))
                .filter(part -> part.startOffset() < part.endOffset());
    }
}
