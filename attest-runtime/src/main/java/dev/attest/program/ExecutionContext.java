package dev.attest.program;

import dev.attest.log.LogDescription;
import dev.attest.log.LogReader;
import dev.attest.runtime.Clock;
import dev.attest.store.InputProgress;
import dev.attest.store.WriteBuffer;

/**
 * What an execution may use.
 *
 * @param progress the last commit's progress; an input without a position starts at its log start
 * @param wakeup schedules a step of the task's thread
 */
public record ExecutionContext(
        int partition,
        WriteBuffer state,
        InputProgress progress,
        LogReader reader,
        LogDescription description,
        Clock clock,
        Runnable wakeup,
        LogQueries queries) {}
