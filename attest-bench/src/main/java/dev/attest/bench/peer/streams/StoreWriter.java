package dev.attest.bench.peer.streams;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Builds one store of a task from sorted entries, as Kafka Streams leaves it after a full compaction. The scratch
 * directory must be new, and on the file system of the state directories. The caller deletes it.
 */
public final class StoreWriter implements AutoCloseable {
    /** The column family in which Kafka Streams records the last changelog offset that a store has applied. */
    private static final String OFFSETS_FAMILY = "offsets";

    private final RocksDbTuning tuning = new RocksDbTuning();
    private final Options options = new Options();
    private final EnvOptions environment = new EnvOptions();
    private final List<String> files = new ArrayList<>();
    private final String storeName;
    private final Path scratchDirectory;
    private @Nullable SstFileWriter file;

    private StoreWriter(String storeName, Path scratchDirectory) throws IOException {
        this.storeName = storeName;
        this.scratchDirectory = Files.createDirectories(scratchDirectory);
        options.setCreateIfMissing(true)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig());
        tuning.setConfig(storeName, options, Map.of());
    }

    public static StoreWriter forIds(Path scratchDirectory) throws IOException {
        return new StoreWriter(StreamsState.SEEN_STORE, scratchDirectory);
    }

    public static StoreWriter forTotals(Path scratchDirectory) throws IOException {
        return new StoreWriter(StreamsState.TOTALS_STORE, scratchDirectory);
    }

    /** Returns the value of an ID, in the store and in its changelog. */
    public static byte[] encodeTimestamp(long seconds) {
        return ByteBuffer.allocate(Integer.BYTES).putInt((int) seconds).array();
    }

    /** Keys must ascend in unsigned byte order. */
    public void appendEntry(byte[] key, byte[] value) throws RocksDBException {
        if (file == null) {
            String path = scratchDirectory.resolve(files.size() + ".sst").toString();
            files.add(path);
            file = new SstFileWriter(environment, options);
            file.open(path);
        }
        file.put(key, value);
        if (file.fileSize() >= options.targetFileSizeBase()) {
            finishFile();
        }
    }

    /**
     * Hard-links the store into each of {@code applicationDirectories}, as having applied {@code changelog} up to and
     * including {@code lastOffset}.
     */
    public void installStore(List<Path> applicationDirectories, TopicPartition changelog, long lastOffset)
            throws IOException, RocksDBException {
        finishFile();
        if (files.isEmpty()) {
            return;
        }
        try (RocksDB database =
                        RocksDB.open(options, scratchDirectory.resolve("store").toString());
                ColumnFamilyHandle offsets =
                        database.createColumnFamily(new ColumnFamilyDescriptor(OFFSETS_FAMILY.getBytes(UTF_8)));
                IngestExternalFileOptions ingestion = new IngestExternalFileOptions();
                Checkpoint checkpoint = Checkpoint.create(database)) {
            database.ingestExternalFile(files, ingestion.setMoveFiles(true));
            database.put(
                    offsets,
                    changelog.toString().getBytes(UTF_8),
                    ByteBuffer.allocate(Long.BYTES).putLong(lastOffset).array());
            for (Path directory : applicationDirectories) {
                Path stores = Files.createDirectories(directory.resolve("0_" + changelog.partition() + "/rocksdb"));
                checkpoint.createCheckpoint(stores.resolve(storeName).toString());
            }
        }
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
        environment.close();
        tuning.close(storeName, options);
        options.close();
    }

    private void finishFile() throws RocksDBException {
        if (file != null) {
            file.finish();
            file.close();
            file = null;
        }
    }
}
