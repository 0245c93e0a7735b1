package dev.attest.faults.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Presents one real broker as a cluster of three, with leaders, addresses, authentication and faults of its own. The real
 * broker still stores the records and decides the transactions, so any number of virtual clusters can share it.
 */
final class VirtualCluster implements AutoCloseable {
    static final int BROKER_COUNT = 3;
    static final int NO_BROKER = -1;

    static final List<Integer> ALL_IDS =
            IntStream.range(0, BROKER_COUNT).boxed().toList();

    /**
     * The cluster's metadata.
     *
     * @param liveIds the brokers in the broker list
     * @param ports the port of each broker, by ID
     */
    record View(int leaderEpoch, List<Integer> liveIds, List<Integer> ports) {
        int getLeader(int partition) {
            int preferredId = (partition + leaderEpoch) % BROKER_COUNT;
            return liveIds.contains(preferredId) ? preferredId : liveIds.get(partition % liveIds.size());
        }

        int getCoordinator() {
            return getLeader(1);
        }
    }

    /** What happens to one request. Each component has its neutral value in {@link #NONE}. */
    record Treatment(Errors error, int forwardCount, boolean losesResponse, int throttleMs) {
        static final Treatment NONE = new Treatment(Errors.NONE, 1, false, 0);
    }

    final int realPort;
    final int bootstrapPort;

    volatile View view;
    volatile Function<ApiKeys, Treatment> treatments = api -> Treatment.NONE;
    volatile boolean refusesAuthentication;
    /** Reports the versions of {@code WriteTxnMarkers} that Kafka 4.1 has. */
    volatile int outdatedId = NO_BROKER;
    /** Accepts connections and never answers. */
    volatile int silentId = NO_BROKER;
    /** Added to the ID of the broker that a new connection reaches, as by an outdated DNS record. */
    volatile int resolutionShift;
    /** The metadata of the brokers that no longer receive updates. */
    final Map<Integer, View> staleViews = new ConcurrentHashMap<>();
    /** Replaces every broker's view in metadata responses, as for a client whose sources of metadata are all stale. */
    volatile @Nullable View metadataView;
    /** A fetch response with more bytes of records never arrives, as on a link that needs longer than any timeout. */
    volatile int maxFetchBytes = Integer.MAX_VALUE;
    /** What a deposed leader answers to a fetch. */
    volatile Errors deposedFetchError = Errors.NONE;
    /** Whether a deposed coordinator is unable to complete the previous transaction. */
    volatile boolean hasIncompleteTransaction;
    /** Reports every transaction as committed, like a deposed coordinator that has missed the start of the next one. */
    volatile int staleCoordinatorId = NO_BROKER;
    /** Gives the transaction log no leader, so that no broker lists a transactional ID. */
    volatile boolean isTransactionLogOffline;
    /** The leader of every partition of the transaction log in metadata responses. */
    volatile int transactionLeaderId = NO_BROKER;
    /** Makes each partition's leader its only replica in metadata responses. */
    volatile boolean hasSingleReplicas;
    /** Describes at most one partition from a request's cursor on, like a broker that has missed a growth. */
    volatile int missedGrowthId = NO_BROKER;
    /** A new topic that metadata responses report as unknown. */
    volatile String unknownTopic = "";
    /** The next response of each of these types has a wrong correlation ID. */
    final Set<ApiKeys> malformedApis = ConcurrentHashMap.newKeySet();

    /** The partitions of each fetch session. */
    final Map<Integer, Set<TopicIndex>> sessionPartitions = new ConcurrentHashMap<>();

    private final List<ServerSocket> servers = new CopyOnWriteArrayList<>();
    private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
    private final ExecutorService executor = Executors.newCachedThreadPool();

    VirtualCluster(int realPort) {
        this.realPort = realPort;
        view = new View(0, ALL_IDS, openPorts());
        bootstrapPort = openPort();
    }

    /** Removes a broker from the broker list. Only its own partitions get another leader. */
    void fenceBroker(int fencedId) {
        View previous = view;
        List<Integer> liveIds = ALL_IDS.stream().filter(id -> id != fencedId).toList();
        view = new View(previous.leaderEpoch() + BROKER_COUNT, liveIds, previous.ports());
    }

    /** Lists all brokers again, and moves the leaders and the coordinator. */
    void rotateLeaders() {
        View previous = view;
        view = new View(previous.leaderEpoch() + 1, ALL_IDS, previous.ports());
    }

    /** Restarts the brokers on {@code ports}. */
    void moveBrokers(List<Integer> ports) {
        View previous = view;
        view = new View(previous.leaderEpoch(), previous.liveIds(), ports);
        closeConnections();
    }

    List<Integer> openPorts() {
        return Stream.generate(this::openPort).limit(BROKER_COUNT).toList();
    }

    void closeConnections() {
        clients.forEach(client -> Utils.closeQuietly(client, "connection"));
    }

    @Override
    public void close() {
        servers.forEach(server -> Utils.closeQuietly(server, "server"));
        closeConnections();
        executor.shutdownNow();
    }

    private int openPort() {
        try {
            ServerSocket server = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
            servers.add(server);
            executor.execute(() -> acceptConnections(server));
            return server.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void acceptConnections(ServerSocket server) {
        try {
            while (true) {
                Socket client = server.accept();
                clients.add(client);
                executor.execute(() -> serveConnection(client));
            }
        } catch (IOException e) {
            // The cluster was closed.
        }
    }

    private void serveConnection(Socket client) {
        try (client;
                Socket broker = new Socket(InetAddress.getLoopbackAddress(), realPort)) {
            int brokerId = client.getLocalPort() == bootstrapPort
                    ? view.liveIds().get(0)
                    : view.ports().indexOf(client.getLocalPort());
            if (brokerId != NO_BROKER) {
                new VirtualConnection(this, (brokerId + resolutionShift) % BROKER_COUNT, client, broker)
                        .serveRequests();
            }
        } catch (IOException e) {
            // Closing both sockets passes the disconnection on.
        } finally {
            clients.remove(client);
        }
    }
}
