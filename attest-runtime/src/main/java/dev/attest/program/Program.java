package dev.attest.program;

import dev.attest.api.Partitioner;
import dev.attest.api.StartPosition;
import dev.attest.log.Topics;
import dev.attest.store.CommitPoint;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An application's topics, stores and processing logic. Thread-safe. */
public interface Program {
    Topics getTopics();

    List<StoreDefinition> getStores();

    /** Returns the outputs in which a task writes only to its own partition, if they have one partition per task. */
    List<String> listPartitionPreservingOutputs();

    /** Returns whether an input starts where a handover says, instead of at its oldest record. */
    default boolean hasHeldInput() {
        return false;
    }

    /** Returns the start of the input {@code topic}, if the application gains that input with this program. */
    default StartPosition getStartPosition(String topic) {
        return StartPosition.OLDEST;
    }

    default boolean supportsErasure() {
        return false;
    }

    default Retirements getRetirements() {
        return Retirements.NONE;
    }

    /** Calls user code: the factories of the stores' serializers. */
    Semantics getSemantics();

    default boolean hasOrderedStages() {
        return false;
    }

    /** Returns the time for which ordered stages wait for an idle partition. */
    long getMaxDelayMs();

    /** Returns whether no result may depend on when a record arrives. */
    default boolean requiresDeterminism() {
        return false;
    }

    /** Returns the lowest feature level at which tasks can run. A starting worker raises the level to it, or is refused. */
    default FeatureLevel getMinFeatureLevel() {
        return FeatureLevel.MINIMUM;
    }

    /** Returns the {@linkplain StoreDefinition#isInternal internal} stores that a task needs after {@code progress}. */
    List<StoreDefinition> listInternalStores(FeatureLevel level, InputProgress progress);

    /** Returns this program with {@code stores}: its own, with any windows, and its internal ones. */
    Program withStores(List<StoreDefinition> stores);

    /** Returns the names of the stores that can hold rows of the input {@code topic}: none unless it is a table. */
    List<String> listTableStores(String topic);

    /** Returns this program without its dead-letter topic, unless that is among {@code names}. */
    Program retainDeadLetterTopic(Set<String> names);

    /** Returns {@link Partitioner#ANY} if the application does not check its partitioning. */
    Partitioner getPartitioner();

    /** Returns the inputs of which {@code progress} shows that murmur2 has not placed their keys. */
    List<String> listInputsWithOtherHash(InputProgress progress);

    /** Returns one entry for each store and each stage that uses it, unless that stage gives its records to every task. */
    List<StagedStore> listStagedStores();

    /** Returns whether an input can use stores that the {@link Semantics} do not attribute to it. */
    boolean hasUndeclaredUses();

    AppliedSettings getSettings();

    /** Starts one task on verified state. Calls no user code. */
    Execution startExecution(ExecutionContext context);

    /** Runs the query {@code name} on {@code state}, which is at {@code commit}, or empty if that is null. */
    TaskAnswer answerQuery(
            String name, byte[] key, int partition, int taskCount, StateReader state, @Nullable CommitPoint commit);

    /** Returns whether user code may run on unverified state, with its effects discarded. */
    boolean allowsDryRuns();

    /** Returns a source of executions for dry runs. They call user code only if {@link #allowsDryRuns}. Not thread-safe. */
    Function<ExecutionContext, Execution> createWarmUp();
}
