package dev.attest.faults.chaos;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.FreePorts;
import dev.attest.testkit.simulation.SimulatedPeerNetwork.Fault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.utils.Utils;

/** Forwards the connections to one worker's peer port, and acts as a firewall. */
final class PeerProxy implements AutoCloseable {
    private final int port = FreePorts.choosePort();
    private final int workerPort = FreePorts.choosePort();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private volatile Fault fault;
    private ServerSocket listener;
    private CompletableFuture<Void> acceptor;

    /** Makes the next worker of {@code job} advertise this proxy. */
    PeerProxy(PaymentsJob job) {
        job.setProperty("peer.port", workerPort);
        job.setProperty("peer.advertised.port", port);
        setFault(Fault.NONE);
    }

    synchronized void setFault(Fault next) {
        fault = next;
        try {
            if (next == Fault.RESET || next == Fault.CLOSE) {
                listener.close();
                // The kernel accepts connections until the thread in accept has returned.
                acceptor.exceptionally(failure -> null).join();
                sockets.forEach(this::closeSocket);
            } else if (listener == null || listener.isClosed()) {
                ServerSocket opened = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
                listener = opened;
                acceptor = CompletableFuture.runAsync(() -> acceptConnections(opened), threads);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Injects a random fault every few seconds, until this proxy is closed. */
    void startRandomFaults(RandomGenerator random) {
        List<Fault> faults = List.of(Fault.values());
        var unused = threads.submit(() -> {
            while (!threads.isShutdown()) {
                Thread.sleep(random.nextInt(10_000));
                setFault(faults.get(random.nextInt(faults.size())));
                Thread.sleep(random.nextInt(5_000));
                setFault(Fault.NONE);
            }
            return null;
        });
    }

    private void acceptConnections(ServerSocket opened) {
        while (!opened.isClosed()) {
            Socket client = null;
            try {
                client = opened.accept();
                Socket server = new Socket(InetAddress.getLoopbackAddress(), workerPort);
                forwardBytes(client, server);
                forwardBytes(server, client);
            } catch (IOException e) {
                Utils.closeQuietly(client, "a client of a worker that is down");
            }
        }
    }

    private void forwardBytes(Socket source, Socket target) {
        sockets.add(source);
        var unused = threads.submit(() -> {
            try {
                target.setTcpNoDelay(true);
                byte[] buffer = new byte[1 << 16];
                for (int length = 0;
                        length >= 0;
                        length = source.getInputStream().read(buffer)) {
                    while (fault == Fault.DROP) {
                        Thread.sleep(10);
                    }
                    target.getOutputStream().write(buffer, 0, length);
                }
                return null;
            } finally {
                closeSocket(source);
                closeSocket(target);
            }
        });
    }

    private void closeSocket(Socket socket) {
        sockets.remove(socket);
        try (socket) {
            socket.setSoLinger(fault == Fault.RESET, 0);
        } catch (IOException expected) {
            // Another thread has closed it.
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        setFault(Fault.CLOSE);
    }
}
