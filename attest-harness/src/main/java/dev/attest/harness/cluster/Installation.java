package dev.attest.harness.cluster;

import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Locates the checkout or the unpacked distribution that this class was loaded from. */
public final class Installation {
    private Installation() {}

    /** Returns the directory that holds the brokers' jars. */
    public static Path getBrokerLibraryDirectory() {
        return findInAncestors("attest-broker/target/lib", "lib/broker");
    }

    /** Returns the {@code attest} script of the last build, which never starts a build itself. */
    public static Path getLauncher() {
        return findInAncestors("attest-cli/target/bin", "bin").resolve("attest");
    }

    private static Path findInAncestors(String checkoutPath, String distributionPath) {
        for (Path directory = getCodeLocation(); directory != null; directory = directory.getParent()) {
            for (String candidate : List.of(checkoutPath, distributionPath)) {
                if (Files.isDirectory(directory.resolve(candidate))) {
                    return directory.resolve(candidate);
                }
            }
        }
        throw new IllegalStateException(checkoutPath + " is missing: run mvn package");
    }

    private static Path getCodeLocation() {
        try {
            return Path.of(Installation.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
        } catch (URISyntaxException e) {
            throw new IllegalStateException(e);
        }
    }
}
