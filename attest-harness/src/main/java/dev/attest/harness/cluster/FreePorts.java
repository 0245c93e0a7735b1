package dev.attest.harness.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Chooses ports below the ephemeral range, so that no outgoing connection takes the port of a killed server. */
public final class FreePorts {
    private static final int FIRST_PORT = 10_000;
    private static final int LAST_PORT = 32_000;
    private static final int MAX_ATTEMPTS = 1000;
    private static final Set<Integer> CHOSEN = ConcurrentHashMap.newKeySet();

    private FreePorts() {}

    /** Returns a free loopback port that this JVM has not chosen before. */
    public static int choosePort() {
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT);
            if (CHOSEN.add(port) && isFree(port)) {
                return port;
            }
        }
        throw new IllegalStateException("no free port between " + FIRST_PORT + " and " + LAST_PORT);
    }

    /** Chooses ten ports that differ only in their last digit, and returns the other digits. */
    public static int choosePortPrefix() {
        while (true) {
            int chosenPort = choosePort();
            int prefix = chosenPort / 10;
            if (IntStream.range(10 * prefix, 10 * prefix + 10)
                    .allMatch(port -> port == chosenPort || (CHOSEN.add(port) && isFree(port)))) {
                return prefix;
            }
        }
    }

    public static boolean isFree(int port) {
        try (ServerSocket unused = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
