package dev.attest.config;

import static org.apache.kafka.common.config.ConfigDef.Importance.HIGH;
import static org.apache.kafka.common.config.ConfigDef.Importance.LOW;
import static org.apache.kafka.common.config.ConfigDef.Importance.MEDIUM;
import static org.apache.kafka.common.config.ConfigDef.NO_DEFAULT_VALUE;
import static org.apache.kafka.common.config.ConfigDef.Range.atLeast;
import static org.apache.kafka.common.config.ConfigDef.Range.between;
import static org.apache.kafka.common.config.ConfigDef.Type.BOOLEAN;
import static org.apache.kafka.common.config.ConfigDef.Type.INT;
import static org.apache.kafka.common.config.ConfigDef.Type.LIST;
import static org.apache.kafka.common.config.ConfigDef.Type.LONG;
import static org.apache.kafka.common.config.ConfigDef.Type.STRING;

import dev.attest.log.kafka.KafkaConfig;
import dev.attest.objectstore.ObjectStores;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.runtime.TransferSettings;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreOptions;
import dev.attest.store.memory.MemoryLimit;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;

/** The validated, immutable configuration of one worker. {@code docs/configuration.md} lists the keys. */
public final class AttestConfig implements KafkaConfig {
    public static final String BOOTSTRAP_SERVERS = "bootstrap.servers";
    public static final String APPLICATION_ID = "application.id";
    public static final String STATE_DIR = "state.dir";
    public static final String NUM_STREAM_THREADS = "num.stream.threads";
    public static final String NUM_STANDBY_REPLICAS = "num.standby.replicas";
    public static final String COMMIT_INTERVAL_MS = "commit.interval.ms";
    public static final String REPLICATION_FACTOR = "replication.factor";
    public static final String TASK_COUNT = "task.count";
    public static final String PROCESSING_GUARANTEE = "processing.guarantee";
    public static final String WORKER_NAME = "worker.name";
    public static final String WORKER_ZONE = "worker.zone";
    public static final String TOPICS_SHARED_WITH = "topics.shared.with";
    public static final String TRANSACTIONAL_IDS_HIDDEN = "transactional.ids.hidden";
    public static final String SECURITY_PLUGIN_KEYS = "security.plugin.keys";
    public static final String MEMORY_BUDGET_BYTES = "memory.budget.bytes";
    public static final String WRITE_BUFFER_BYTES = "write.buffer.bytes";
    public static final String HEARTBEAT_INTERVAL_MS = "heartbeat.interval.ms";
    public static final String FAILURE_TIMEOUT_MS = "failure.timeout.ms";
    public static final String PROGRESS_TIMEOUT_MS = "progress.timeout.ms";
    public static final String TRUNCATION_DELAY_MS = "changelog.truncation.delay.ms";
    public static final String LOG_CHECK_INTERVAL_MS = "log.check.interval.ms";
    public static final String MAX_FEATURE_LEVEL = "max.feature.level";
    public static final String PEER_PORT = "peer.port";
    public static final String PEER_HOST = "peer.host";
    public static final String PEER_ADVERTISED_HOST = "peer.advertised.host";
    public static final String PEER_ADVERTISED_PORT = "peer.advertised.port";
    public static final String TRANSFER_BYTES_PER_SECOND = "transfer.bytes.per.second";
    public static final String TRANSFER_MIN_BYTES = "transfer.min.bytes";

    public static final String SNAPSHOT_STORE = "snapshot.store";
    public static final String SNAPSHOT_DIRECTORY_SHARED = "snapshot.directory.shared";
    public static final String SNAPSHOT_INTERVAL_MS = "snapshot.interval.ms";
    public static final String SNAPSHOT_RETENTION_MS = "snapshot.retention.ms";

    private static final String EXACTLY_ONCE = "exactly_once_v2";

    /** The buffers of one processing thread and the fixed memory of 2,048 tasks (journal/large-state.md). */
    private static final long UNBUDGETED_HEAP_BYTES = 160L << 20;

    /** Ten years. Sums and small multiples of it overflow no deadline, even in nanoseconds. */
    private static final long MAX_DURATION_MS = TimeUnit.DAYS.toMillis(3_650);

