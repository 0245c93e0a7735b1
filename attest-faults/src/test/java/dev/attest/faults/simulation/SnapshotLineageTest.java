package dev.attest.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.backup.ErasureSteps;
import dev.attest.backup.SnapshotVerification;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.plan.RefusalException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore uses only its own application's snapshots and tombstones, and prints what an outdated store lacks. */
class SnapshotLineageTest extends RegionTestBase {
    /** Returns another environment on the same store, which has erased a merchant that the source also has. */
    private Region startBothEnvironments() {
        run = new FailoverRun(/* seed= */ 7, 1, 1);
        Region staging = run.startEnvironment();
        run.sendPayments(run.source, 200);
        takeSnapshot();
        byte[] merchant = run.source.readRecords(Region.OUTPUT, 0).stream()
                .filter(result -> new String(result.value(), UTF_8).contains("accepted"))
                .findFirst()
                .orElseThrow()
                .key();
        byte[] payment = "{\"payment_id\":\"p\",\"amount_minor\":1,\"currency\":\"EUR\"}".getBytes(UTF_8);
        staging.getCluster()
                .append(new ProducerRecord<>(Region.INPUT, 0, run.scheduler.getEpochMs(), merchant, payment));
        assertThat(ErasureSteps.eraseSubject(staging.createProcess(), merchant, Duration.ofMinutes(1)))
                .hasSize(1);
        return staging;
    }

    private void takeLaterSnapshot(Region region) {
        Region own = run.source;
        run.source = region;
        run.waitForSnapshots();
        run.waitForSnapshots();
        run.source = own;
    }

    private void restoreSourceInPlace() {
        assertThat(run.source.runRestore(/* isSourceStopped= */ false, Set.of(), NO_CRASH))
                .isTrue();
        run.sendPayments(run.source, 200);
        run.runUntil(run.source::hasAllResults, run.source);
        run.source.checkResults(run.ledger);
    }

    @Test
    void restoreOfAHealthyApplicationChangesNothing() {
        Region staging = startBothEnvironments();
        run.source.stopWorkers();
        takeLaterSnapshot(staging);
        processWithoutSnapshot(0);
        run.source.startWorkers();
        restoreSourceInPlace();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreInPlaceIgnoresAnotherEnvironment(boolean losesControl) {
        Region staging = startBothEnvironments();
        loseChangelog(run.source, losesControl);
        takeLaterSnapshot(staging);
        restoreSourceInPlace();

        // The snapshots after a restore must not claim the other environment's tombstones either.
        takeSnapshot();
        loseChangelog(run.source, losesControl);
        run.runFor(10_000);
        restoreSourceInPlace();
    }

    @Test
    void failoverBetweenUnrelatedChangelogsNeedsAChoice() {
        Region staging = startBothEnvironments();
        run.source.stopWorkers();
        takeLaterSnapshot(staging);
        run.startTarget();
        run.mirrorAll();

        assertThatThrownBy(this::restoreTasks)
                .isInstanceOf(RefusalException.class)
                .hasMessageContainingAll(
                        "--changelog", run.source.getChangelogId().toString());
        assertThat(run.bucket.objects.keySet()).noneMatch(key -> key.endsWith(".takeover"));

        run.target.selectedChangelogId = run.source.getChangelogId();
        failOver();
        assertThat(run.bucket.objects.keySet())
                .filteredOn(key -> key.endsWith(".takeover"))
                .containsExactly("app/changelogs/" + run.target.selectedChangelogId + ".takeover");
    }

    @ParameterizedTest
    @ValueSource(strings = {".run", ".manifest", ".confirmed"})
    void importOfAnIncompleteSnapshotIsAPrintedLoss(String missingSuffix) {
        mirrorUpToSnapshot();
        Set<String> earlierKeys = Set.copyOf(run.bucket.objects.keySet());
        run.source.getCluster().append(((PaymentsWorkload) run.source.environment.workload()).createImport(0));
        takeSnapshot();
        run.stopSource();
        assertThat(run.bucket
                        .objects
                        .keySet()
                        .removeIf(key -> key.endsWith(missingSuffix) && !earlierKeys.contains(key)))
                .isTrue();

        restoreTasks(expectPlan(Loss.Kind.MISSING_IMPORTS).computeHash());
        run.checkTarget();
    }

    @Test
    void failbackFromTheSnapshotsOfThisClusterIsAPrintedLoss() {
        mirrorUpToSnapshot();
        Region first = run.source;
        first.stopWorkers();
        Map<String, byte[]> firstStore = new TreeMap<>(run.bucket.objects);
        String clusterId = first.getCluster().describeTopics(List.of()).clusterId();
        failOver();
        takeSnapshot();
        run.source.stopWorkers();
        Map<String, byte[]> replica = new TreeMap<>(run.bucket.objects);
        run.bucket.objects.clear();
        run.bucket.objects.putAll(firstStore);
        run.startTarget();
        run.target.getCluster().setClusterId(clusterId);
        // A failback begins with a reset.
        run.target.getCluster().setStateFlag(false);
        run.mirrorAll();
        run.stopSource();

        assertThatThrownBy(this::restoreTasks)
                .isInstanceOfSatisfying(
                        AcceptanceRequiredException.class,
                        e -> assertThat(e.getPlan().losses())
                                .anyMatch(loss -> loss.description().contains("was on this cluster")));
        run.bucket.objects.putAll(replica);
        failOver();
    }

    @Test
    void onlyTombstonesAreReadBelowErasures() throws IOException {
        startBothEnvironments();
        String tombstone = run.bucket.objects.ceilingKey("app/erasures/");
        run.bucket.objects.put("app/erasures/", new byte[0]);
        run.bucket.objects.put(tombstone + ".1.tmp", new byte[0]);
        loseChangelog(run.source, /* losesControl= */ false);
        restoreSourceInPlace();

        var results = List.of(new SnapshotVerification(run.bucket.listTasks().get(0), 1, 1, List.of()));
        assertThat(SnapshotVerification.verifyTombstones(run.bucket.connect(null), results))
                .isEmpty();
        run.bucket.objects.put(tombstone, new byte[20]);
        assertThat(SnapshotVerification.verifyTombstones(run.bucket.connect(null), results))
                .singleElement()
                .asString()
                .contains(tombstone);
    }

    /** The store has a lineage of three changelogs, which the command records one at a time. */
    @Test
    void interruptedFailoverKeepsTheNewestChangelog() {
        mirrorUpToSnapshot();
        for (int round = 0; round < 2; round++) {
            failOver();
            takeSnapshot();
            run.source.stopWorkers();
            run.startTarget();
            run.mirrorAll();
        }
        run.stopSource();
        String prefix = run.source.getChangelogId() + "/0/";
        printedLines.clear();
        for (int crashCount = 0; !run.target.runRestore(/* isSourceStopped= */ true, Set.of(), crashCount); ) {
            crashCount++;
        }
        assertThat(printedLines)
                .filteredOn(line -> line.startsWith("Task 0: snapshot"))
                .allMatch(line -> line.contains(prefix));
        run.checkTarget();
    }
}
