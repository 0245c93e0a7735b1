package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A region whose results a {@link PaymentLedger} checks. */
final class Region extends SimulatedRegion {
    private final Map<Integer, List<Integer>> mirroredNumbersByTask = new HashMap<>();

    Region(Environment template, Workload workload) {
        super(template, workload);
    }

    /** Notes that the mirror has written all present results. */
    void markMirroredResults() {
        IntStream.range(0, getTaskCount())
                .forEach(task -> mirroredNumbersByTask.put(task, PaymentLedger.listNumbers(readRecords(OUTPUT, task))));
    }

    private List<Integer> listExpectedNumbers(int task) {
        return PaymentLedger.listExpectedNumbers(
                mirroredNumbersByTask.getOrDefault(task, List.of()),
                listMirroredPartitions().stream()
                        .filter(partition ->
                                partition.topic().equals(INPUT) && partition.partition() % getTaskCount() == task)
                        .flatMap(partition -> readRecords(INPUT, partition.partition()).stream())
                        .toList());
    }

    boolean hasAllResults() {
        return IntStream.range(0, getTaskCount())
                .allMatch(task -> readRecords(OUTPUT, task).size()
                        >= listExpectedNumbers(task).size());
    }

    /** Checks that each record of the input has exactly one result, and that every result is right. */
    void checkResults(PaymentLedger ledger) {
        boolean hasAddedPartitions = listMirroredPartitions().size() > 2 * getTaskCount();
        for (int task = 0; task < getTaskCount(); task++) {
            var numbers = assertThat(PaymentLedger.listNumbers(readRecords(OUTPUT, task)))
                    .as("task %d of %s", task, fleet.describeWorkers());
            if (hasAddedPartitions) {
                numbers.containsExactlyInAnyOrderElementsOf(listExpectedNumbers(task));
            } else {
                numbers.isEqualTo(listExpectedNumbers(task));
            }
            ledger.checkResults(readRecords(OUTPUT, task));
        }
    }
}
