package dev.attest.migration;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.utils.Utils;

/**
 * The number of rows of one file that Kafka has confirmed. It only saves time: rows can be imported again, so a lost or
 * outdated resume point starts the file from its first row.
 */
final class ResumePoint {
    private static final int FORMAT_VERSION = 1;

    private final Path file;
    private final String fileVersion;
    private final Path path;
    private final String prefix;

    /** The offset of each partition of the import topic before the file's first row. Empty if that is unknown. */
    private long[] startOffsets = {};

    /** @param destination identifies the topic and the partitioner */
    ResumePoint(Path directory, Path file, String destination) throws IOException {
        byte[] fileName = file.toAbsolutePath().normalize().toString().getBytes(StandardCharsets.UTF_8);
        path = directory.resolve(
                file.getFileName() + "." + HexFormat.of().toHexDigits(Utils.murmur2(fileName)) + ".import-progress");
        this.file = file;
        fileVersion = describeVersion(file);
        prefix = "version=" + FORMAT_VERSION + " " + fileVersion + " destination=" + destination + " rows=";
    }

    Path getFile() {
        return file;
    }

    void checkFileUnchanged() throws IOException {
        if (!describeVersion(file).equals(fileVersion)) {
            throw new IllegalStateException(
                    file
                            + " changed during the import, so rows can be missing. Run this command again when the file is complete");
        }
    }

    private static String describeVersion(Path file) throws IOException {
        return "size=" + Files.size(file) + " modified=" + Files.getLastModifiedTime(file);
    }

    /** Precedes the rows of a run, which follow {@code endOffsets}. A resumed file keeps the offsets of its first run. */
    void beginRun(long[] endOffsets) throws IOException {
        long[] numbers = readNumbers();
        startOffsets = numbers[0] > 0 ? Arrays.copyOfRange(numbers, 1, numbers.length) : endOffsets;
    }

    /** Returns an offset of {@code partition} that no row of the file precedes. */
    long getStartOffset(int partition) {
        return partition < startOffsets.length ? startOffsets[partition] : 0;
    }

    long readRowCount() throws IOException {
        return readNumbers()[0];
    }

    /** Returns the row count, and then the start offsets, which release 0.4.0 has not written. */
    private long[] readNumbers() throws IOException {
        try {
            String content = Files.readString(path, StandardCharsets.ISO_8859_1);
            return content.startsWith(prefix)
                    ? Arrays.stream(content.substring(prefix.length()).strip().split(" ", -1))
                            .mapToLong(Long::parseLong)
                            .toArray()
                    : new long[1];
        } catch (NoSuchFileException | NumberFormatException e) {
            return new long[1];
        }
    }

    void writeRowCount(long rowCount) throws IOException {
        Path temporary = path.resolveSibling(UUID.randomUUID() + ".import-progress.tmp");
        Files.writeString(
                temporary,
                prefix + rowCount
                        + Arrays.stream(startOffsets)
                                .mapToObj(offset -> " " + offset)
                                .collect(Collectors.joining()) + "\n");
        Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    }

    void delete() throws IOException {
        Files.deleteIfExists(path);
    }
}