    static final ConfigDef DEFINITION = new ConfigDef()
            .define(
                    BOOTSTRAP_SERVERS,
                    LIST,
                    NO_DEFAULT_VALUE,
                    AttestConfig::requireAddresses,
                    HIGH,
                    "Brokers to contact first, as host:port.")
            .define(
                    APPLICATION_ID,
                    STRING,
                    HIGH,
                    "Names the internal topics, the transactional IDs and the consumer group.")
            .define(
                    STATE_DIR,
                    STRING,
                    "attest-state",
                    new ConfigDef.NonEmptyStringWithoutControlChars(),
                    HIGH,
                    "The directory of local state. One worker at a time can use it.")
            .define(
                    NUM_STREAM_THREADS,
                    INT,
                    1,
                    between(1, 1024),
                    MEDIUM,
                    "Processing threads, each with its own transactions.")
            .define(NUM_STANDBY_REPLICAS, INT, 1, between(0, 16), MEDIUM, "Copies of each task on other workers.")
            .define(
                    COMMIT_INTERVAL_MS,
                    LONG,
                    100L,
                    atLeast(1),
                    MEDIUM,
                    "The time between the transactions of a thread.")
            .define(
                    REPLICATION_FACTOR,
                    INT,
                    -1,
                    between(-1, Short.MAX_VALUE),
                    MEDIUM,
                    "Replicas of new internal topics. -1 takes the number from the first output topic.")
            .define(
                    TASK_COUNT,
                    INT,
                    0,
                    atLeast(0),
                    LOW,
                    "The tasks of a new application. It must divide the partition count of each input. 0 takes that count.")
            .define(
                    PROCESSING_GUARANTEE,
                    STRING,
                    EXACTLY_ONCE,
                    ConfigDef.ValidString.in(EXACTLY_ONCE),
                    LOW,
                    "There is no other value.")
            .define(
                    WORKER_NAME,
                    STRING,
                    "",
                    LOW,
                    "Shown in status output. Empty means the process ID, the host and the state directory's name.")
            .define(WORKER_ZONE, STRING, "", MEDIUM, "The worker's failure domain. Standbys go to other zones.")
            .define(
                    MEMORY_BUDGET_BYTES,
                    LONG,
                    0L,
                    atLeast(0),
                    MEDIUM,
                    "Memory that the stores of all tasks share, most of it outside the heap. 0 derives it from the heap size and the container's or machine's memory.")
            .define(
                    WRITE_BUFFER_BYTES,
                    LONG,
                    16L << 20,
                    between(1, 1 << 30),
                    LOW,
                    "Uncommitted state and output at which a thread commits early. The thread lowers this limit while a Kafka quota throttles it, or while large transactions fail.")
            .define(HEARTBEAT_INTERVAL_MS, LONG, 200L, atLeast(1), LOW, "The time between heartbeats through Kafka.")
            .define(
                    FAILURE_TIMEOUT_MS,
                    LONG,
                    300L,
                    atLeast(1),
                    MEDIUM,
                    "The silence after which a worker's tasks move. Without the peer network, at least five heartbeat intervals pass.")
            .define(
                    PROGRESS_TIMEOUT_MS,
                    LONG,
                    10_000L,
                    atLeast(1),
                    MEDIUM,
                    "The time without progress after which a live worker's tasks move. At least two commit intervals.")
            .define(
                    TRUNCATION_DELAY_MS,
                    LONG,
                    3_600_000L,
                    atLeast(0),
                    LOW,
                    "How long the changelog keeps commits that a rebuild no longer needs, so that a returning disk can replay them.")
            .define(
                    LOG_CHECK_INTERVAL_MS,
                    LONG,
                    30_000L,
                    atLeast(1),
                    LOW,
                    "The time between checks of topic identities and Kafka settings, and between audits of the outputs.")
            .define(
                    TOPICS_SHARED_WITH,
                    LIST,
                    "",
                    LOW,
                    "The IDs of other applications that may have the same input and output at this one's first start, or * for any.")
            .define(
                    TRANSACTIONAL_IDS_HIDDEN,
                    BOOLEAN,
                    false,
                    LOW,
                    "Lets a library job start without the ACL Describe on all transactional IDs. Another application's transaction in an output can then halt a task after a broker's restart.")
            .define(
                    SECURITY_PLUGIN_KEYS,
                    LIST,
                    "",
                    LOW,
                    "A security plug-in's own keys that begin with ssl, sasl or security. Other such keys count as misspelt.")
            .define(
                    MAX_FEATURE_LEVEL,
                    INT,
                    FeatureLevel.LATEST.getNumber(),
                    between(FeatureLevel.MINIMUM.getNumber(), FeatureLevel.LATEST.getNumber()),
                    LOW,
                    "The highest feature level that this worker agrees to. It does not lower the application's level.")
            .define(
                    TRANSFER_BYTES_PER_SECOND,
                    LONG,
                    TransferSettings.DEFAULT.bytesPerSecond(),
                    atLeast(0),
                    LOW,
                    "The limit on the files of new copies that this worker sends, and on those that it receives. With 0 it does neither, and uses the changelog only.")
            .define(
                    TRANSFER_MIN_BYTES,
                    LONG,
                    TransferSettings.DEFAULT.minBytes(),
                    atLeast(0),
                    LOW,
                    "The least state of a task that this worker requests as files. It rebuilds smaller copies from the changelog.")
            // A store gives backups and a failover to another region, and shortens the changelog to hours.
            // It is off because only the operator knows a durable one, which a rebuild then needs.
            // Set it for any state that is large or cannot be computed again (journal/snapshots.md).
            .define(
                    SNAPSHOT_STORE,
                    STRING,
                    "",
                    MEDIUM,
                    "Where the worker keeps snapshots: s3://bucket/prefix or file:///directory. Empty takes none.")
            // It lets a directory store shorten the changelog. It is off because the directory can be on a disk
            // that is lost with its worker. Set it for a replicated network file system (journal/snapshots.md).
            .define(
                    SNAPSHOT_DIRECTORY_SHARED,
                    BOOLEAN,
                    false,
                    LOW,
                    "States that a directory store is durable, and the same for all workers. Only then is the changelog truncated behind it.")
            .define(
                    SNAPSHOT_INTERVAL_MS,
                    LONG,
                    SnapshotSettings.DEFAULT.intervalMs(),
                    atLeast(1_000),
                    LOW,
                    "The time between the snapshots of a task.")
            .define(
                    SNAPSHOT_RETENTION_MS,
                    LONG,
                    SnapshotSettings.DEFAULT.retentionMs(),
                    atLeast(0),
                    LOW,
                    "How long a snapshot is kept after two later ones were taken. At least the truncation delay applies.")
            .define(
                    PEER_PORT,
                    INT,
                    0,
                    between(-1, 65_535),
                    LOW,
                    "The port on which other workers connect, authenticated and encrypted. 0 takes any free port. -1 opens none, so the worker uses Kafka only.")
            .define(
                    PEER_HOST,
                    STRING,
                    "",
                    LOW,
                    "The address that the peer port binds. Empty means the interface that reaches the brokers.")
            .define(
                    PEER_ADVERTISED_HOST,
                    STRING,
                    "",
                    LOW,
                    "The host under which other workers reach the peer port. Empty means the bound address.")
            .define(
                    PEER_ADVERTISED_PORT,
                    INT,
                    0,
                    between(0, 65_535),
                    LOW,
                    "The port under which other workers reach the peer port. 0 means the bound port.");

