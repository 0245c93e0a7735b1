package dev.attest.program;

import dev.attest.log.Topics;
import dev.attest.store.StoreDefinition;
import java.util.List;
import java.util.function.Function;

/** An application's topics, stores and processing logic. Thread-safe. */
public interface Program {
    Topics getTopics();

    List<StoreDefinition> getStores();

    /** Starts one task on verified state. Calls no user code. */
    Execution startExecution(ExecutionContext context);

    /** Returns a source of executions that use the stores and outputs, but never call user code. Not thread-safe. */
    Function<ExecutionContext, Execution> createWarmUp();
}
