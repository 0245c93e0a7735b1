package dev.attest.harness.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Chooses ports below the ephemeral range, so that no outgoing connection takes the port of a killed server.
 *
 * <p>A chosen port is unbound until its server starts, and again while that restarts. So that no other JVM chooses it
 * meanwhile, each block of ten ports has a lock port, which the choosing JVM binds until it exits.
 */
public final class FreePorts {
    private static final int FIRST_PORT = 10_000;
    private static final int BLOCK_SIZE = 10;
    private static final int BLOCK_COUNT = 2_000;
    private static final int FIRST_LOCK_PORT = FIRST_PORT + BLOCK_COUNT * BLOCK_SIZE;
    private static final int MAX_ATTEMPTS = 1000;
    private static final List<ServerSocket> LOCKS = new ArrayList<>();
    private static final Queue<Integer> UNUSED_PORTS = new ArrayDeque<>();

    private FreePorts() {}

    /** Returns a free loopback port that no running JVM has chosen. */
    public static synchronized int choosePort() {
        if (UNUSED_PORTS.isEmpty()) {
            streamPorts(choosePortPrefix()).forEach(UNUSED_PORTS::add);
        }
        return UNUSED_PORTS.remove();
    }

    /** Chooses ten ports that differ only in their last digit, and returns the other digits. */
    public static synchronized int choosePortPrefix() {
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            int block = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
            int prefix = FIRST_PORT / BLOCK_SIZE + block;
            if (tryLockBlock(block) && streamPorts(prefix).allMatch(FreePorts::isFree)) {
                return prefix;
            }
        }
        throw new IllegalStateException("no free ports between " + FIRST_PORT + " and " + FIRST_LOCK_PORT);
    }

    private static IntStream streamPorts(int prefix) {
        return IntStream.range(BLOCK_SIZE * prefix, BLOCK_SIZE * (prefix + 1));
    }

    private static boolean tryLockBlock(int block) {
        try {
            return LOCKS.add(new ServerSocket(FIRST_LOCK_PORT + block, 1, InetAddress.getLoopbackAddress()));
        } catch (IOException e) {
            return false;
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
