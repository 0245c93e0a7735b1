package dev.attest.changelog;

import dev.attest.log.Log;
import dev.attest.runtime.Scheduling;
import org.apache.kafka.common.TopicPartition;

/** One task's changelog partition, for a caller that needs no reader. */
public interface ChangelogAccess {
    TopicPartition partition();

    Log log();

    Scheduling scheduling();
}
