package dev.attest.snapshot;

import dev.attest.control.ControlView;
import dev.attest.control.Definition;
import dev.attest.control.DefinitionHistory;
import dev.attest.control.LogMonitor;
import dev.attest.runtime.Scheduling;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the coordinator, keeps the {@link StoredContext} in the worker's snapshot store up to date. */
public final class ContextWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ContextWriter.class);
    private static final long CHECK_INTERVAL_MS = 200;
    private static final long RETRY_INTERVAL_MS = 5_000;

    private final SnapshotService service;
    private final String applicationId;
    private final ControlView control;
    private final LogMonitor monitor;
    private final Scheduling scheduling;
    private final Upload agreed = new Upload("A restore would not know the application's last change");
    private final Upload intent = new Upload(
            "The removal of a store or an input and a new start position wait for that, and their workers run no task. Repair the store, or start the former version");
    private long nextCheckMs = Long.MIN_VALUE;

    public ContextWriter(
            SnapshotService service,
            String applicationId,
            ControlView control,
            LogMonitor monitor,
            Scheduling scheduling) {
        this.service = service;
        this.applicationId = applicationId;
        this.control = control;
        this.monitor = monitor;
        this.scheduling = scheduling;
    }

    /** Writes the agreed definitions if they have changed. */
    public void pollAgreement() {
        URI uri = service.getSettings().store();
        if (uri != null && control.getAgreement() != null && scheduling.getNowMs() >= nextCheckMs) {
            nextCheckMs = scheduling.getNowMs() + CHECK_INTERVAL_MS;
            var unused =
                    agreed.pollWrite(uri, createContext(DefinitionHistory.fromControl(control), /* isIntent= */ false));
        }
    }

    /** Returns true once the store, if there is one, has the intent to let {@code next} follow the agreement. */
    public boolean pollIntent(Definition next) {
        URI uri = service.getSettings().store();
        DefinitionHistory history = DefinitionHistory.fromControl(control);
        return uri == null
                || intent.pollWrite(
                        uri,
                        createContext(
                                history.withDefinition(next)
                                        .withStarts(
                                                control.getInputStarts().listProposedStarts(history.getLast(), next)),
                                /* isIntent= */ true));
    }

    private StoredContext createContext(DefinitionHistory history, boolean isIntent) {
        return new StoredContext(
                monitor.getDescription().clusterId(),
                monitor.getChangelog().id(),
                monitor.getControlTopic().id(),
                Objects.requireNonNull(control.getAgreement()).getEpoch(),
                control.getReplacedChangelogs().stream().sorted().toList(),
                history,
                isIntent);
    }

    /** One write at a time, so that an earlier one cannot replace a later one. */
    private final class Upload {
        private final String consequence;
        private @Nullable StoredContext requested;
        private CompletableFuture<?> write = CompletableFuture.completedFuture(true);
        private long nextAttemptMs = Long.MIN_VALUE;

        Upload(String consequence) {
            this.consequence = consequence;
        }

        /** Returns whether {@code context} is written. */
        boolean pollWrite(URI uri, StoredContext context) {
            if (!write.isDone()) {
                return false;
            }
            Throwable failure = requested == null ? null : Job.findFailure(write);
            if (failure != null) {
                LOGGER.error(
                        "Cannot write the application's definitions to {}: {}. {}",
                        uri,
                        Job.describeFailure(failure),
                        consequence);
                requested = null;
                nextAttemptMs = scheduling.getNowMs() + RETRY_INTERVAL_MS;
            }
            if (context.equals(requested)) {
                return true;
            }
            if (scheduling.getNowMs() >= nextAttemptMs) {
                requested = context;
                write = service.createJob().runStep(() -> {
                    context.writeTo(service.getStore(uri), applicationId);
                    return true;
                });
            }
            return false;
        }
    }
}
