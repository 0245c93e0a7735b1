package dev.attest.protocol;

import dev.attest.changelog.Changelog;
import dev.attest.commit.Session;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.runtime.Scheduling;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Appends barriers for tests of what follows a claim. */
public final class Barriers {
    private Barriers() {}

    /** Claims task 0 of an otherwise unused control topic, and returns its acknowledged barrier. */
    public static PendingBarrier appendBarrier(
            Changelog changelog, Topics topics, Consumer<BooleanSupplier> waitUntil) {
        Log log = changelog.log();
        Scheduling scheduling = changelog.scheduling();
        UUID id = new UUID(1, 1);
        WorkerId worker = new WorkerId(id, id);
        ControlWriter writer = new ControlWriter(log, topics.getControl());
        Session session = new Session(id, log, scheduling);
        var unused = writer.append(new ControlRecord.Placement(0, worker, List.of(), List.of()));
        try (ControlReader control = new ControlReader(log, topics.getControl(), scheduling)) {
            waitUntil.accept(() -> {
                control.poll(partition -> {});
                return session.isReady() && control.getTask(0).isOwner(worker);
            });
            SessionClaim claim = new SessionClaim(
                    control.getTask(0).placement(),
                    session,
                    id,
                    new OwnershipContext(worker, control, writer, new Fencer(log)),
                    scheduling);
            waitUntil.accept(() -> {
                control.poll(partition -> {});
                return claim.pollExclusive() != null;
            });
            PendingBarrier barrier = claim.pollExclusive().appendBarrier(changelog, id);
            waitUntil.accept(() -> barrier.getOffset() >= 0);
            return barrier;
        }
    }
}
