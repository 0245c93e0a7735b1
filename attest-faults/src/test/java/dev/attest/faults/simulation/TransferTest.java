package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.faults.simulation.history.Event;
import dev.attest.peer.PeerNetwork;
import dev.attest.peer.PeerService;
import dev.attest.runtime.TransferSettings;
import dev.attest.store.CommitPoint;
import dev.attest.store.io.Bytes;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.SimulatedPeerNetwork;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker with an empty disk joins the only owner. */
class TransferTest extends LoadedFleetTestBase {
    private final List<CommitPoint> installedCommits = new ArrayList<>();
    private final Set<Long> commitHashes = new HashSet<>();
    private final Set<CommitPoint> anchors = new HashSet<>();
    private BiFunction<PeerService, byte[], byte[]> responseFilter = (service, response) -> response;
    private long receivedBytes;

    @Override
    void addObservers() {
        configureMachine(0, 1);
        recorder.addInvariant(event -> {
            if (event instanceof Event.StoreOpened opened && opened.lastCommit() != null) {
                installedCommits.add(opened.lastCommit());
            } else if (event instanceof Event.Applying applying) {
                commitHashes.add(applying.commit().header().hash().low());
                if (applying.commit().header().progress().attributes().containsKey("checkpoint")) {
                    anchors.add(applying.commit());
                }
            } else if (event instanceof Event.Transitioned transition) {
                assertThat(transition.to()).isNotEqualTo(PhaseName.HALTED);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyCopyComesFromTheOwnerForOneAnchor(boolean isIdle) {
        startWorkers(1, 1, TASK_COUNT, 20_000);
        if (isIdle) {
            producer.stop();
            runFor(10_000);
        }
        startTarget(1);
        runFor(20_000);

        assertCopiesAreComplete(TASK_COUNT);
        assertThat(anchors).hasSize(TASK_COUNT);
    }

    @Test
    void transferResumesAfterLostConnections() {
        startWorkers(1, 1, TASK_COUNT, 20_000);
        startTarget(10);
        SimulatedPeerNetwork network = fleet.machines().get(0).getProcess().getPeers();
        network.setFault(SimulatedPeerNetwork.Fault.RESET);
        runFor(2_000);
        assertThat(installedCommits).hasSizeLessThan(TASK_COUNT);
        network.setFault(SimulatedPeerNetwork.Fault.NONE);
        runFor(30_000);

        assertCopiesAreComplete(TASK_COUNT);
    }

    @Test
    void stoppingOwnerWaitsForATransferThatOutlastsItsTimeout() {
        startWorkers(1, 1, TASK_COUNT, 20_000);
        producer.stop();
        startTarget(70);
        WorkerProcess leaving = fleet.machines().get(0).getProcess();
        fleet.machines().get(0).setEnabled(false);
        leaving.requestStop();

        for (int second = 0; second < 110; second++) {
            runFor(1_000);
            assertThat(countCopies(PhaseName.RUNNING)).isGreaterThanOrEqualTo(TASK_COUNT - 1);
            if (second == 40) {
                assertThat(leaving.isAlive()).isTrue();
                assertThat(IntStream.range(0, TASK_COUNT)
                                .boxed()
                                .flatMap(partition -> fleet.listCopies(partition).stream()))
                        .anyMatch(copy -> copy.isRebuilding() && copy.transfer() != null);
            }
        }
        assertThat(leaving.isAlive()).isFalse();
        assertThat(installedCommits).hasSize(TASK_COUNT);
    }

    @Test
    void changelogReplacesACrashedSource() {
        startWorkers(1, 1, TASK_COUNT, 20_000);
        startTarget(20);
        fleet.machines().get(0).setEnabled(false);
        fleet.machines().get(0).crash(true);
        runFor(10_000);

        assertThat(installedCommits).hasSizeLessThan(TASK_COUNT);
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
    }

    @Test
    void changelogReplacesACorruptSource() {
        assertNothingIsInstalled((service, response) -> {
            if (service == PeerService.FILE) {
                response[0] ^= 1;
            }
            return response;
        });
    }

    @Test
    void changelogReplacesASourceThatNamesACommitWithoutTheAnchor() {
        assertNothingIsInstalled(
                (service, response) -> response.length == Long.BYTES ? new byte[Long.BYTES] : response);
    }

    @Test
    void forkedSourceIsRefusedBeforeItsFilesAreRead() {
        assertNothingIsInstalled((service, response) -> {
            int checksumOffset = response.length - Long.BYTES;
            for (int offset = 0; service == PeerService.CHECKPOINT && offset < checksumOffset; offset++) {
                if (commitHashes.contains(Bytes.getLong(response, offset))) {
                    response[offset] ^= 1;
                    Bytes.putLong(
                            response, checksumOffset, Hashing.xxh3_64().hashBytesToLong(response, 0, checksumOffset));
                }
            }
            return response;
        });
        assertThat(receivedBytes).isZero();
    }

    private void assertNothingIsInstalled(BiFunction<PeerService, byte[], byte[]> filter) {
        List<byte[]> changedResponses = new ArrayList<>();
        responseFilter = (service, response) -> {
            byte[] changed = filter.apply(service, response.clone());
            if (!Arrays.equals(changed, response)) {
                changedResponses.add(changed);
            }
            return changed;
        };
        startWorkers(1, 1, TASK_COUNT, 20_000);
        startTarget(1);
        runFor(20_000);

        assertThat(changedResponses).hasSizeGreaterThanOrEqualTo(TASK_COUNT);
        assertCopiesAreComplete(0);
    }

    private void assertCopiesAreComplete(int transferCount) {
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
        assertThat(countCopies(PhaseName.STANDBY)).isEqualTo(TASK_COUNT);
        assertThat(installedCommits).hasSize(transferCount);
    }

    /** The target cannot fetch the changelog in its first 3 s, so that no rebuild ends before the offer arrives. */
    private void startTarget(int transferSeconds) {
        configureMachine(1, fleet.machines().get(0).getDisk().device().getUsedBytes() / transferSeconds);
        fleet.machines().get(1).setEnabled(true);
        runFor(5_000);
    }

    private void configureMachine(int index, long bytesPerSecond) {
        long fetchStartMs = scheduler.getMonotonicMs() + 3_000;
        List<Route> routes = IntStream.range(0, TASK_COUNT)
                .mapToObj(partition -> new Route(
                        Route.Kind.FETCH,
                        new TopicPartition(environment.getTopics().getChangelog(), partition)))
                .toList();
        fleet.machines().get(index).setOnNextStart(process -> {
            process.configureTransfers(new TransferSettings(bytesPerSecond, 0), this::filterResponses);
            process.getConnection()
                    .setRoutesDown(route -> scheduler.getMonotonicMs() < fetchStartMs && routes.contains(route));
        });
    }

    private PeerNetwork filterResponses(PeerNetwork network) {
        return (PeerNetwork) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {PeerNetwork.class}, (proxy, method, arguments) -> {
                    Object result = method.invoke(network, arguments);
                    if (!method.getName().equals("sendRequest")) {
                        return result;
                    }
                    return ((CompletableFuture<?>) result).thenApply(response -> {
                        receivedBytes += arguments[1] == PeerService.FILE ? ((byte[]) response).length : 0;
                        return responseFilter.apply((PeerService) arguments[1], (byte[]) response);
                    });
                });
    }
}
