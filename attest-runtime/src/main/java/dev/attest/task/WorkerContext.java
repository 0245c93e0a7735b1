package dev.attest.task;

import dev.attest.audit.PartitionMonitor;
import dev.attest.audit.TruncationAudit;
import dev.attest.control.LogMonitor;
import dev.attest.control.ResultFormat;
import dev.attest.log.Log;
import dev.attest.peer.PeerNetwork;
import dev.attest.program.Program;
import dev.attest.protocol.OwnershipContext;
import dev.attest.runtime.Clock;
import dev.attest.runtime.WorkerSettings;
import dev.attest.snapshot.SnapshotService;
import dev.attest.store.StateDirectory;
import dev.attest.transfer.TransferService;
import org.jspecify.annotations.Nullable;

/** What all tasks of a worker share. Thread-safe. */
public record WorkerContext(
        WorkerSettings settings,
        Program program,
        Log log,
        StateDirectory directory,
        DiskSpace diskSpace,
        OwnershipContext ownership,
        LogMonitor monitor,
        Clock clock,
        WorkerListener listener,
        PeerNetwork peers,
        TransferService transfers,
        SharedQueries queries,
        PartitionMonitor partitionMonitor,
        TruncationAudit truncationAudit,
        SnapshotService snapshots,
        Resumption resumption,
        @Nullable ResultFormat resultFormat) {}
