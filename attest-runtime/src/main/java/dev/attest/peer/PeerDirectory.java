package dev.attest.peer;

import dev.attest.control.PeerEndpoint;
import dev.attest.control.WorkerId;
import org.jspecify.annotations.Nullable;

/** The endpoints that processes have published through the log. Only these processes are peers. Thread-safe. */
public interface PeerDirectory {
    @Nullable
    PeerEndpoint findEndpoint(WorkerId worker);

    @Nullable
    WorkerId findWorker(String fingerprint);
}
