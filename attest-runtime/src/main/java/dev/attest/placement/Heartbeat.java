package dev.attest.placement;

import dev.attest.control.WireReader;
import dev.attest.control.WireWriter;
import dev.attest.control.WorkerId;
import dev.attest.store.CorruptionException;
import dev.attest.store.UnsupportedFormatException;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A record on the heartbeat topic. Its bytes are a format version and the components in declaration order, as {@link
 * WireWriter} writes them; an optional value is a list of at most one element.
 *
 * @param uptimeMs the sender's monotonic time since its start, which orders its heartbeats
 * @param stalledMs see {@link WorkerReport#stalledMs}
 * @param details present when they have changed, when the coordinator asks, and every few seconds
 */
record Heartbeat(
        WorkerId worker,
        long uptimeMs,
        State state,
        long stalledMs,
        @Nullable Details details) {
    private static final int FORMAT_VERSION = 1;

    /** The characters that the verdict reasons of one heartbeat share, which keeps it below Kafka's default size limit. */
    private static final int MAX_REASONS_LENGTH = 300_000;

    enum State {
        ACTIVE,
        LEAVING,
        EXITED
    }

    record Details(String workerName, String zone, int threadCount, List<CopyReport> copies) {}

    /** Returns whether two reports of a worker's copies differ in more than their offsets and counters. */
    static boolean hasStateChanged(List<CopyReport> previous, List<CopyReport> next) {
        if (previous.size() != next.size()) {
            return true;
        }
        for (int i = 0; i < next.size(); i++) {
            CopyReport before = previous.get(i);
            CopyReport after = next.get(i);
            if (before.partition() != after.partition()
                    || before.phase() != after.phase()
                    || before.isBlocked() != after.isBlocked()
                    || !Objects.equals(before.verdict(), after.verdict())) {
                return true;
            }
        }
        return false;
    }

    byte[] encode() {
        WireWriter writer = new WireWriter(FORMAT_VERSION);
        return writer.writeWorker(worker)
                .writeLong(uptimeMs)
                .writeEnum(state)
                .writeLong(stalledMs)
                .writeList(
                        Stream.ofNullable(details).toList(),
                        value -> writer.writeString(value.workerName())
                                .writeString(value.zone())
                                .writeLong(value.threadCount())
                                .writeList(
                                        value.copies(),
                                        copy -> writeCopy(
                                                writer,
                                                copy,
                                                MAX_REASONS_LENGTH
                                                        / value.copies().size())))
                .toByteArray();
    }

    private static void writeCopy(WireWriter writer, CopyReport copy, int maxReasonLength) {
        writer.writeLong(copy.partition())
                .writeEnum(copy.phase())
                .writeLong(copy.changelogOffset())
                .writeLong(copy.changelogLag())
                .writeLong(copy.inputLag())
                .writeList(
                        Stream.ofNullable(copy.verdict()).toList(),
                        verdict -> writer.writeEnum(verdict.kind())
                                .writeString(verdict.reason()
                                        .substring(0, Math.min(verdict.reason().length(), maxReasonLength))))
                .writeLong(copy.isBlocked() ? 1 : 0)
                .writeLong(copy.processedCount())
                .writeLong(copy.diskBytes());
    }

    /**
     * Decodes a record value.
     *
     * @throws CorruptionException if it is malformed
     * @throws UnsupportedFormatException if it has another format version
     */
    static Heartbeat decode(byte @Nullable [] value) {
        WireReader reader = new WireReader("heartbeat", value == null ? new byte[0] : value, FORMAT_VERSION);
        Heartbeat heartbeat = new Heartbeat(
                reader.readWorker(),
                reader.readLong(),
                reader.readEnum(State.class),
                reader.readLong(),
                reader.readList(() -> readDetails(reader)).stream().findFirst().orElse(null));
        reader.checkEnd();
        return heartbeat;
    }

    private static Details readDetails(WireReader reader) {
        Details details = new Details(
                reader.readString(), reader.readString(), reader.readCount(), reader.readList(() -> readCopy(reader)));
        if (details.threadCount() == 0) {
            throw new CorruptionException("heartbeat has threadCount 0; expected at least 1");
        }
        return details;
    }

    private static CopyReport readCopy(WireReader reader) {
        return new CopyReport(
                reader.readCount(),
                reader.readEnum(PhaseName.class),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readList(() -> new Verdict(reader.readEnum(Verdict.Kind.class), reader.readString())).stream()
                        .findFirst()
                        .orElse(null),
                reader.readLong() != 0,
                reader.readLong(),
                reader.readLong());
    }
}
