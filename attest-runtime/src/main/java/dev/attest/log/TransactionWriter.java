package dev.attest.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;

/** The transactional producer of one session. */
public interface TransactionWriter extends AutoCloseable {
    /**
     * Commits one transaction, which has at least one changelog record. At most one call is in flight. Timeouts of the
     * commit request are retried without limit. After a failure the outcome is unknown and the writer is unusable.
     *
     * @return the offset of each of {@code changelogRecords}
     */
    CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> changelogRecords);

    /** Returns at once. A transaction in flight can still commit until the session is fenced. */
    @Override
    void close();
}
