package dev.attest.faults.chaos;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What producers sent and were told, and what a {@code read_committed} reader received. A header carries each send's ID
 * to its result, so the check relies neither on the input topic nor on the offsets that results report.
 */
record ClientHistory(List<Send> sends, List<Observation> observations) {
    static final String SEND_ID_HEADER = "send-id";

    enum Outcome {
        COMMITTED,
        ABORTED,
        /** The producer got an error that leaves both outcomes possible. */
        UNKNOWN
    }

    /** One input record. {@code partition} and {@code offset} are those of the acknowledgement, or -1. */
    record Send(long id, int partition, long offset, Outcome outcome) {}

    /** One output record. {@code inputOffset} is the offset that its value names. */
    record Observation(long sendId, int partition, long outputOffset, long inputOffset, int valueHash) {}

    /** Returns a message for each breach of promise 1 (exactly once) or promise 2 (order, no aborted reads). */
    List<String> findViolations() {
        List<String> violations = new ArrayList<>();
        Map<Long, Send> unanswered = new HashMap<>();
        sends.forEach(send -> unanswered.put(send.id(), send));
        Map<Integer, Long> lastInputOffsets = new HashMap<>();
        for (Observation observation : observations) {
            Send send = unanswered.remove(observation.sendId());
            if (send == null) {
                violations.add("repeated result, or one of no input: " + observation);
            } else if (send.outcome() == Outcome.ABORTED) {
                violations.add("result of aborted input: " + observation);
            } else if (send.offset() >= 0
                    && (send.partition() != observation.partition() || send.offset() != observation.inputOffset())) {
                violations.add("result with another position than " + send + ": " + observation);
            }
            Long lastOffset = lastInputOffsets.put(observation.partition(), observation.inputOffset());
            if (lastOffset != null && lastOffset > observation.inputOffset()) {
                violations.add("result out of order, after input offset " + lastOffset + ": " + observation);
            }
        }
        unanswered.values().stream()
                .filter(send -> send.outcome() == Outcome.COMMITTED)
                .forEach(send -> violations.add("no result for " + send));
        return violations;
    }

    long countSends(Outcome outcome) {
        return sends.stream().filter(send -> send.outcome() == outcome).count();
    }
}
