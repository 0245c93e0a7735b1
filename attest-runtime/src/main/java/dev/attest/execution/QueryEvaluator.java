package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.CommittedState;
import dev.attest.api.Partitioner;
import dev.attest.api.QuerySpec;
import dev.attest.program.TaskAnswer;
import dev.attest.store.CommitPoint;
import org.jspecify.annotations.Nullable;

/** Runs an application's queries on the committed state of one task. */
record QueryEvaluator(Application application, int partition, int taskCount) {
    TaskAnswer answerQuery(String name, byte[] key, CommittedState state, @Nullable CommitPoint commit) {
        QuerySpec<?, ?> query = application.queries().stream()
                .filter(spec -> spec.name().equals(name))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("the owner of task " + partition + " has no query " + name));
        return new TaskAnswer(
                partition,
                state.getCommitSequence(),
                state.getInputOffsets(),
                findPartitioner(commit),
                computeValue(query, key, state));
    }

    private static <K, V> byte @Nullable [] computeValue(QuerySpec<K, V> query, byte[] key, CommittedState state) {
        V value = query.function().apply(state, query.keySerde().deserializer().deserialize(query.name(), key.clone()));
        byte[] bytes = value == null ? null : query.valueSerde().serializer().serialize(query.name(), value);
        return bytes == null ? null : bytes.clone();
    }

    private Partitioner findPartitioner(@Nullable CommitPoint commit) {
        Application.PartitionCheckBinding<?> check = application.partitionCheck();
        if (check == null || taskCount == 1 || commit == null) {
            return Partitioner.ANY;
        }
        // The evidence lacks the keys that get state after a repartition.
        if (application.inputs().stream().anyMatch(application::isStage)) {
            return Partitioner.ANY;
        }
        var evidence = new PartitionerEvidence(StatePartitionCheck.ATTRIBUTE_NAME, partition, taskCount);
        if (!evidence.loadAttribute(commit.header().progress().attributes())) {
            return Partitioner.ANY;
        }
        Partitioner learned = evidence.getPartitioner();
        return learned == null ? Partitioner.ANY : learned;
    }
}
