package dev.attest.program;

import dev.attest.log.Topics;
import dev.attest.store.StoreDefinition;
import java.util.List;

/** An application's topics, stores and processing logic. Thread-safe. */
public interface Program {
    Topics getTopics();

    List<StoreDefinition> getStores();

    /** Starts one task on verified state. Calls no user code. */
    Execution startExecution(ExecutionContext context);
}
