package dev.attest.membership;

import dev.attest.control.WireReader;
import dev.attest.control.WireWriter;
import dev.attest.control.WorkerId;
import dev.attest.runtime.Speed;
import dev.attest.runtime.Stall;
import dev.attest.store.FeatureLevel;
import dev.attest.store.TransferProgress;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.TaggedFields.Tag;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A record on the heartbeat topic. Its bytes are a format version and the components in declaration order, as {@link
 * WireWriter} writes them; an optional value is a list of at most one element. Version 2 adds tagged fields.
 *
 * @param uptimeMs the sender's monotonic time since its start, which orders its heartbeats
 * @param stalledMs see {@link WorkerReport#stalledMs}
 * @param details present when they have changed, when the coordinator asks, and every few seconds
 * @param epochMs the sender's wall clock, or 0 if unknown; a tagged field
 * @param stop null unless the sender is stopping, and always up to 0.4.0; a tagged field
 */
public record Heartbeat(
        WorkerId worker,
        long uptimeMs,
        State state,
        long stalledMs,
        @Nullable Details details,
        long epochMs,
        @Nullable StopProgress stop) {
    /** For each stalled copy: its partition, the cause's code, the detail, the duration and whether it is movable. */
    private static final Tag STALLS = Tag.createOptional(1);

    /** The two lists of a {@link Reachability}. */
    private static final Tag REACHABILITY = Tag.createOptional(2);

    /** The partitions of the copies with {@link CopyReport#isPartitioningUnchecked}. */
    private static final Tag UNCHECKED_PARTITIONING = Tag.createOptional(3);

    /** {@link Details#intervalMs}. */
    private static final Tag INTERVAL = Tag.createOptional(4);

    /** For each copy that receives files: its partition and the components of its {@link TransferProgress}. */
    private static final Tag TRANSFERS = Tag.createOptional(5);

    /** The partitions of the copies with {@link CopyReport#isWarmUpPending}. */
    private static final Tag PENDING_WARM_UPS = Tag.createOptional(6);

    private static final Tag WALL_CLOCK = Tag.createOptional(7);

    /** The components of a {@link SpeedReport}. */
    private static final Tag SPEED = Tag.createOptional(8);

    /** The components of a {@link StopProgress}. */
    private static final Tag STOP = Tag.createOptional(9);

    /** The characters that the verdict reasons and stall details of one heartbeat share, which keeps it below Kafka's default size limit. */
    private static final int MAX_REASONS_LENGTH = 250_000;

    /** Creates a heartbeat without {@code stop}. */
    public Heartbeat(
            WorkerId worker, long uptimeMs, State state, long stalledMs, @Nullable Details details, long epochMs) {
        this(worker, uptimeMs, state, stalledMs, details, epochMs, null);
    }

    /** Whether the sender accepts tasks. */
    public enum State {
        ACTIVE,
        LEAVING,
        EXITED
    }

    /**
     * What changes rarely or is large.
     *
     * @param intervalMs the sender's {@code heartbeat.interval.ms}, or 0 if unknown
     * @param speed see {@link WorkerReport#speed}
     */
    public record Details(
            String workerName,
            String zone,
            int threadCount,
            List<CopyReport> copies,
            Reachability reachability,
            int intervalMs,
            @Nullable SpeedReport speed) {
        /** Creates details with an unknown {@code intervalMs} and {@code speed}. */
        public Details(
                String workerName, String zone, int threadCount, List<CopyReport> copies, Reachability reachability) {
            this(workerName, zone, threadCount, copies, reachability, 0, null);
        }

        /** Returns whether {@code next} differs in more than offsets, counters and durations. */
        boolean hasStateChanged(Details next) {
            return hasUrgentChange(next)
                    || SpeedReport.hasStateChanged(speed, next.speed)
                    || IntStream.range(0, copies.size())
                            .anyMatch(index ->
                                    findStallCause(copies.get(index)) != findStallCause(next.copies.get(index)));
        }

        /**
         * Returns whether {@code next} can move a task, and so justifies a further heartbeat. In an overload, the stalls of
         * all workers change several times a second.
         */
        boolean hasUrgentChange(Details next) {
            if (copies.size() != next.copies.size()
                    || !reachability.equals(next.reachability)
                    || SpeedReport.hasUrgentChange(speed, next.speed)) {
                return true;
            }
            for (int i = 0; i < copies.size(); i++) {
                CopyReport before = copies.get(i);
                CopyReport after = next.copies.get(i);
                if (before.partition() != after.partition()
                        || before.phase() != after.phase()
                        || before.isPartitioningUnchecked() != after.isPartitioningUnchecked()
                        || before.isWarmUpPending() != after.isWarmUpPending()
                        || before.isBlocked() != after.isBlocked()
                        || (hasMovableStall(before) != hasMovableStall(after)
                                && !reachability.unreachable().isEmpty())
                        || !Objects.equals(before.verdict(), after.verdict())) {
                    return true;
                }
            }
            return false;
        }
    }

    public static boolean hasMovableStall(CopyReport copy) {
        return copy.stall() != null && copy.stall().isMovable();
    }

    private static Stall.@Nullable Cause findStallCause(CopyReport copy) {
        return copy.stall() == null ? null : copy.stall().cause();
    }

    byte[] encode() {
        WireWriter writer = new WireWriter(FeatureLevel.LATEST.getFormatVersion());
        if (epochMs != 0) {
            writer.writeTagged(WALL_CLOCK, field -> field.writeLong(epochMs));
        }
        if (stop != null) {
            writer.writeTagged(STOP, field -> field.writeLong(stop.durationMs()).writeLong(stop.remainingMs()));
        }
        return writer.writeWorker(worker)
                .writeLong(uptimeMs)
                .writeEnum(state)
                .writeLong(stalledMs)
                .writeList(Stream.ofNullable(details).toList(), value -> writeDetails(writer, value))
                .toByteArray();
    }

    private static void writeDetails(WireWriter writer, Details details) {
        List<CopyReport> stalled =
                details.copies().stream().filter(copy -> copy.stall() != null).toList();
        int maxLength = MAX_REASONS_LENGTH / Math.max(1, details.copies().size() + stalled.size());
        writer.writeString(details.workerName())
                .writeString(details.zone())
                .writeLong(details.threadCount())
                .writeList(details.copies(), copy -> writeCopy(writer, copy, maxLength));
        if (!stalled.isEmpty()) {
            writer.writeTagged(STALLS, field -> field.writeList(stalled, copy -> writeStall(field, copy, maxLength)));
        }
        writePartitions(writer, UNCHECKED_PARTITIONING, details, CopyReport::isPartitioningUnchecked);
        writePartitions(writer, PENDING_WARM_UPS, details, CopyReport::isWarmUpPending);
        List<CopyReport> receiving = details.copies().stream()
                .filter(copy -> copy.transfer() != null)
                .toList();
        if (!receiving.isEmpty()) {
            writer.writeTagged(TRANSFERS, field -> field.writeList(receiving, copy -> writeTransfer(field, copy)));
        }
        if (details.intervalMs() > 0) {
            writer.writeTagged(INTERVAL, field -> field.writeLong(details.intervalMs()));
        }
        SpeedReport speed = details.speed();
        if (speed != null) {
            writer.writeTagged(SPEED, field -> writeSpeed(field, speed));
        }
        Reachability reachability = details.reachability();
        if (!reachability.equals(Reachability.UNKNOWN)) {
            writer.writeTagged(
                    REACHABILITY,
                    field -> field.writeList(reachability.reachable(), id -> field.writeLong(id))
                            .writeList(reachability.unreachable(), id -> field.writeLong(id)));
        }
    }

    private static void writeSpeed(WireWriter writer, SpeedReport report) {
        writer.writeLong(report.speed().cpuPercent())
                .writeLong(report.speed().readMicros())
                .writeLong(report.isRecent() ? 1 : 0)
                .writeLong(report.isBottleneck() ? 1 : 0)
                .writeLong(report.waitMs())
                .writeLong(report.recordsPerSecond());
    }

    private static void writePartitions(WireWriter writer, Tag tag, Details details, Predicate<CopyReport> condition) {
        List<CopyReport> copies = details.copies().stream().filter(condition).toList();
        if (!copies.isEmpty()) {
            writer.writeTagged(tag, field -> field.writeList(copies, copy -> field.writeLong(copy.partition())));
        }
    }

    private static void writeStall(WireWriter writer, CopyReport copy, int maxDetailLength) {
        Stall stall = Objects.requireNonNull(copy.stall());
        writer.writeLong(copy.partition())
                .writeLong(stall.cause().getCode())
                .writeString(truncateText(stall.detail(), maxDetailLength))
                .writeLong(stall.durationMs())
                .writeLong(stall.isMovable() ? 1 : 0);
    }

    private static void writeTransfer(WireWriter writer, CopyReport copy) {
        TransferProgress transfer = Objects.requireNonNull(copy.transfer());
        writer.writeLong(copy.partition())
                .writeLong(transfer.totalBytes())
                .writeLong(transfer.receivedBytes())
                .writeLong(transfer.verifiedBytes());
    }

    private static String truncateText(String text, int maxLength) {
        return text.substring(0, Math.min(text.length(), maxLength));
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
                                .writeString(truncateText(verdict.reason(), maxReasonLength)))
                .writeLong(copy.isBlocked() ? 1 : 0)
                .writeLong(copy.processedCount())
                .writeLong(copy.diskBytes());
    }

    /**
     * Decodes a record value.
     *
     * @throws CorruptionException if it is malformed
     * @throws UnsupportedFormatException if it has a newer format version or an unknown required field
     */
    public static Heartbeat decode(byte @Nullable [] value) {
        WireReader reader = new WireReader(
                "heartbeat", value == null ? new byte[0] : value, FeatureLevel.LATEST.getFormatVersion());
        WorkerId worker = reader.readWorker();
        long uptimeMs = reader.readLong();
        State state = reader.readEnum(State.class);
        long stalledMs = reader.readLong();
        List<Details> details = reader.readList(() -> readDetails(reader));
        reader.checkEnd(
                STALLS,
                REACHABILITY,
                UNCHECKED_PARTITIONING,
                INTERVAL,
                TRANSFERS,
                PENDING_WARM_UPS,
                WALL_CLOCK,
                SPEED,
                STOP);
        return new Heartbeat(
                worker,
                uptimeMs,
                state,
                stalledMs,
                details.isEmpty() ? null : addTaggedFields(reader, details.get(0)),
                reader.readTagged(WALL_CLOCK, WireReader::readLong).orElse(0L),
                reader.readTagged(STOP, field -> new StopProgress(field.readLong(), field.readLong()))
                        .orElse(null));
    }

    private static Details addTaggedFields(WireReader reader, Details details) {
        Map<Integer, Stall> stalls = readByPartition(reader, STALLS, Heartbeat::readStall);
        Map<Integer, TransferProgress> transfers = readByPartition(
                reader, TRANSFERS, field -> new TransferProgress(field.readLong(), field.readLong(), field.readLong()));
        Set<Integer> unchecked = readPartitions(reader, UNCHECKED_PARTITIONING);
        Set<Integer> warmingUp = readPartitions(reader, PENDING_WARM_UPS);
        List<CopyReport> copies = details.copies().stream()
                .map(copy -> copy.withStall(stalls.get(copy.partition()))
                        .withWarmUpPending(warmingUp.contains(copy.partition()))
                        .withTransfer(transfers.get(copy.partition()))
                        .withPartitioningUnchecked(unchecked.contains(copy.partition())))
                .toList();
        Reachability reachability = reader.readTagged(
                        REACHABILITY,
                        field -> new Reachability(field.readList(field::readCount), field.readList(field::readCount)))
                .orElse(Reachability.UNKNOWN);
        return new Details(
                details.workerName(),
                details.zone(),
                details.threadCount(),
                copies,
                reachability,
                reader.readTagged(INTERVAL, WireReader::readCount).orElse(0),
                reader.readTagged(SPEED, Heartbeat::readSpeed).orElse(null));
    }

    private static SpeedReport readSpeed(WireReader reader) {
        return new SpeedReport(
                new Speed(reader.readCount(), reader.readCount()),
                reader.readLong() != 0,
                reader.readLong() != 0,
                reader.readLong(),
                reader.readLong());
    }

    private static Set<Integer> readPartitions(WireReader reader, Tag tag) {
        return Set.copyOf(reader.readTagged(tag, field -> field.readList(field::readCount))
                .orElse(List.of()));
    }

    private static <T> Map<Integer, T> readByPartition(
            WireReader reader, Tag tag, Function<WireReader, T> valueReader) {
        Map<Integer, T> values = new HashMap<>();
        reader.readTagged(tag, field -> field.readList(() -> Map.entry(field.readCount(), valueReader.apply(field))))
                .orElse(List.of())
                .forEach(entry -> values.put(entry.getKey(), entry.getValue()));
        return values;
    }

    private static Stall readStall(WireReader reader) {
        return new Stall(
                Stall.Cause.fromCode(reader.readCount()),
                reader.readString(),
                reader.readLong(),
                reader.readLong() != 0);
    }

    private static Details readDetails(WireReader reader) {
        Details details = new Details(
                reader.readString(),
                reader.readString(),
                reader.readCount(),
                reader.readList(() -> readCopy(reader)),
                Reachability.UNKNOWN);
        if (details.threadCount() == 0) {
            throw new CorruptionException("heartbeat has threadCount 0; expected at least 1");
        }
        return details;
    }

    private static CopyReport readCopy(WireReader reader) {
        return CopyReport.createWithoutStall(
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
