package dev.attest.bench.system;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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

    /** Returns the script that runs {@code load --import}, if the system can import IDs. */
    default Optional<Path> findImporter() {
        return Optional.empty();
    }

    /** {@code logFile} is free for the reader's use. */
    AssignmentReader openAssignmentReader(Job job, Admin admin, Path logFile);
}
