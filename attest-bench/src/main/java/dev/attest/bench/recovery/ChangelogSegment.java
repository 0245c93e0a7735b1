package dev.attest.bench.recovery;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Writes a broker's log segment, with one transactional batch and one marker for each commit. */
final class ChangelogSegment implements Closeable {
    /** Above any ID that the brokers assign. */
    private static final long FIRST_PRODUCER_ID = 1L << 40;

    /** As the worker does, a batch is compressed only if that saves a tenth. */
    private static final double MAX_COMPRESSED_SHARE = 0.9;

    private final Path path;
    private final WritableByteChannel output;
    private final int leaderEpoch;
    private long nextOffset;
    private long commitCount;

    /** Creates the segment that starts at {@code baseOffset} in {@code directory}. */
    ChangelogSegment(Path directory, long baseOffset, int leaderEpoch) throws IOException {
        this.leaderEpoch = leaderEpoch;
        nextOffset = baseOffset;
        path = Files.createDirectories(directory).resolve("%020d.log".formatted(baseOffset));
        output = Channels.newChannel(new BufferedOutputStream(Files.newOutputStream(path), 1 << 20));
    }

    Path getPath() {
        return path;
    }

    /** Appends one transaction and returns the offset of the first of {@code parts}. */
    long appendCommit(List<byte[]> parts) throws IOException {
        long offset = nextOffset;
        long timestampMs = System.currentTimeMillis();
        long producerId = FIRST_PRODUCER_ID + commitCount / Short.MAX_VALUE;
        short epoch = (short) (commitCount++ % Short.MAX_VALUE);
        SimpleRecord[] records =
                parts.stream().map(part -> new SimpleRecord(timestampMs, part)).toArray(SimpleRecord[]::new);
        MemoryRecords plain = MemoryRecords.withTransactionalRecords(
                offset, Compression.NONE, producerId, epoch, 0, leaderEpoch, records);
        MemoryRecords compressed = MemoryRecords.withTransactionalRecords(
                offset, Compression.lz4().build(), producerId, epoch, 0, leaderEpoch, records);
        output.write(
                (compressed.sizeInBytes() < MAX_COMPRESSED_SHARE * plain.sizeInBytes() ? compressed : plain).buffer());
        nextOffset += records.length;
        EndTransactionMarker marker = new EndTransactionMarker(ControlRecordType.COMMIT, 0);
        output.write(MemoryRecords.withEndTransactionMarker(
                        nextOffset++, timestampMs, leaderEpoch, producerId, (short) (epoch + 1), marker)
                .buffer());
        return offset;
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
