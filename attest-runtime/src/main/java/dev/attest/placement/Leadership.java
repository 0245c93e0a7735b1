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
 *
 * @param succession the coordinator, which wrote the beacon, and then its deputies
 * @param epochMs the coordinator's wall clock, from which a starting worker estimates the beacon's age
 * @param reportRequestId changes when every worker should send its details
 */
record Leadership(List<WorkerId> succession, int workerCount, long epochMs, long reportRequestId) {
    private static final int FORMAT_VERSION = 1;

    ControlRecord.Beacon encode() {
        WireWriter writer = new WireWriter(FORMAT_VERSION);
        return new ControlRecord.Beacon(writer.writeList(succession, writer::writeWorker)
                .writeLong(workerCount)
                .writeLong(epochMs)
                .writeLong(reportRequestId)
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
        Leadership leadership = new Leadership(
                reader.readList(reader::readWorker), reader.readCount(), reader.readLong(), reader.readLong());
        reader.checkEnd();
        return leadership;
    }
}
