package dev.attest.bench.peer.streams;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.LagInfo;

/** Tells the benchmark the largest changelog lag of a worker's stores, which its consumer group does not show. */
public record LagFile(Path stateDirectory) {
    /** Returns the lag in offsets, or {@link Long#MAX_VALUE} if it is unknown. */
    public long readLag() {
        try {
            return Long.parseLong(Files.readString(getPath(".lag")));
        } catch (IOException e) {
            return Long.MAX_VALUE;
        }
    }

    public void deleteFile() {
        var unused = getPath(".lag").toFile().delete();
    }

    void writeLag(KafkaStreams streams) throws IOException {
        Path temporary = Files.writeString(getPath(".lag.tmp"), Long.toString(measureLag(streams)));
        Files.move(temporary, getPath(".lag"), StandardCopyOption.ATOMIC_MOVE);
    }

    private static long measureLag(KafkaStreams streams) {
        if (streams.state() != KafkaStreams.State.RUNNING) {
            return Long.MAX_VALUE;
        }
        try {
            return streams.allLocalStorePartitionLags().values().stream()
                    .flatMap(partitions -> partitions.values().stream())
                    .mapToLong(LagInfo::offsetLag)
                    .max()
                    .orElse(0);
        } catch (RuntimeException e) {
            // The brokers are unreachable, or a rebalance has changed the tasks meanwhile.
            return Long.MAX_VALUE;
        }
    }

    private Path getPath(String suffix) {
        return Path.of(stateDirectory + suffix);
    }
}
