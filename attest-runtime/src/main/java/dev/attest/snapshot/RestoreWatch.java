package dev.attest.snapshot;

import dev.attest.runtime.Scheduling;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the {@link RestoreSignal} of a worker's store about once a second. */
public final class RestoreWatch {
    private static final long POLL_INTERVAL_MS = 1_000;

    private final SnapshotService service;
    private final String applicationId;
    private @Nullable CompletableFuture<RestoreSignal> read;
    private @Nullable RestoreSignal last;
    private long nextReadMs = Long.MIN_VALUE;

    public RestoreWatch(SnapshotService service, String applicationId) {
        this.service = service;
        this.applicationId = applicationId;
    }

    /** Returns the signal that a read has just found, or null. */
    public @Nullable RestoreSignal pollSignal(Scheduling scheduling) {
        URI uri = service.getSettings().store();
        if (read == null && uri != null && scheduling.hasReached(nextReadMs)) {
            nextReadMs = scheduling.getNowMs() + POLL_INTERVAL_MS;
            read = scheduling.watch(
                    service.createJob().runStep(() -> RestoreSignal.readFrom(service.getStore(uri), applicationId)));
        }
        if (read == null || !read.isDone()) {
            return null;
        }
        RestoreSignal signal = read.isCompletedExceptionally() ? null : read.join();
        read = null;
        return signal;
    }

    /** Like {@link #pollSignal}, for a signal that was written after an earlier read. A command repeats its signals. */
    public @Nullable RestoreSignal pollNewSignal(Scheduling scheduling) {
        RestoreSignal signal = pollSignal(scheduling);
        RestoreSignal previous = last;
        last = signal == null ? last : signal;
        return previous == null || previous.equals(signal) ? null : signal;
    }

    /** Makes the next signal count as an old one. */
    public void reset() {
        read = null;
        last = null;
    }
}
