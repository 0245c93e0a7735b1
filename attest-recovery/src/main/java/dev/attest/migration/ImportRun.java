package dev.attest.migration;

import dev.attest.control.WireReader;
import dev.attest.control.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * One command's writes to the import topic, as an entry of the {@link ImportHistory}.
 *
 * @param topicId the ID of the import topic
 * @param files those that are not of a backup
 * @param startOffsets by partition, the end of the import topic before the command
 * @param endOffsets the same after the command; empty while it runs, and if it was killed
 */
record ImportRun(
        String topicId,
        List<File> files,
        boolean hasBackup,
        boolean hasSucceeded,
        List<Long> startOffsets,
        List<Long> endOffsets) {

    /** {@code name} is the absolute path. {@code checksum} covers the file's bytes. {@code hasTotals} is known only if the run has succeeded. */
    record File(String name, UUID checksum, String partitioner, boolean hasTotals) {
        static String formatName(Path file) {
            return file.toAbsolutePath().normalize().toString();
        }

        static UUID computeChecksum(Path file) throws IOException {
            ByteBuffer digest = ByteBuffer.wrap(DigestUtils.digest(DigestUtils.getSha256Digest(), file));
            return new UUID(digest.getLong(), digest.getLong());
        }

        /** Returns a value that is equal for files that give each task the same rows. */
        String getContentKey() {
            return checksum + "/" + partitioner;
        }
    }

    /** Returns whether this run completes the failed run {@code earlier}. A corrected file keeps its path, and a moved one its checksum. */
    boolean completesRun(ImportRun earlier) {
        Set<String> names = listNames();
        Set<String> contentKeys = files.stream().map(File::getContentKey).collect(Collectors.toSet());
        return hasSucceeded
                && (hasBackup || !earlier.hasBackup)
                && earlier.files.stream()
                        .allMatch(file -> names.contains(file.name()) || contentKeys.contains(file.getContentKey()));
    }

    List<File> listImportedFiles() {
        return hasSucceeded ? files : List.of();
    }

    Set<String> listNames() {
        return files.stream().map(File::name).collect(Collectors.toCollection(TreeSet::new));
    }

    void writeFields(WireWriter writer) {
        writer.writeString(topicId)
                .writeList(
                        files,
                        file -> writer.writeString(file.name())
                                .writeUuid(file.checksum())
                                .writeString(file.partitioner())
                                .writeLong(file.hasTotals() ? 1 : 0))
                .writeLong(hasBackup ? 1 : 0)
                .writeLong(hasSucceeded ? 1 : 0)
                .writeList(startOffsets, writer::writeLong)
                .writeList(endOffsets, writer::writeLong);
    }

    static ImportRun readFields(WireReader reader) {
        return new ImportRun(
                reader.readString(),
                reader.readList(() ->
                        new File(reader.readString(), reader.readUuid(), reader.readString(), reader.readLong() != 0)),
                reader.readLong() != 0,
                reader.readLong() != 0,
                reader.readList(reader::readLong),
                reader.readList(reader::readLong));
    }
}
