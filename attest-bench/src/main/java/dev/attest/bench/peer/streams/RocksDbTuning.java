package dev.attest.bench.peer.streams;

import java.util.Map;
import org.apache.kafka.streams.state.RocksDBConfigSetter;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;

/** RocksDB options for point lookups that usually miss. */
public class RocksDbTuning implements RocksDBConfigSetter {
    static {
        RocksDB.loadLibrary();
    }

    private static final Cache SHARED_CACHE = new LRUCache(256 << 20);

    private final BloomFilter filter = new BloomFilter(12);

    @Override
    public void setConfig(String storeName, Options options, Map<String, Object> configs) {
        BlockBasedTableConfig table = (BlockBasedTableConfig) options.tableFormatConfig();
        table.setBlockCache(SHARED_CACHE);
        table.setFilterPolicy(filter);
        table.setCacheIndexAndFilterBlocks(false);
        options.setTableFormatConfig(table);
        options.setOptimizeFiltersForHits(false);
        options.setMemtableWholeKeyFiltering(true);
        options.setMemtablePrefixBloomSizeRatio(0.05);
        if (storeName.equals(StreamsState.TOTALS_STORE)) {
            options.setWriteBufferSize(Long.parseLong(
                    String.valueOf(configs.getOrDefault("payments.totals.write.buffer.bytes", 1 << 20))));
        } else {
            options.setWriteBufferSize(8 << 20);
            options.setLevel0FileNumCompactionTrigger(8);
            options.setCompressionType(CompressionType.LZ4_COMPRESSION);
        }
    }

    @Override
    public void close(String storeName, Options options) {
        filter.close();
    }
}
