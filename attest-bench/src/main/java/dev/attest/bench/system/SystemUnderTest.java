package dev.attest.bench.system;

import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;

/** An implementation of the payments job. */
public interface SystemUnderTest {
    /** Returns the label in reports. */
    String name();

    /** Returns the command that runs one worker in the foreground. */
    List<String> createCommand(WorkerSpec spec);

    /** Returns the command that runs this system's main class of a library job. It takes further {@code name=value} arguments. */
    default List<String> createLibraryCommand(Class<?> attestClass, Class<?> streamsClass, Path temporaryDirectory) {
        throw new IllegalArgumentException("system " + name() + " implements only the payments job");
    }

    /** Returns the topics from which a lost disk is rebuilt. */
    List<String> listChangelogTopics(Job job);

    /** Returns whether several workers can share a job and rebuild each other's state. */
    default boolean isDistributed() {
        return true;
    }

    /** Returns whether the benchmark can add IDs to the state without processing payments. */
    default boolean canImportIds() {
        return true;
    }

    /** {@code logFile} is free for the reader's use, and is a sibling of the workers' state directories. */
    AssignmentReader openAssignmentReader(Job job, Admin admin, Path logFile);
}
