package dev.attest.recovery;

import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import dev.attest.store.StateDirectory;
import dev.attest.store.io.FileSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What the recovery actions need from their process. One thread calls it, and every method may block. */
public interface RecoveryEnvironment {
    String getApplicationId();

    /** Returns a new log for reading, which the caller closes. */
    Log connect();

    /** Returns a new source, which the caller closes. */
    default ChangelogSource openChangelog() {
        return new ChangelogSource(connect(), getApplicationId(), this::getScheduling);
    }

    /** Returns a new log that can fence and commit, which the caller closes. */
    Log connectForWriting(Topics topics);

    BlockingScheduling getScheduling();

    /** Returns the number of threads that may each use a {@linkplain #forkEnvironment fork}. */
    default int getMaxThreadCount() {
        return 1;
    }

    /** Returns an equal environment for the calling thread. */
    default RecoveryEnvironment forkEnvironment() {
        return this;
    }

    Clock getClock();

    RandomGenerator getRandom();

    FileSystem getFileSystem();

    /** Locks the application directory of a stopped worker, or throws a {@code StoreException} if it is in use. */
    StateDirectory lockDirectory(Path path);

    /** Throws {@link IllegalStateException} if a worker of the application is running. */
    void requireStoppedWorkers();

    /** Returns every transactional ID that the cluster knows. */
    List<String> listTransactionalIds();

    /** Returns the offsets of {@link Log#publishOffsets}. Each is a position that a task once committed. */
    Map<TopicPartition, Long> readPublishedOffsets();

    /** Returns the {@code retention.ms} of {@code topic}, or {@link Long#MAX_VALUE} if that is unlimited. */
    default long fetchRetentionMs(String topic) {
        return Long.MAX_VALUE;
    }

    /** Returns the job whose results the actions can read, or null. */
    @Nullable
    ResultFormat getResultFormat();

    /** Passes an empty directory to {@code action}, and deletes it afterwards. */
    void useScratchDirectory(Consumer<StateDirectory> action);

    void printLine(String line);
}
