package dev.attest.recovery;

import java.util.List;

/** Ends a torn transaction of which Kafka has deleted aborted records. */
public final class CompleteTransaction {
    private CompleteTransaction() {}

    /** Commits what is left of each halted task's torn transaction. The deleted results stay missing. */
    public static void commitRemainders(DamagedLog log, List<Integer> partitions) {
        for (int partition : partitions) {
            log.applyChange(
                    "commit the remaining records of any torn transaction of task " + partition,
                    () -> new OperatorSession(log, partition, /* acceptsLoss= */ true).close());
        }
    }
}