    private final Map<String, Object> unresolvedSettings;
    private final AbstractConfig values;
    private final KafkaOverrides overrides;

    private AttestConfig(Map<String, Object> settings) {
        unresolvedSettings = settings;
        values = new AbstractConfig(DEFINITION, settings, false);
        overrides = new KafkaOverrides(values.originals());
        if (!getApplicationId().matches("[a-zA-Z0-9_-][a-zA-Z0-9._-]{0,199}")) {
            throw new ConfigurationException(APPLICATION_ID
                    + " must be 1 to 200 letters, digits, '.', '_' or '-', not starting with '.', but is \""
                    + getApplicationId() + "\"");
        }
        if (getReplicationFactor() == 0) {
            throw new ConfigurationException(REPLICATION_FACTOR + " must be -1 or positive, but is 0");
        }

        requireTwoIntervals(PROGRESS_TIMEOUT_MS, COMMIT_INTERVAL_MS);
        var unused = getSnapshotSettings();
    }

    /**
     * Validates {@code settings}, a map or a {@link Properties}.
     *
     * @throws ConfigurationException naming the first key that is unknown, missing, invalid or unsafe
     */
    public static AttestConfig of(Map<?, ?> settings) {
        Map<String, Object> copy = new TreeMap<>();
        if (settings instanceof Properties properties) {
            properties.stringPropertyNames().forEach(name -> copy.put(name, properties.getProperty(name)));
        }
        settings.forEach((key, value) -> {
            if (value == null) {
                throw new ConfigurationException("The value of " + key + " is null");
            }
            copy.put(String.valueOf(key), value instanceof Path ? value.toString() : value);
        });
        try {
            return new AttestConfig(copy);
        } catch (KafkaException e) {
            // A misspelt required key is reported as misspelt rather than as missing.
            KafkaOverrides.requireKnownKeys(copy);
            throw new ConfigurationException(String.valueOf(e.getMessage()), e);
        }
    }

