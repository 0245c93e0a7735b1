package dev.attest.migration;

import dev.attest.payments.ImportLedger;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Ledger properties that name the files of each import that can be open after the cut-over, as
 * {@code owner/<import ID>/<SHA-256 of the name>}. They precede the opening marker, and are removed after the closing one.
 */
final class ImportOwners {
    private static final String PREFIX = "owner/";

    private ImportOwners() {}

    static Map<String, String> createProperties(long importId, List<Path> files) {
        Map<String, String> properties = new TreeMap<>();
        for (Path file : files) {
            String name = ImportReceipts.formatName(file);
            properties.put(PREFIX + importId + "/" + DigestUtils.sha256Hex(name), name);
        }
        return properties;
    }

    /** Returns the properties in {@code current} that name the files of {@code importId}. */
    static SortedMap<String, String> selectProperties(long importId, Map<String, String> current) {
        SortedMap<String, String> properties = new TreeMap<>(current);
        properties
                .entrySet()
                .removeIf(property -> !property.getKey().startsWith(PREFIX + importId + "/")
                        || property.getValue().equals(ImportLedger.REMOVED));
        return properties;
    }

    static Set<Long> listImportIds(Map<String, String> current) {
        return current.keySet().stream()
                .filter(name -> name.startsWith(PREFIX))
                .map(name -> Long.valueOf(name.substring(PREFIX.length(), name.lastIndexOf('/'))))
                .collect(Collectors.toSet());
    }

    static String describeOpenImport(Collection<String> fileNames) {
        return "An import of "
                + ImportReceipts.formatNames(fileNames.stream().sorted().toList())
                + " is open, which slows the payments. If its command has ended, repeat that, or run 'attest import "
                + Importer.ABANDON_OPTION + " FILE'.";
    }
}
