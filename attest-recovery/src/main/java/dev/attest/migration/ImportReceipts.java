package dev.attest.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.config.ConfigurationException;
import dev.attest.payments.ImportLedger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * Ledger properties that name the files whose last import has not succeeded, as
 * {@code <checksum>[/<key checksum>] <name>}. A moved file keeps its checksum. A corrected file keeps its path and its
 * {@linkplain FileImport#computeKeyChecksum key checksum}. Any other receipt remains until the operator abandons it.
 */
final class ImportReceipts {

    private static final int MAX_LISTED_COUNT = 20;
    private static final String PREFIX = "unfinished/";
    /** Precedes the ID of an import that can be open, and whose files all have receipts. */
    private static final String OPEN_PREFIX = "open/";
    /** Precedes {@code <checksum>/<SHA-256 of the path>} of a file that was imported before the cut-over. */
    private static final String IMPORTED_PREFIX = "imported/";

    private static final String FINISHED = ImportLedger.REMOVED;

    /** A property's value has at most 256 bytes, and a receipt's checksums take 102. */
    private static final int MAX_NAME_BYTES = 154;

    private static final int NAME_SUFFIX_LENGTH = 32;

    /** {@code checksum} is empty for an unreadable file or one of a backup, and {@code keyChecksum} if it is unknown. */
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
            String name = checksum == null ? String.valueOf(file.getFileName()) : formatName(file);
            String value = Objects.toString(checksum, "") + " " + name;
            properties.put(PREFIX + DigestUtils.sha256Hex(isCutoverPending && checksum != null ? value : name), value);
        }
        return properties;
    }

    /** The content of {@code file} is unknown, so any file at its path clears this receipt. */
    static Map<String, String> createUnreadable(Path file) {
        String value = " " + formatName(file);
        return Map.of(PREFIX + DigestUtils.sha256Hex(value), value);
    }

    /** Identifies {@code file} by its size and modification time, while its checksum is being computed. */
    static Map<String, String> createProvisional(Path file) throws IOException {
        UUID version =
                new UUID(Files.size(file), Files.getLastModifiedTime(file).toMillis());
        return createUnfinished(List.of(file), Map.of(file, version), /* isCutoverPending= */ true);
    }

    /** Replaces the receipt of {@code file} before a cut-over with one that has its key checksum, if it has any. */
    static Map<String, String> createCorrectable(Path file, UUID checksum) {
        Map<String, String> properties =
                createUnfinished(List.of(file), Map.of(file, checksum), /* isCutoverPending= */ true);
        FileImport.computeKeyChecksum(file, checksum)
                .ifPresent(keyChecksum ->
                        properties.replaceAll((key, value) -> checksum + "/" + keyChecksum + " " + formatName(file)));
        return properties;
    }

    /** Clears the receipts in {@code current} that the import of {@code files} completes. */
    static Map<String, String> createFinished(
            List<Path> files, Map<Path, UUID> checksums, Map<String, String> current) {
        Map<String, List<Receipt>> receiptsByNameOrChecksum = new HashMap<>();
        for (Receipt receipt : listReceipts(current)) {
            for (String key : List.of(receipt.name(), receipt.checksum())) {
                receiptsByNameOrChecksum
                        .computeIfAbsent(key, absent -> new ArrayList<>())
                        .add(receipt);
            }
        }
        Map<String, String> properties = new TreeMap<>();
        for (Path file : files) {
            UUID checksum = checksums.get(file);
            Stream.of(formatName(file), String.valueOf(checksum == null ? file.getFileName() : checksum))
                    .flatMap(key -> receiptsByNameOrChecksum.getOrDefault(key, List.of()).stream())
                    .filter(receipt -> completesReceipt(receipt, file, checksum))
                    .forEach(receipt -> properties.put(receipt.property(), FINISHED));
        }
        return properties;
    }

    /** Clears the receipts in {@code current} that have the path of one of {@code files}, which need not exist. */
    static Map<String, String> createAbandoned(List<Path> files, Map<String, String> current) {
        Set<String> names = new HashSet<>();
        for (Path file : files) {
            names.add(formatName(file));
            names.add(String.valueOf(file.getFileName()));
        }
        return clearProperties(listReceipts(current).stream()
                .filter(receipt -> names.contains(receipt.name()))
                .map(Receipt::property)
                .toList());
    }

    static Map<String, String> clearProperties(Collection<String> names) {
        return names.stream().collect(Collectors.toMap(name -> name, name -> FINISHED));
    }

    static Map<String, String> createOpen(long importId) {
        return Map.of(OPEN_PREFIX + importId, RestoreState.TRUE);
    }

    static Map<String, String> createClosed(long importId) {
        return Map.of(OPEN_PREFIX + importId, FINISHED);
    }

    static List<Long> listOpenImports(Map<String, String> properties) {
        return properties.entrySet().stream()
                .filter(property -> property.getKey().startsWith(OPEN_PREFIX)
                        && !property.getValue().equals(FINISHED))
                .map(property -> Long.valueOf(property.getKey().substring(OPEN_PREFIX.length())))
                .toList();
    }

    static boolean hasUnfinishedFile(Map<String, String> properties) {
        return !listReceipts(properties).isEmpty();
    }

    /** {@code checksum} is null for a file of a backup, which also replaces a damaged copy at its path. */
    private static boolean completesReceipt(Receipt receipt, Path file, @Nullable UUID checksum) {
        boolean hasSamePath = receipt.name().equals(formatName(file));
        if (checksum == null) {
            return receipt.name().equals(String.valueOf(file.getFileName()))
                    || (hasSamePath && receipt.keyChecksum().isEmpty());
        }
        return receipt.checksum().equals(checksum.toString())
                || (hasSamePath && (receipt.checksum().isEmpty() || hasSameKeys(receipt, file, checksum)));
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
                            abbreviateName(fields[fields.length - 1]));
                })
                .toList();
    }

    static List<String> listUnfinishedNames(Map<String, String> properties) {
        return listReceipts(properties).stream().map(Receipt::name).sorted().toList();
    }

    static void requireFinishedImports(Map<String, String> properties) {
        List<String> names = listUnfinishedNames(properties);
        if (!names.isEmpty()) {
            throw new ConfigurationException("An import is running, was killed or has failed: " + names.size()
                    + " file(s) are incomplete: "
                    + formatNames(names)
                    + ". Import them until that exits with 0, then repeat this command. If a file is not needed, or you have"
                    + " imported its replacement, run 'attest import " + Importer.ABANDON_OPTION + " FILE'");
        }
    }

    static Map<String, String> createImported(List<ImportRun.File> files) {
        Map<String, String> properties = new TreeMap<>();
        files.forEach(file -> properties.put(
                IMPORTED_PREFIX + file.checksum() + "/" + DigestUtils.sha256Hex(file.name()), RestoreState.TRUE));
        return properties;
    }

    /**
     * Refuses those of {@code expected} whose import has not succeeded. A readable file is identified by its bytes, and one of
     * another machine by its absolute path.
     *
     * @param history the files of the {@link ImportHistory}, which alone has the imports of release 0.3.0
     */
    static void requireImportedFiles(
            List<Path> expected, Map<String, String> properties, List<ImportRun.File> history, int threadCount) {
        Set<String> identities = Stream.concat(properties.keySet().stream(), createImported(history).keySet().stream())
                .filter(name -> name.startsWith(IMPORTED_PREFIX))
                .flatMap(name -> Stream.of(name.split("/", -1)))
                .collect(Collectors.toSet());
        Set<String> missing = new ConcurrentSkipListSet<>();
        Jobs.runJobs(
                expected.stream()
                        .<Jobs.Job>map(file -> () -> {
                            String name = ImportRun.File.formatName(file);
                            boolean isImported = isReadableFile(file)
                                    ? identities.contains(ImportRun.File.computeChecksum(file)
                                                    .toString())
                                            || properties.containsKey(
                                                    RestoreState.FILE_PREFIX + ExportFile.computeChecksum(file))
                                    : identities.contains(DigestUtils.sha256Hex(name));
                            if (!isImported) {
                                missing.add(name);
                            }
                        })
                        .toList(),
                threadCount);
        if (!missing.isEmpty()) {
            throw new ConfigurationException(missing.size() + " file(s) of " + CutoverRequest.IMPORTS
                    + " are not imported, or have changed since: " + formatNames(List.copyOf(missing))
                    + ". Import them until that exits with 0, then repeat this command");
        }
    }

    static boolean isReadableFile(Path file) {
        return Files.isRegularFile(file) && Files.isReadable(file);
    }

    static String formatNames(List<String> names) {
        return names.stream().limit(MAX_LISTED_COUNT).collect(Collectors.joining(", "))
                + (names.size() > MAX_LISTED_COUNT ? " and others" : "");
    }

    static String formatName(Path file) {
        return abbreviateName(ImportRun.File.formatName(file));
    }

    private static String abbreviateName(String name) {
        return name.getBytes(UTF_8).length <= MAX_NAME_BYTES
                ? name
                : DigestUtils.sha256Hex(name).substring(0, 16) + "..."
                        + name.substring(name.offsetByCodePoints(name.length(), -NAME_SUFFIX_LENGTH));
    }
}
