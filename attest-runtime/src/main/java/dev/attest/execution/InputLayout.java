package dev.attest.execution;

import dev.attest.log.Topics;
import dev.attest.program.ExecutionContext;
import dev.attest.program.InputEnds;
import dev.attest.program.LogQueries;
import dev.attest.runtime.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The partitions of all inputs that one execution reads. */
final class InputLayout {
    private final List<InputPartitions> inputs = new ArrayList<>();
    private final Map<String, Integer> sourceCounts = new TreeMap<>();
    private final LogQueries queries;

    InputLayout(Topics topics, int taskCount, ExecutionContext context) {
        queries = context.queries();
        topics.inputs()
                .forEach(topic -> inputs.add(
                        new InputPartitions(topic, taskCount, topics.unkeyed().contains(topic), context)));
        topics.listSourceInputs()
                .forEach(topic -> sourceCounts.put(topic, getPartitions(topic).getPartitionCount()));
    }

    InputPartitions getPartitions(String topic) {
        return inputs.stream()
                .filter(input -> input.getTopic().equals(topic))
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether the worker has admitted further partitions, which only a new execution reads. */
    boolean isOutdated() {
        for (int index = 0; index < inputs.size(); index++) {
            InputPartitions input = inputs.get(index);
            if (queries.getInputPartitionCount(input.getTopic()) > input.getPartitionCount()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code ends} shows a record in a partition of {@code topic} that only a later execution reads. */
    boolean hasUnreadRecords(String topic, InputEnds.Topic ends) {
        return ends.offsets().stream()
                .skip(sourceCounts.getOrDefault(topic, Integer.MAX_VALUE))
                .anyMatch(offset -> offset > 0);
    }

    /** Succeeds only if a broker knows no further partition of any input. Otherwise the execution is about to end. */
    Request<Boolean> requestProbe() {
        return queries.probePartitionCounts(sourceCounts);
    }

    /** See {@link InputPartitions#checkEvidence}. */
    void checkEvidence(PartitionerEvidence evidence) {
        inputs.forEach(input -> input.checkEvidence(evidence));
    }
}
