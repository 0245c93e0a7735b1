package dev.attest.snapshot;

import dev.attest.runtime.Scheduling;
import dev.attest.snapshot.SnapshotManifest.StoredFile;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.FileChunk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Reads a window of ranges in parallel, and passes them to a {@link CheckpointReceiver} in order. */
final class SnapshotDownload {
    private static final int CHUNKS_PER_REQUEST = 8;
    private static final int WINDOW_REQUEST_COUNT = 4;

    private final TaskObjects objects;
    private final Map<Long, String> namesByFileId;
    private final CheckpointReceiver receiver;
    private final Job job;
    private final Queue<FileChunk> missingChunks;
    private final Queue<CompletableFuture<List<ByteBuffer>>> window = new ArrayDeque<>();

    SnapshotDownload(TaskObjects objects, SnapshotManifest manifest, CheckpointReceiver receiver, Job job) {
        this.objects = objects;
        this.receiver = receiver;
        this.job = job;
        namesByFileId = manifest.listFiles().stream()
                .collect(Collectors.toMap(file -> file.file().id(), StoredFile::name));
        missingChunks = new ArrayDeque<>(receiver.listMissingChunks());
    }

    /** Returns whether all chunks are written and synced. Throws {@link java.util.concurrent.CompletionException} if a read fails. */
    boolean poll(Scheduling scheduling) {
        if (receiver.pollIdle()) {
            if (window.isEmpty() && missingChunks.isEmpty()) {
                return true;
            }
            List<ByteBuffer> contents = new ArrayList<>();
            while (!window.isEmpty() && window.element().isDone() && contents.size() < CHUNKS_PER_REQUEST) {
                contents.addAll(window.remove().join());
            }
            if (!contents.isEmpty()) {
                receiver.writeChunks(contents);
            }
        }
        while (window.size() < WINDOW_REQUEST_COUNT && !missingChunks.isEmpty()) {
            List<FileChunk> chunks = new ArrayList<>(List.of(missingChunks.remove()));
            while (chunks.size() < CHUNKS_PER_REQUEST
                    && !missingChunks.isEmpty()
                    && missingChunks.element().position() > 0) {
                chunks.add(missingChunks.remove());
            }
            window.add(scheduling.watch(job.runStep(() -> readChunks(chunks))));
        }
        return false;
    }

    /** {@code chunks} are consecutive in one file. */
    private List<ByteBuffer> readChunks(List<FileChunk> chunks) throws IOException {
        FileChunk first = chunks.get(0);
        String name = Objects.requireNonNull(namesByFileId.get(first.fileId()));
        List<ByteBuffer> contents = new ArrayList<>();
        try (InputStream input = objects.openObject(
                name,
                first.position(),
                chunks.stream().mapToLong(FileChunk::length).sum())) {
            for (FileChunk chunk : chunks) {
                byte[] bytes = new byte[chunk.length()];
                if (input.readNBytes(bytes, 0, bytes.length) < bytes.length) {
                    throw new IOException("the read of " + objects.prefix() + name + " ended within " + chunk);
                }
                contents.add(ByteBuffer.wrap(bytes));
            }
        }
        return contents;
    }
}
