package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.program.ExecutionContext;
import java.util.List;

/** The parts of one execution that every {@link CallOrder} needs. */
record TaskParts(
        Application application,
        ExecutionContext context,
        TaskScope scope,
        List<InputRunner<?, ?>> inputs,
        TableGate tables,
        Scheduler scheduler,
        RecordCalls calls,
        Slices slices,
        ErasureRunner erasures) {}
