package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.Event;
import dev.attest.payments.Payments;
import dev.attest.program.TaskAnswer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sends queries to all workers, and checks that each answer reflects every commit that was visible before its query. */
final class QueryLoad {
    private static final int ROUND_COUNT = 30;
    private static final long MAX_GAP_MS = 500;

    private final Environment environment;
    private final Fleet fleet;
    private final Map<Integer, NavigableMap<Long, Long>> sequencesByOffset = new HashMap<>();

    QueryLoad(Environment environment, Fleet fleet) {
        this.environment = environment;
        this.fleet = fleet;
        environment.recorder().addInvariant(event -> {
            if (event instanceof Event.Committed committed) {
                getSequences(committed.partition())
                        .put(
                                committed.commit().offset(),
                                committed.commit().header().sequence());
            }
        });
    }

    void sendQueries() {
        long delayMs = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            delayMs += environment.scheduler().drawLogUniform(MAX_GAP_MS);
            environment
                    .scheduler()
                    .schedule(delayMs, () -> fleet.listProcesses().forEach(this::sendQuery));
        }
    }

    private void sendQuery(WorkerProcess process) {
        int partition = environment.drawPartition();
        long stableOffset = environment
                .getPartition(environment.getTopics().getChangelog(), partition)
                .getLastStableOffset();
        Map.Entry<Long, Long> visible = getSequences(partition).lowerEntry(stableOffset);
        long expectedSequence = visible == null ? 0 : visible.getValue();
        var unused = process.runQuery(Payments.TOTALS_QUERY.name(), new byte[] {'m'}, partition)
                .thenAccept(answers -> checkAnswers(process, answers, expectedSequence));
    }

    private void checkAnswers(WorkerProcess process, List<TaskAnswer> answers, long expectedSequence) {
        for (TaskAnswer answer : answers) {
            String detail = process.getName() + " answered from commit " + answer.commitSequence() + " of task "
                    + answer.partition() + " after commit " + expectedSequence + " was visible";
            environment.recorder().note("query answered", detail);
            if (answer.commitSequence() < expectedSequence) {
                environment.recorder().recordViolation("QueriesAreCurrent", detail, null);
            }
        }
    }

    private NavigableMap<Long, Long> getSequences(int partition) {
        return sequencesByOffset.computeIfAbsent(partition, key -> new TreeMap<>());
    }
}
