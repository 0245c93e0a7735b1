package dev.attest.recovery;

import dev.attest.control.Agreement;
import dev.attest.control.ControlAttributes;
import dev.attest.control.ControlRecord.InputStart;
import dev.attest.control.Definition;
import dev.attest.control.Definition.TopicRole;
import dev.attest.control.DefinitionHistory;
import dev.attest.control.HaltNote;
import dev.attest.log.InputNames;
import dev.attest.plan.Loss;
import dev.attest.plan.RefusalException;
import dev.attest.recovery.CopySource.Copy;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares a task's state with the definitions that have followed it, and with the workers', before its halt is cleared. */
final class ContextChecks {
    private ContextChecks() {}

    /** A worker that starts later meets the same check. Running ones have joined before the context was restored. */
    static void requireFittingWorkers(DamagedLog log, List<Integer> tasks) {
        if (!log.isRestore()
                || log.getControl().getAgreement() == null
                || tasks.stream().noneMatch(log::followsLostControlTopic)) {
            return;
        }
        DefinitionHistory history = DefinitionHistory.fromControl(log.getControl());
        var windows = Repin.streamPinnedStores(log).toList();
        List<Definition> definitions = log.getControl().getRoster().listDefinitions();
        List<String> objections = definitions.stream()
                .map(definition -> history.findObjection(definition, windows))
                .filter(Objects::nonNull)
                .toList();
        if (!objections.isEmpty() && objections.size() == definitions.size()) {
            throw new RefusalException("the workers cannot continue the restored application: " + objections.get(0)
                    + ". Restart them with its version and options, and run the command again. To shorten a window, run"
                    + " 'attest recover unpin-windows' instead");
        }
    }

    /** Adds what the task loses when it continues from {@code last} under the present definition. */
    static void addLosses(DamagedLog log, int task, @Nullable CommitHeader last, ResultPolicy policy) {
        Agreement agreement = log.getControl().getAgreement();
        if (agreement == null) {
            return;
        }
        InputProgress progress = last == null ? InputProgress.INITIAL : last.progress();
        List<Definition> workers = log.getControl().getRoster().listDefinitions();
        if (log.followsLostControlTopic(task)) {
            listInputs(Stream.concat(Stream.of(agreement.getDefinition()), workers.stream())).stream()
                    .filter(topic -> !hasPosition(progress, topic))
                    .flatMap(topic ->
                            Stream.ofNullable(log.getControl().getInputStarts().findResolvedStart(topic)))
                    .forEach(start -> addResolvedStart(log, task, start, policy));
        }
        if (last == null || !log.hasNote(task, HaltNote.DIVERGED)) {
            return;
        }
        List<Definition> later = Stream.concat(
                        agreement.streamReplacedDefinitions(last), Stream.of(agreement.getDefinition()))
                .toList();
        Predicate<String> isRead = topic -> agreement.getDefinition().isInput(topic)
                && (workers.isEmpty() || workers.stream().anyMatch(worker -> worker.isInput(topic)));
        listInputs(later.stream()).stream()
                .filter(topic -> !isRead.test(topic))
                .filter(topic -> later.stream().anyMatch(definition -> isStage(definition, topic))
                        || mayHaveUnreadRecords(log, task, topic, progress))
                .forEach(topic -> addRemovedInput(log, task, topic, policy.mayRepeat()));
    }

    /** As {@link #addLosses}, for the snapshot of another cluster. {@code history} ends with the workers' definition. */
    static void addFailoverLosses(DamagedLog log, Copy state, DefinitionHistory history) {
        int task = state.identity().partition();
        listInputs(history.definitions().stream()
                        .skip(Math.max(1, ControlAttributes.countDefinitions(state.commit())) - 1L))
                .stream()
                .filter(topic -> !history.getLast().isInput(topic))
                .forEach(topic -> addRemovedInput(log, task, topic, /* isAccepted= */ false));
        history.starts().stream()
                .filter(start -> !start.partitions().isEmpty()
                        && history.getLast().isInput(start.topic())
                        && !hasPosition(state.commit().progress(), start.topic()))
                .forEach(start -> log.addLoss(
                        Loss.Kind.INCOMPLETE_STATE,
                        task,
                        /* isAccepted= */ false,
                        "its snapshot precedes the start position of " + start.topic()
                                + ", so it also processes the mirrored records before that position. Repeat any erasure since that"
                                + " snapshot, because one that found no entry of its subject has left no tombstone"));
    }

    /** Returns the stages that the job has had at or after {@code commit}, or ever if that is null, and no longer has. */
    static SortedSet<String> listRemovedStages(DamagedLog log, @Nullable CommitHeader commit) {
        Agreement agreement = log.getControl().getAgreement();
        return agreement == null
                ? new TreeSet<>()
                : agreement
                        .streamReplacedDefinitions(commit)
                        .flatMap(earlier -> earlier.topics().keySet().stream().filter(topic -> isStage(earlier, topic)))
                        .filter(topic -> !agreement.getDefinition().isInput(topic))
                        .collect(Collectors.toCollection(TreeSet::new));
    }

    private static boolean isStage(Definition definition, String topic) {
        return definition.topics().get(topic) == TopicRole.INPUT_AND_OUTPUT;
    }

    private static SortedSet<String> listInputs(Stream<Definition> definitions) {
        return definitions
                .flatMap(definition -> definition.topics().keySet().stream().filter(definition::isInput))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static boolean hasPosition(InputProgress progress, String topic) {
        return progress.positions().keySet().stream().map(InputNames::getTopic).anyMatch(topic::equals);
    }

    private static boolean mayHaveUnreadRecords(DamagedLog log, int task, String topic, InputProgress progress) {
        return log.getPartitionCount(topic) == 0
                || !log.getTopicId(topic).equals(progress.topicIds().getOrDefault(topic, log.getTopicId(topic)))
                || log.listPartitions(topic, task).stream()
                        .anyMatch(input -> InputProbe.getOffsets(log, input).end()
                                > Math.max(0, FormerPositions.getOffset(progress, log.getName(input))));
    }

    private static void addRemovedInput(DamagedLog log, int task, String topic, boolean isAccepted) {
        log.addLoss(
                Loss.Kind.INCOMPLETE_STATE,
                task,
                isAccepted,
                "the job no longer reads " + topic + ", so the state lacks the records of it that the task has"
                        + " processed after its recovered commit");
    }

    private static void addResolvedStart(DamagedLog log, int task, InputStart start, ResultPolicy policy) {
        log.addLoss(
                Loss.Kind.MISSING_RESULTS,
                task,
                policy.mayRepeat(),
                "the start position of " + start.topic() + " was lost, and a worker has resolved it again. A time gives"
                        + " the former position. 'end' gives a later one, and the records in between stay without effect");
    }
}
