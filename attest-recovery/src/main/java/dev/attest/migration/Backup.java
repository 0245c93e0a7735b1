package dev.attest.migration;

import dev.attest.config.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Those files of an import that {@code attest export} has written.
 *
 * @param positions the rows of each {@code positions.csv} beside them
 * @param checksums those of the files of export version 2
 */
record Backup(int partitionCount, Set<SnapshotPosition> positions, Set<String> checksums, Set<Path> files) {
    /** Verifies the files' checksums. Returns null if no file belongs to a backup. */
    static @Nullable Backup inspectFiles(List<Path> files, int threadCount) {
        Map<Path, List<SnapshotPosition>> positions = new HashMap<>();
        Set<String> formats = new TreeSet<>();
        Set<String> checksums = ConcurrentHashMap.newKeySet();
        List<Jobs.Job> verifications = new ArrayList<>();
        int partitionCount = 0;
        Set<Path> backupFiles = new HashSet<>();
        for (Path file : files) {
            Map<Field, String> row = new EnumMap<>(Field.class);
            try (RowReader reader = RowReader.open(file)) {
                if (!reader.readRow(row) || !RowDecoder.isBackupRow(row)) {
                    continue;
                }
                partitionCount = (int) RowDecoder.decodeInteger(row, Field.PARTITION_COUNT, 1);
            } catch (InvalidRowException e) {
                // FileImport reports it with its line.
                continue;
            } catch (IOException | UncheckedIOException e) {
                throw FileImport.createReadError(file, e);
            }
            backupFiles.add(file);
            formats.add("export version " + row.get(Field.EXPORT_VERSION) + " with " + partitionCount + " partitions");
            boolean hasChecksum = RowDecoder.EXPORT_VERSION.equals(row.get(Field.EXPORT_VERSION));
            Path positionsFile = file.resolveSibling(SnapshotPosition.FILE_NAME);
            if (hasChecksum || Files.exists(positionsFile)) {
                List<SnapshotPosition> rows = positions.computeIfAbsent(positionsFile, SnapshotPosition::readRows);
                if (hasChecksum) {
                    verifications.add(() -> checksums.add(verifyChecksum(file, rows)));
                }
            }
        }
        if (formats.size() > 1) {
            throw new ConfigurationException("The files are not of one backup: " + formats);
        }
        Jobs.runJobs(verifications, threadCount);
        return formats.isEmpty()
                ? null
                : new Backup(
                        partitionCount,
                        positions.values().stream().flatMap(List::stream).collect(Collectors.toSet()),
                        checksums,
                        backupFiles);
    }

    /** Returns false if the first row of {@code file} is unreadable. */
    static boolean isBackupFile(Path file) {
        Map<Field, String> row = new EnumMap<>(Field.class);
        try (RowReader reader = RowReader.open(file)) {
            return reader.readRow(row) && RowDecoder.isBackupRow(row);
        } catch (IOException | UncheckedIOException | InvalidRowException e) {
            return false;
        }
    }

    /** Refuses files that are not one whole backup, as far as its export version shows that. */
    void requireAllFiles() {
        RestoreState state = new RestoreState(new TreeMap<>());
        positions.forEach(state::addTask);
        checksums.forEach(state::addFile);
        state.requireSingleBackup();
        String missing = state.describeMissingParts();
        if (missing != null) {
            throw new ConfigurationException("The files lack " + missing);
        }
    }

    /** The backup's positions in its own input belong to its tasks. */
    void requireTaskCount(TopicView input, int taskCount) {
        if (taskCount != partitionCount
                && positions.stream()
                        .anyMatch(
                                position -> position.topicId().equals(input.id().toString()))) {
            throw new ConfigurationException("The backup continues in this input with " + partitionCount
                    + " tasks, but the application has " + taskCount
                    + ". Stop its workers, run 'attest reset' on it, and start them on empty state directories with task.count="
                    + partitionCount + ". For more tasks, move to a new input (docs/migration.md)");
        }
    }

    /**
     * Returns the stream time for each of {@code taskCount} tasks, or 0 if it is unknown. With another partition count,
     * that is the latest time at which no ID of any task has expired.
     */
    long[] computeStreamTimes(int taskCount) {
        long[] timesMs = new long[taskCount];
        if (taskCount == partitionCount) {
            positions.stream()
                    .filter(position -> position.partition() < taskCount)
                    .forEach(position -> timesMs[position.partition()] = position.streamTimeMs());
        } else if (positions.stream()
                        .filter(position -> !position.isAddedPartition())
                        .count()
                == partitionCount) {
            Arrays.fill(
                    timesMs,
                    positions.stream()
                            .mapToLong(SnapshotPosition::streamTimeMs)
                            .filter(timeMs -> timeMs > 0)
                            .min()
                            .orElse(0));
        }
        return timesMs;
    }

    private static String verifyChecksum(Path file, List<SnapshotPosition> positions) throws IOException {
        String checksum = ExportFile.computeChecksum(file);
        if (positions.stream()
                .flatMap(position -> Stream.ofNullable(position.content()))
                .noneMatch(content -> content.idsChecksum().equals(checksum)
                        || content.totalsChecksum().equals(checksum))) {
            throw new ConfigurationException(
                    file + " has the SHA-256 " + checksum + ", which the " + SnapshotPosition.FILE_NAME
                            + " beside it does not list. It is damaged, edited or of another backup; copy the backup again");
        }
        return checksum;
    }

    /** Export version 1 does not state its window, but holds only IDs that were inside it. Refuses a shorter one. */
    void requireIdsInWindow(long windowSeconds) throws IOException {
        Map<Long, Long> streamTimesMs = new HashMap<>();
        positions.stream()
                .filter(position -> position.content() == null)
                .forEach(position ->
                        streamTimesMs.merge((long) position.partition(), position.streamTimeMs(), Math::min));
        if (streamTimesMs.isEmpty()) {
            return;
        }
        long maxAgeSeconds = 0;
        Map<Field, String> row = new EnumMap<>(Field.class);
        for (Path file : files) {
            try (RowReader reader = RowReader.open(file)) {
                for (row.clear(); reader.readRow(row) && row.containsKey(Field.PAYMENT_ID); row.clear()) {
                    long timeMs = streamTimesMs.getOrDefault(RowDecoder.decodeInteger(row, Field.PARTITION, 0), 0L);
                    maxAgeSeconds = Math.max(
                            maxAgeSeconds, (timeMs - RowDecoder.decodeInteger(row, Field.TIMESTAMP_MS, 0)) / 1000);
                }
            } catch (InvalidRowException e) {
                // FileImport reports it with its line.
            } catch (UncheckedIOException e) {
                throw FileImport.createReadError(file, e);
            }
        }
        if (maxAgeSeconds > windowSeconds) {
            throw new ConfigurationException("The application's window of " + windowSeconds
                    + " s would drop IDs of the backup, which are up to " + maxAgeSeconds
                    + " s old; start the workers with the exported application's --window");
        }
    }
}
