package dev.attest.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Names a worker that has no {@code worker.name}. */
final class DefaultWorkerName {
    private DefaultWorkerName() {}

    static String createName(long processId, Path stateDirectory) {
        String name = processId + "@" + readHostName() + "/" + stateDirectory.getFileName();
        // Containers on the host's network share the host name too.
        return processId == 1 ? name + "-" + UUID.randomUUID().toString().substring(0, 6) : name;
    }

    /** Avoids {@code InetAddress}, which can wait for a name server. */
    private static String readHostName() {
        try {
            return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).get(0);
        } catch (IOException e) {
            return System.getenv().getOrDefault("HOSTNAME", "localhost");
        }
    }
}
