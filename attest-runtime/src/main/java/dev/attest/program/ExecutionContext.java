package dev.attest.program;

import dev.attest.log.LogDescription;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import dev.attest.store.InputProgress;
import dev.attest.store.WriteBuffer;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;

/**
 * What an execution may use.
 *
 * @param progress the last commit's progress; an input without a position starts at its log start
 * @param wakeup schedules a step of the task's thread
 * @param offsetLookup asks the leader of a partition for its offsets
 */
public record ExecutionContext(
        int partition,
        WriteBuffer state,
        InputProgress progress,
        LogReader reader,
        LogDescription description,
        Clock clock,
        Runnable wakeup,
        Function<TopicPartition, Request<OffsetRange>> offsetLookup) {}
