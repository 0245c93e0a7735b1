package dev.attest.membership;

import dev.attest.control.ControlRecord.Endpoint;
import dev.attest.control.ControlView;
import dev.attest.control.PeerEndpoint;
import dev.attest.control.Reconciler;
import dev.attest.control.WorkerId;
import dev.attest.peer.PeerDirectory;
import dev.attest.peer.PeerNetwork;
import dev.attest.runtime.Scheduling;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a worker's {@link PeerNetwork} and keeps its endpoint record on the control topic. The control thread calls it. */
public final class PeerAgent {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerAgent.class);

    /** The first handshakes of a JVM need processor time that the first results after a start need more. */
    private static final long START_DELAY_MS = 2_000;

    /** The coordinator removes the record of a process that two consecutive checks find absent. */
    private static final long CLEANUP_INTERVAL_MS = 10_000;

    private final MembershipContext context;
    private final WorkerId worker;
    private final ControlView control;
    private final Scheduling scheduling;
    private final Reconciler reconciler;
    private final NeighborWatcher neighbors;
    private final AdaptiveTimeout timeout;
    private final long startMs;
    private long incarnation;
    private int verdictCount;
    private long searchedPosition = -1;
    private @Nullable CompletableFuture<PeerEndpoint> address;
    private Endpoint.Status status = Endpoint.Status.LISTENING;
    private List<Endpoint> absentRecords = List.of();
    private long nextCleanupMs = Long.MIN_VALUE;

    /** {@code needsState} starts the network at once, for a worker that joins a running application without copies. */
    public PeerAgent(MembershipContext context, boolean needsState) {
        this.context = context;
        worker = context.worker();
        control = context.control();
        scheduling = context.scheduling();
        reconciler = new Reconciler(context.ownership().writer(), control, scheduling);
        neighbors = new NeighborWatcher(context);
        timeout = new AdaptiveTimeout(context.settings());
        startMs = scheduling.getNowMs() + (needsState ? 0 : START_DELAY_MS);
    }

    /** {@code listLiveWorkers} returns null unless this worker is the coordinator. */
    public void poll(Supplier<@Nullable Set<WorkerId>> listLiveWorkers) {
        if (!scheduling.hasReached(startMs)) {
            return;
        }
        if (address == null) {
            address = scheduling.watch(context.peers().start(new Directory(control)));
        }
        if (address.isDone() && !address.isCompletedExceptionally()) {
            publishEndpoint(address.join());
        }
        if (scheduling.getNowMs() >= nextCleanupMs) {
            nextCleanupMs = scheduling.getNowMs() + CLEANUP_INTERVAL_MS;
            removeAbsentRecords(listLiveWorkers.get());
        }
    }

    private void publishEndpoint(PeerEndpoint own) {
        Endpoint published = control.getEndpoints().findRecord(worker);
        if (published != null) {
            timeout.recordInterruption(neighbors.poll(), scheduling.getNowMs());
            refuteReports(published, own);
        }
        detectFirstClaim();
        Endpoint expected = new Endpoint(
                worker,
                own,
                status,
                neighbors.listUnreachable(),
                timeout.getTimeoutMs(scheduling.getNowMs()),
                incarnation);
        if (reconciler.pollReady() && !expected.equals(published)) {
            reconciler.append(expected);
        }
    }

    /** Changes this worker's next record so that it refutes a watcher's. */
    private void refuteReports(Endpoint published, PeerEndpoint own) {
        if (verdictCount < control.getEndpoints().getVerdictCount(worker)) {
            timeout.recordReport(FailureScore.Failure.WRONG_VERDICT, scheduling.getNowMs());
        }
        verdictCount = control.getEndpoints().getVerdictCount(worker);
        if (published.incarnation() >= incarnation
                && (published.status() == Endpoint.Status.SUSPECTED || published.status() == Endpoint.Status.SILENT)) {
            incarnation = published.incarnation() + 1;
            timeout.recordReport(FailureScore.Failure.SUSPICION, scheduling.getNowMs());
            LOGGER.info(
                    "Refuting the report that this worker is {}; its failure timeout is now {} ms",
                    published.status(),
                    timeout.getTimeoutMs(scheduling.getNowMs()));
        }
        if (published.status() == Endpoint.Status.ENDED && status == Endpoint.Status.LISTENING) {
            LOGGER.warn(
                    "Another worker took this one for dead, because something closed and refused its connections"
                            + " to {}. From now on only heartbeats decide on this worker",
                    own.formatAddress());
            status = Endpoint.Status.REFUTED;
        }
    }

    private void detectFirstClaim() {
        if (!timeout.hasClaimed() && searchedPosition != control.getTaskChangePosition()) {
            searchedPosition = control.getTaskChangePosition();
            if (context.report().get().copies().stream()
                    .anyMatch(copy -> control.getTask(copy.partition()).claims().stream()
                            .anyMatch(claim -> claim.value().worker().equals(worker)))) {
                timeout.recordFirstClaim(scheduling.getNowMs());
            }
        }
    }

    private void removeAbsentRecords(@Nullable Set<WorkerId> liveWorkers) {
        List<Endpoint> previous = absentRecords;
        absentRecords = liveWorkers == null
                ? List.of()
                : control.getEndpoints().listRecords().stream()
                        .filter(record -> !liveWorkers.contains(record.worker()))
                        .toList();
        absentRecords.stream().filter(previous::contains).forEach(reconciler::appendTombstone);
    }

    private record Directory(ControlView control) implements PeerDirectory {
        @Override
        public @Nullable PeerEndpoint findEndpoint(WorkerId worker) {
            Endpoint record = control.getEndpoints().findRecord(worker);
            return record == null ? null : record.address();
        }

        @Override
        public @Nullable WorkerId findWorker(String fingerprint) {
            WorkerId known = control.getEndpoints().findWorker(fingerprint);
            if (known == null) {
                control.expediteReads();
            }
            return known;
        }
    }
}
