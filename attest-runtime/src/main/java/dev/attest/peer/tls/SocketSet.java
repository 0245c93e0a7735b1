package dev.attest.peer.tls;

import java.net.InetAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Bounds a number of open sockets by closing the least recently used one of the address that has the most. Thread-safe. */
final class SocketSet implements AutoCloseable {
    private final Set<Socket> sockets = new LinkedHashSet<>();
    private int maxCount;

    SocketSet(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Adds {@code socket}, or makes it the most recently used one. */
    synchronized void add(Socket socket) {
        sockets.remove(socket);
        sockets.add(socket);
        evictSockets();
    }

    synchronized void remove(Socket socket) {
        sockets.remove(socket);
    }

    /** Closes every socket, and each one that is added later. */
    @Override
    public synchronized void close() {
        maxCount = 0;
        evictSockets();
    }

    private void evictSockets() {
        while (sockets.size() > maxCount) {
            Map<Optional<InetAddress>, Long> counts =
                    sockets.stream().collect(Collectors.groupingBy(SocketSet::findAddress, Collectors.counting()));
            Socket oldest = Collections.max(
                    sockets, Comparator.comparing(socket -> counts.getOrDefault(findAddress(socket), 0L)));
            sockets.remove(oldest);
            PeerConnection.closeSocket(oldest);
        }
    }

    private static Optional<InetAddress> findAddress(Socket socket) {
        return Optional.ofNullable(socket.getInetAddress());
    }
}
