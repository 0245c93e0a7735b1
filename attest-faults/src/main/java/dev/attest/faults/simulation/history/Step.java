package dev.attest.faults.simulation.history;

import dev.attest.faults.simulation.workload.Result;
import dev.attest.store.CommitPoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A commit with the inputs that it covers. On an intact log a task's steps are a chain, and after damage a tree. */
public final class Step {
    final CommitPoint commit;
    final @Nullable Step parent;
    final SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs;
    final List<ConsumerRecord<byte[], byte[]>> outputs;
    List<ConsumerRecord<byte[], byte[]>> processedInputs = List.of();
    List<Result> results = List.of();

    @Nullable
    Step lastChild;

    /** {@code inputs} is empty for an operator's commit, and otherwise has every input topic. */
    Step(
            CommitPoint commit,
            @Nullable Step parent,
            SortedMap<String, List<ConsumerRecord<byte[], byte[]>>> inputs,
            List<ConsumerRecord<byte[], byte[]>> outputs) {
        this.commit = commit;
        this.parent = parent;
        this.inputs = inputs;
        this.outputs = outputs;
    }

    /** Returns the steps that lead to {@code last}, oldest first. */
    static List<Step> listLineage(@Nullable Step last) {
        List<Step> lineage = new ArrayList<>();
        for (Step step = last; step != null; step = step.parent) {
            lineage.add(step);
        }
        Collections.reverse(lineage);
        return lineage;
    }

    public @Nullable Step getParent() {
        return parent;
    }

    public CommitPoint getCommit() {
        return commit;
    }

    /** Returns the inputs whose calls this commit has. The position in a stage can pass a record before or after its call. */
    public List<ConsumerRecord<byte[], byte[]>> listInputs() {
        return processedInputs;
    }

    public List<Result> getResults() {
        return results;
    }
}
