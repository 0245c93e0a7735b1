package dev.attest.faults.process;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Searches the raw bytes of every file, whether or not a manifest names it. */
final class DiskScan {
    private static final Pattern PAYMENT_ID = Pattern.compile("pay_[0-9a-f]{24}");

    private DiskScan() {}

    /** Tolerates files and directories that a running worker deletes or has not created yet. */
    static List<Path> listFiles(Path directory) {
        File[] entries = Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0]);
        return Arrays.stream(entries)
                .flatMap(entry -> entry.isDirectory() ? listFiles(entry.toPath()).stream() : Stream.of(entry.toPath()))
                .toList();
    }

    /** Returns the generated IDs of style {@code PREFIXED} in all files. The store keeps such IDs as text. */
    static Set<String> findIds(Path directory) throws IOException {
        Set<String> ids = new HashSet<>();
        for (Path file : listFiles(directory)) {
            ids.addAll(findIds(Files.readAllBytes(file)));
        }
        return ids;
    }

    static List<String> findIds(byte[] content) {
        return PAYMENT_ID
                .matcher(new String(content, StandardCharsets.ISO_8859_1))
                .results()
                .map(MatchResult::group)
                .toList();
    }
}
