package dev.attest.cli.importer;

import dev.attest.config.ConfigurationException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Ledger properties that name the files whose last import has not succeeded, as {@code <checksum> <name>}. A corrected
 * file keeps its path, and a moved one its checksum.
 */
final class ImportReceipts {
    private static final String PREFIX = "unfinished/";
    /** No file has this name. */
    private static final String FINISHED = "/";

    private ImportReceipts() {}

    /** {@code checksums} lacks the files of a backup, which their file names identify. */
    static Map<String, String> createUnfinished(List<Path> files, Map<Path, UUID> checksums) {
        Map<String, String> properties = new TreeMap<>();
        for (Path file : files) {
            UUID checksum = checksums.get(file);
            String name = checksum == null ? String.valueOf(file.getFileName()) : ImportRun.File.formatName(file);
            properties.put(PREFIX + DigestUtils.sha256Hex(name), Objects.toString(checksum, "") + " " + name);
        }
        return properties;
    }

    /** Clears the receipts of {@code files}, and those in {@code current} that have one of {@code checksums}. */
    static Map<String, String> createFinished(
            List<Path> files, Map<Path, UUID> checksums, Map<String, String> current) {
        Set<String> importedChecksums =
                checksums.values().stream().map(UUID::toString).collect(Collectors.toSet());
        Map<String, String> properties = createUnfinished(files, checksums);
        properties.replaceAll((key, value) -> FINISHED);
        current.forEach((key, value) -> {
            if (key.startsWith(PREFIX) && importedChecksums.contains(value.split(" ", 2)[0])) {
                properties.put(key, FINISHED);
            }
        });
        return properties;
    }

    static void requireFinishedImports(Map<String, String> properties) {
        List<String> names = properties.entrySet().stream()
                .filter(property -> property.getKey().startsWith(PREFIX)
                        && !property.getValue().equals(FINISHED))
                .map(property ->
                        property.getValue().substring(property.getValue().indexOf(' ') + 1))
                .sorted()
                .toList();
        if (!names.isEmpty()) {
            throw new ConfigurationException(
                    "An import is running, was killed or has failed: " + names.size()
                            + " file(s) are incomplete, such as " + names.get(0)
                            + ". Import them, unchanged or from the same paths, until that exits with 0, then repeat this command");
        }
    }
}
