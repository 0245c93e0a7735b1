package dev.attest.cli.importer;

import dev.attest.config.ConfigurationException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.codec.digest.DigestUtils;

/** Ledger properties that name the files whose last import has not succeeded. A corrected file keeps its name, not its content. */
final class ImportReceipts {
    private static final String PREFIX = "unfinished/";
    /** No file has this name. */
    private static final String FINISHED = "/";

    private ImportReceipts() {}

    static Map<String, String> createProperties(List<Path> files, boolean isFinished) {
        Map<String, String> properties = new TreeMap<>();
        for (Path file : files) {
            String name = String.valueOf(file.getFileName());
            properties.put(PREFIX + DigestUtils.sha256Hex(name), isFinished ? FINISHED : name);
        }
        return properties;
    }

    static void requireFinishedImports(Map<String, String> properties) {
        List<String> names = properties.entrySet().stream()
                .filter(property -> property.getKey().startsWith(PREFIX)
                        && !property.getValue().equals(FINISHED))
                .map(Map.Entry::getValue)
                .sorted()
                .toList();
        if (!names.isEmpty()) {
            throw new ConfigurationException("An import is running, was killed or has failed: " + names.size()
                    + " file(s) are incomplete, such as " + names.get(0)
                    + ". Import them under the same names until that exits with 0, then repeat this command");
        }
    }
}
