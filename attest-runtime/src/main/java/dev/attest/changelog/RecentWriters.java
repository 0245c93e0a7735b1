package dev.attest.changelog;

import dev.attest.control.WireReader;
import dev.attest.control.WireWriter;
import dev.attest.store.error.StoreException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * The writers of the last commit that a reader has read, and of the barriers after it. Each of these records has a
 * <em>control epoch</em>: a leader epoch of the control topic in which its writer's claim was live.
 */
public final class RecentWriters {
    private static final String HEADER_KEY = "e";
    private static final int FORMAT_VERSION = 1;

    private record Writer(UUID sessionId, int controlEpoch) {}

    private final Set<Writer> barrierWriters = new LinkedHashSet<>();
    private long commitOffset = -1;
    private int commitEpoch;

    /** Returns the header of a commit's last part. A commit without it has control epoch 0. */
    public static Header encodeHeader(int controlEpoch) {
        return new RecordHeader(
                HEADER_KEY,
                new WireWriter(FORMAT_VERSION).writeLong(controlEpoch).toByteArray());
    }

    private static int decodeHeader(Headers headers) {
        Header header = headers.lastHeader(HEADER_KEY);
        try {
            return header == null || header.value() == null
                    ? 0
                    : new WireReader("control epoch header", header.value(), FORMAT_VERSION).readCount();
        } catch (StoreException e) {
            return 0;
        }
    }

    /** {@code offset} is that of any part of the commit, and {@code headers} are those of its last part. */
    public void addCommit(long offset, Headers headers) {
        commitOffset = offset;
        commitEpoch = decodeHeader(headers);
        barrierWriters.clear();
    }

    /** Ignores {@code record} unless it is a barrier that names its session. */
    public void addBarrier(ConsumerRecord<byte[], byte[]> record) {
        Barrier barrier = Barrier.decodeRecord(record);
        if (barrier != null) {
            barrierWriters.add(new Writer(barrier.sessionId(), barrier.controlEpoch()));
        }
    }

    /** Returns the offset of the last commit if its epoch is not {@code controlEpoch}, or -1. */
    public long findCommitOfOtherEpoch(int controlEpoch) {
        return commitEpoch == controlEpoch ? -1 : commitOffset;
    }

    /** Returns the sessions of the barriers whose epoch is not {@code controlEpoch}. */
    public List<UUID> listSessionsOfOtherEpochs(int controlEpoch) {
        return barrierWriters.stream()
                .filter(writer -> writer.controlEpoch() != controlEpoch)
                .map(Writer::sessionId)
                .toList();
    }
}