    /** Reads and validates a properties file. */
    public static AttestConfig load(Path file) {
        return of(readProperties(file));
    }

    /** Reads a UTF-8 properties file without validation, into a mutable map, so that the caller can add settings. */
    public static Map<String, Object> readProperties(Path file) {
        Properties properties = new Properties();
        try {
            properties.load(new StringReader(Files.readString(file).replaceFirst("^\\uFEFF", "")));
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigurationException("Cannot read " + file + " as a UTF-8 properties file: " + e, e);
        }
        Map<String, Object> settings = new TreeMap<>();
        properties.forEach((key, value) -> settings.put(key.toString(), value));
        return settings;
    }

    @Override
    public String getApplicationId() {
        return values.getString(APPLICATION_ID);
    }

    /** Returns {@code state.dir}. The tasks are in its subdirectory {@code application.id}. */
    public Path getStateDirectory() {
        return Path.of(values.getString(STATE_DIR));
    }

    /** Memtables and caches are sized from the heap. Filters and indexes get the rest of {@code memory.budget.bytes}. */
    public StoreOptions createStoreOptions() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long defaultBytes = computeDefaultBudgetBytes(heapBytes);
        long budgetBytes = values.getLong(MEMORY_BUDGET_BYTES);
        if (budgetBytes == 0) {
            return StoreOptions.forMemoryBudget(defaultBytes).withMaxIndexBytes(new MemoryLimit());
        }
        if (budgetBytes > heapBytes && budgetBytes > MemoryLimit.readProcessLimitBytes()) {
            throw new ConfigurationException("%s (%d) exceeds the memory of this container or machine (%d)"
                    .formatted(MEMORY_BUDGET_BYTES, budgetBytes, MemoryLimit.readProcessLimitBytes()));
        }
        StoreOptions options = StoreOptions.forMemoryBudget(Math.min(budgetBytes, defaultBytes));
        long indexBytes = budgetBytes - options.memoryBudgetBytes() + options.getBaseIndexBytes();
        return options.withMaxIndexBytes(() -> indexBytes);
    }

    /** The budget and the other long-lived objects must fit the old generation, which is 3/4 of the heap. */
    static long computeDefaultBudgetBytes(long heapBytes) {
        return Math.max(heapBytes / 8, Math.min(heapBytes / 5 * 3, heapBytes / 4 * 3 - UNBUDGETED_HEAP_BYTES));
    }

    @Override
    public int getReplicationFactor() {
        return values.getInt(REPLICATION_FACTOR);
    }

    @Override
    public int getTaskCount() {
        return values.getInt(TASK_COUNT);
    }

    public WorkerSettings getWorkerSettings() {
        String name = values.getString(WORKER_NAME);
        return new WorkerSettings(
                getApplicationId(),
                name.isEmpty()
                        ? DefaultWorkerName.createName(ProcessHandle.current().pid(), getStateDirectory())
                        : name,
                values.getString(WORKER_ZONE),
                values.getInt(NUM_STREAM_THREADS),
                values.getInt(NUM_STANDBY_REPLICAS),
                getDurationMs(COMMIT_INTERVAL_MS),
                values.getLong(WRITE_BUFFER_BYTES),
                getDurationMs(HEARTBEAT_INTERVAL_MS),
                getDurationMs(FAILURE_TIMEOUT_MS),
                getDurationMs(PROGRESS_TIMEOUT_MS),
                getDurationMs(TRUNCATION_DELAY_MS),
                getDurationMs(LOG_CHECK_INTERVAL_MS),
                FeatureLevel.fromNumber(values.getInt(MAX_FEATURE_LEVEL)));
    }

    public Set<String> getSharingApplicationIds() {
        return Set.copyOf(values.getList(TOPICS_SHARED_WITH));
    }

    public boolean mayHideTransactionalIds() {
        return values.getBoolean(TRANSACTIONAL_IDS_HIDDEN);
    }

    public PeerSettings getPeerSettings() {
        return new PeerSettings(
                values.getString(PEER_HOST),
                values.getInt(PEER_PORT),
                values.getString(PEER_ADVERTISED_HOST),
                values.getInt(PEER_ADVERTISED_PORT),
                values.getList(BOOTSTRAP_SERVERS));
    }

    public TransferSettings getTransferSettings() {
        return new TransferSettings(values.getLong(TRANSFER_BYTES_PER_SECOND), values.getLong(TRANSFER_MIN_BYTES));
    }

    public SnapshotSettings getSnapshotSettings() {
        String store = values.getString(SNAPSHOT_STORE);
        try {
            return new SnapshotSettings(
                    store.isEmpty() ? null : ObjectStores.parseUri(store),
                    values.getBoolean(SNAPSHOT_DIRECTORY_SHARED),
                    getDurationMs(SNAPSHOT_INTERVAL_MS),
                    getDurationMs(SNAPSHOT_RETENTION_MS));
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException("Invalid " + SNAPSHOT_STORE + ": " + e.getMessage(), e);
        }
    }

    /** Returns the user's settings for {@code scope}, without prefix. They include secrets. */
    public Map<String, Object> getOverrides(KafkaScope scope) {
        return overrides.select(scope);
    }

    @Override
    public Map<String, Object> getAdminSettings() {
        return getOverrides(KafkaScope.ADMIN);
    }

    @Override
    public Map<String, Object> getConsumerSettings() {
        return getOverrides(KafkaScope.CONSUMER);
    }

    @Override
    public Map<String, Object> getProducerSettings() {
        return getOverrides(KafkaScope.PRODUCER);
    }

    @Override
    public Map<String, Object> getTopicSettings() {
        return getOverrides(KafkaScope.TOPIC);
    }

    @Override
    public AttestConfig resolveProviders() {
        return of(unresolvedSettings);
    }

    @Override
    public ConfigurationException createException(String message) {
        return new ConfigurationException(message);
    }

    /** Returns all settings, with secrets redacted. */
    @Override
    public String toString() {
        Map<String, Object> settings = new TreeMap<>(overrides.redact());
        settings.putAll(values.values());
        return settings.toString();
    }

    /** {@code Long.MAX_VALUE} is Kafka's convention for "never", so a longer duration is shortened instead of refused. */
    private long getDurationMs(String key) {
        return Math.min(values.getLong(key), MAX_DURATION_MS);
    }

    private void requireTwoIntervals(String timeoutKey, String intervalKey) {
        if (values.getLong(timeoutKey) / 2 < values.getLong(intervalKey)) {
            throw new ConfigurationException("%s (%d) must be at least twice %s (%d)"
                    .formatted(timeoutKey, values.getLong(timeoutKey), intervalKey, values.getLong(intervalKey)));
        }
    }

    private static void requireAddresses(String key, Object value) {
        if (!(value instanceof List<?> addresses) || addresses.isEmpty() || addresses.contains("")) {
            throw new ConfigException(key, value, "must be a list of one or more host:port");
        }
    }
}
