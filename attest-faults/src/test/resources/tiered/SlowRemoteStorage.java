import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteResourceNotFoundException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;

/** A broker's tiered storage in a directory. A read of a segment waits while the file "hold" exists there. */
public final class SlowRemoteStorage implements RemoteStorageManager {
    private static final String SEGMENT = "SEGMENT";

    private Path directory;

    @Override
    public void configure(Map<String, ?> settings) {
        directory = Path.of(settings.get("directory").toString());
    }

    @Override
    public Optional<RemoteLogSegmentMetadata.CustomMetadata> copyLogSegmentData(
            RemoteLogSegmentMetadata segment, LogSegmentData data) throws RemoteStorageException {
        try {
            Files.copy(data.logSegment(), getPath(segment, SEGMENT), StandardCopyOption.REPLACE_EXISTING);
            Files.copy(data.offsetIndex(), getPath(segment, IndexType.OFFSET), StandardCopyOption.REPLACE_EXISTING);
            Files.copy(data.timeIndex(), getPath(segment, IndexType.TIMESTAMP), StandardCopyOption.REPLACE_EXISTING);
            return Optional.empty();
        } catch (IOException e) {
            throw new RemoteStorageException(e);
        }
    }

    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start) throws RemoteStorageException {
        try {
            while (Files.exists(directory.resolve("hold"))) {
                Thread.sleep(20);
            }
            InputStream stream = Files.newInputStream(getPath(segment, SEGMENT));
            stream.skipNBytes(start);
            return stream;
        } catch (IOException | InterruptedException e) {
            throw new RemoteStorageException(e);
        }
    }

    @Override
    public InputStream fetchLogSegment(RemoteLogSegmentMetadata segment, int start, int end)
            throws RemoteStorageException {
        return fetchLogSegment(segment, start);
    }

    @Override
    public InputStream fetchIndex(RemoteLogSegmentMetadata segment, IndexType type) throws RemoteStorageException {
        try {
            return Files.newInputStream(getPath(segment, type));
        } catch (IOException e) {
            throw new RemoteResourceNotFoundException(e);
        }
    }

    @Override
    public void deleteLogSegmentData(RemoteLogSegmentMetadata segment) {}

    @Override
    public void close() {}

    private Path getPath(RemoteLogSegmentMetadata segment, Object suffix) {
        return directory.resolve(segment.remoteLogSegmentId().id() + "." + suffix);
    }
}
