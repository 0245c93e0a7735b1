package dev.attest.placement;

import dev.attest.control.ControlRecord;
import dev.attest.control.WireReader;
import dev.attest.control.WireWriter;
import dev.attest.control.WorkerId;
import dev.attest.store.CorruptionException;
import dev.attest.store.UnsupportedFormatException;
import java.util.List;

/**
 * The payload of a beacon: a format version and the components in declaration order, as {@link WireWriter} writes them.
 * The last two are the upper and lower 32 bits of one integer, which a release without terms passes on.
 *
 * @param succession the coordinator, which wrote the beacon, and then its deputies
 * @param epochMs the coordinator's wall clock, from which a starting worker estimates the beacon's age
 * @param term grows with each takeover
 * @param reportRequestId changes when every worker should send its details
 */
record Leadership(List<WorkerId> succession, int workerCount, long epochMs, int term, int reportRequestId) {
    private static final int FORMAT_VERSION = 1;

    /** Returns whether this beacon counts after {@code earlier}, which precedes it in the log. */
    boolean supersedes(Leadership earlier) {
        return term >= earlier.term;
    }

    ControlRecord.Beacon encode() {
        WireWriter writer = new WireWriter(FORMAT_VERSION);
        return new ControlRecord.Beacon(writer.writeList(succession, writer::writeWorker)
                .writeLong(workerCount)
                .writeLong(epochMs)
                .writeLong(((long) term << Integer.SIZE) | Integer.toUnsignedLong(reportRequestId))
                .toByteArray());
    }

    /**
     * Decodes a beacon.
     *
     * @throws CorruptionException if it is malformed
     * @throws UnsupportedFormatException if it has another format version
     */
    static Leadership decode(ControlRecord.Beacon beacon) {
        WireReader reader = new WireReader("beacon", beacon.payload(), FORMAT_VERSION);
        List<WorkerId> succession = reader.readList(reader::readWorker);
        int workerCount = reader.readCount();
        long epochMs = reader.readLong();
        long counters = reader.readLong();
        reader.checkEnd();
        return new Leadership(succession, workerCount, epochMs, (int) (counters >> Integer.SIZE), (int) counters);
    }
}
