package dev.attest.cli.importer;

import dev.attest.config.ConfigurationException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Ledger properties that name the files whose last import has not succeeded, as
 * {@code <checksum>[/<key checksum>] <name>}. A moved file keeps its checksum. A corrected file keeps its path, and either
 * has the same {@linkplain FileImport#computeKeyChecksum key checksum} or is declared with {@code --corrected}.
 */
final class ImportReceipts {
    private static final String PREFIX = "unfinished/";
    /** No file has this name. */
    private static final String FINISHED = "/";

    /** {@code checksum} is empty for a file of a backup, and {@code keyChecksum} if it is unknown. */
    private record Receipt(String property, String checksum, String keyChecksum, String name) {}

    private ImportReceipts() {}

    /**
     * @param checksums lacks the files of a backup, which their file names identify
     * @param isCutoverPending whether the receipt of another file at the same path must remain. Otherwise it is replaced,
     *     so that periodic imports from one path do not enlarge the ledger
     */
    static Map<String, String> createUnfinished(List<Path> files, Map<Path, UUID> checksums, boolean isCutoverPending) {
        Map<String, String> properties = new TreeMap<>();
        for (Path file : files) {
            UUID checksum = checksums.get(file);
            String name = checksum == null ? String.valueOf(file.getFileName()) : ImportRun.File.formatName(file);
            String value = Objects.toString(checksum, "") + " " + name;
            properties.put(PREFIX + DigestUtils.sha256Hex(isCutoverPending && checksum != null ? value : name), value);
        }
        return properties;
    }

    /** Replaces the receipt of {@code file} before a cut-over with one that has its key checksum, if it has any. */
    static Map<String, String> createCorrectable(Path file, UUID checksum) {
        Map<String, String> properties =
                createUnfinished(List.of(file), Map.of(file, checksum), /* isCutoverPending= */ true);
        FileImport.computeKeyChecksum(file, checksum)
                .ifPresent(keyChecksum -> properties.replaceAll(
                        (key, value) -> checksum + "/" + keyChecksum + " " + ImportRun.File.formatName(file)));
        return properties;
    }

    /**
     * Clears the receipts in {@code current} that the import of {@code files} completes.
     *
     * @param isCorrected whether each of {@code files} replaces all earlier ones at its path
     */
    static Map<String, String> createFinished(
            List<Path> files, Map<Path, UUID> checksums, Map<String, String> current, boolean isCorrected) {
        List<Receipt> receipts = listReceipts(current);
        Map<String, String> properties = new TreeMap<>();
        for (Path file : files) {
            UUID checksum = checksums.get(file);
            String checksumText = Objects.toString(checksum, "");
            String name = checksum == null ? String.valueOf(file.getFileName()) : ImportRun.File.formatName(file);
            for (Receipt receipt : receipts) {
                boolean hasSameName = receipt.name().equals(name);
                boolean isCompleted = checksum == null
                        ? hasSameName
                        : receipt.checksum().equals(checksumText)
                                || (hasSameName && (isCorrected || hasSameKeys(receipt, file, checksum)));
                if (isCompleted) {
                    properties.put(receipt.property(), FINISHED);
                }
            }
        }
        return properties;
    }

    private static boolean hasSameKeys(Receipt receipt, Path file, UUID checksum) {
        return !receipt.keyChecksum().isEmpty()
                && FileImport.computeKeyChecksum(file, checksum).equals(Optional.of(receipt.keyChecksum()));
    }

    private static List<Receipt> listReceipts(Map<String, String> properties) {
        return properties.entrySet().stream()
                .filter(property -> property.getKey().startsWith(PREFIX)
                        && !property.getValue().equals(FINISHED))
                .map(property -> {
                    String[] fields = property.getValue().split(" ", 2);
                    String[] checksums = fields[0].split("/", 2);
                    return new Receipt(
                            property.getKey(),
                            checksums[0],
                            checksums.length > 1 ? checksums[1] : "",
                            fields[fields.length - 1]);
                })
                .toList();
    }

    static void requireFinishedImports(Map<String, String> properties) {
        List<String> names =
                listReceipts(properties).stream().map(Receipt::name).sorted().toList();
        if (!names.isEmpty()) {
            throw new ConfigurationException("An import is running, was killed or has failed: " + names.size()
                    + " file(s) are incomplete, such as " + names.get(0)
                    + ". Import them until that exits with 0, then repeat this command. If a changed file at the same"
                    + " path replaces an incomplete one, import it with --corrected");
        }
    }
}
