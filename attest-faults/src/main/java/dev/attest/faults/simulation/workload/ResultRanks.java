package dev.attest.faults.simulation.workload;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The order in which one task has written its results. All models of the task share it, and present each result again when they replay a commit. */
final class ResultRanks {
    private final IdentityHashMap<ConsumerRecord<byte[], byte[]>, Integer> ranksByResult = new IdentityHashMap<>();
    private final Map<Integer, Integer> ranksByPayment = new HashMap<>();

    void addResult(ConsumerRecord<byte[], byte[]> result) {
        ranksByResult.putIfAbsent(result, ranksByResult.size());
        ranksByPayment.put(PaymentsWorkload.getIndex(result), ranksByResult.get(result));
    }

    /** Returns the rank of the result that was presented last for {@code input}, or -1. */
    int getRank(ConsumerRecord<byte[], byte[]> input) {
        return ranksByPayment.getOrDefault(PaymentsWorkload.getIndex(input), -1);
    }
}
