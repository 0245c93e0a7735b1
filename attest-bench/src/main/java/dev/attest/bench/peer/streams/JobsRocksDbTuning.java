package dev.attest.bench.peer.streams;

import java.util.Map;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;

/** Keeps the filters and the block cache of {@link RocksDbTuning}, but spends disk space to save CPU time. */
public final class JobsRocksDbTuning extends RocksDbTuning {
    @Override
    public void setConfig(String storeName, Options options, Map<String, Object> configs) {
        super.setConfig(storeName, options, configs);
        options.setCompressionType(CompressionType.NO_COMPRESSION);
        // A scan seeks in every sorted run.
        options.setLevel0FileNumCompactionTrigger(4);
        options.setWriteBufferSize(
                Long.parseLong(String.valueOf(configs.getOrDefault("job.write.buffer.bytes", 16 << 20))));
    }
}
