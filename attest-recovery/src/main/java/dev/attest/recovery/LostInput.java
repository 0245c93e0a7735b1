package dev.attest.recovery;

import dev.attest.control.Definition;
import dev.attest.control.InputRange;
import dev.attest.control.RecoveryState.StateSource;
import dev.attest.log.InputNames;
import dev.attest.plan.Loss;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** Finds input that lost commits had processed and that its topic has lost too, so that only its producer can send it again. */
final class LostInput {
    private LostInput() {}

    /** Adds the loss of such input that the copy at {@code disk} has, and the log's state at {@code last} lacks. */
    static void checkCopy(DamagedLog log, int task, InputProgress disk, CommitHeader last) {
        disk.positions().forEach((topic, position) -> {
            TopicPartition input = InputNames.parseName(topic, task);
            if (isExternalInput(log, input, disk) && !FormerPositions.isFormer(position)) {
                InputPosition unread = InputProbe.findFirstUnread(log, input, position);
                addLoss(log, input, last, unread == null ? 0 : unread.offset(), position.offset());
            }
        });
    }

    /** Like {@link #checkCopy}, for the consumer group's offsets. They have no leader epoch, so they show only a shorter input. */
    static void checkPublishedOffsets(DamagedLog log, int task, CommitHeader last) {
        log.findLaterPublishedOffsets(task, last.progress()).forEach((topic, offset) -> {
            TopicPartition input = InputNames.parseName(topic, task);
            if (isExternalInput(log, input, last.progress())) {
                addLoss(log, input, last, InputProbe.getOffsets(log, input).end(), offset);
            }
        });
    }

    /** Imports and stages have checks of their own, and so has a recreated topic. */
    private static boolean isExternalInput(DamagedLog log, TopicPartition input, InputProgress progress) {
        var topic = log.getDescription().topics().get(input.topic());
        var agreement = log.getControl().getAgreement();
        LostImports imports = LostImports.forTask(log, log.getTask(input));
        return topic != null
                && topic.id().equals(progress.topicIds().get(input.topic()))
                && (imports == null || !imports.partition().equals(input))
                && (agreement == null
                        || agreement.getDefinition().topics().get(input.topic()) == Definition.TopicRole.INPUT);
    }

    /** An operator's commit can have moved the position back, while the state has kept that input. */
    static long findStateOffset(DamagedLog log, TopicPartition input, InputProgress progress) {
        StateSource source = log.findStateSource(log.getTask(input));
        return Math.max(
                FormerPositions.getOffset(progress, log.getName(input)),
                source == null ? 0 : source.offsets().getOrDefault(log.getName(input), 0L));
    }

    private static void addLoss(
            DamagedLog log, TopicPartition input, CommitHeader last, long startOffset, long endOffset) {
        long firstOffset = Math.max(startOffset, findStateOffset(log, input, last.progress()));
        if (firstOffset < endOffset) {
            log.addImpliedLoss(
                    new Loss(
                            Loss.Kind.INCOMPLETE_STATE,
                            log.getTask(input),
                            List.of(new InputRange(input.topic(), input.partition(), firstOffset, endOffset)),
                            "lost commits had processed the records that had those offsets, and the input has lost them too. Send them again"));
        }
    }
}
