package dev.attest.bench.system;

import java.util.List;
import org.apache.kafka.clients.admin.Admin;

/** An implementation of the payments job. */
public interface SystemUnderTest {
    /** Returns the label in reports. */
    String name();

    /** Returns the command that runs one worker in the foreground. */
    List<String> createCommand(WorkerSpec spec);

    /** Returns the topics from which a lost disk is rebuilt. */
    List<String> listChangelogTopics(Job job);

    /** Returns whether several workers can share a job and rebuild each other's state. */
    default boolean isDistributed() {
        return true;
    }

    Assignment readAssignment(Job job, Admin admin);
}
