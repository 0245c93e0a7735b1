package dev.attest.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord.Halt;
import dev.attest.control.HaltNote;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.store.CommitPoint;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the halt of a replaced task at the end of its changelog too. No worker can derive that halt from the topics, so
 * it would end with a lost control topic. A later commit or a record without a value ends the copy. Workers skip both records.
 */
public final class HaltCopies {
    private static final byte[] KEY = "halt".getBytes(UTF_8);

    private HaltCopies() {}

    /** Requires that the task is fenced. The notes add to those of the present copy. */
    public static CompletableFuture<Long> appendCopy(Log log, String applicationId, Halt halt) {
        return log.append(
                new TopicPartition(Topics.createInternal(applicationId).getChangelog(), halt.partition()),
                KEY.clone(),
                ControlCodec.encodeValue(halt));
    }

    /** Call it after each commit for a halted task. */
    static void renewCopy(DamagedLog log, int task) {
        Halt halt = log.getControl().getTask(task).halt();
        if (halt != null && halt.hasNote(HaltNote.REPLACED)) {
            log.waitForResult(
                    "a copy of the halt of task " + task,
                    appendCopy(log.getWritingLog(), log.getTopics().applicationId(), halt));
        }
    }

    /** Call it before the halt is cleared. */
    static void removeCopy(DamagedLog log, int task) {
        if (log.hasNote(task, HaltNote.REPLACED)) {
            TopicPartition changelog = new TopicPartition(log.getTopics().getChangelog(), task);
            log.waitForResult("an append to " + changelog, log.getWritingLog().append(changelog, KEY.clone(), null));
        }
    }

    /** Adds a step for each copy that the control topic lacks. */
    static void restoreHalts(DamagedLog log) {
        for (int task = 0; task < log.getSource().getPartitionCount(); task++) {
            Halt copy = findCopy(log, task);
            if (copy != null) {
                log.addHalt(
                        new Halt(task, copy.reason()).withNotes(copy.recovery().notes()));
            }
        }
    }

    private static @Nullable Halt findCopy(DamagedLog log, int task) {
        CommitPoint last = log.getSource().findLastCommitPoint(task, 0);
        TopicPartition changelog = new TopicPartition(log.getTopics().getChangelog(), task);
        AtomicReference<@Nullable Halt> copy = new AtomicReference<>();
        var unused = new SummaryReader(log, changelog, record -> {
                    if (Arrays.equals(record.key(), KEY)) {
                        Halt earlier = copy.get();
                        Halt next = record.value() == null ? null : (Halt) ControlCodec.decodeValue(record.value());
                        copy.set(
                                earlier == null || next == null
                                        ? next
                                        : earlier.withNotes(next.recovery().notes()));
                    }
                    return null;
                })
                .readRecords(last == null ? 0 : last.offset(), log.fetchStableOffset(changelog), 1);
        return copy.get();
    }
}
