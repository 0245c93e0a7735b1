package dev.attest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Log;
import dev.attest.peer.PeerNetwork;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.runtime.SpeedProbe;
import dev.attest.runtime.TransferSettings;
import dev.attest.snapshot.SnapshotService;
import dev.attest.store.StateDirectory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class WorkerResourcesTest {
    @Test
    void closeReturnsWhileTheDiskHangs() {
        CompletableFuture<Void> diskResponse = new CompletableFuture<>();
        WorkerResources resources = new WorkerResources(
                createCloseable(Log.class, CompletableFuture.completedFuture(null)),
                createCloseable(StateDirectory.class, diskResponse),
                Executors.newCachedThreadPool(),
                new SplittableRandom(1),
                PeerNetwork.DISABLED,
                TransferSettings.DEFAULT,
                new SnapshotService(SnapshotSettings.DEFAULT),
                SpeedProbe.DISABLED);
        try {
            assertThat(CompletableFuture.runAsync(resources::close, job -> new Thread(job).start()))
                    .succeedsWithin(Duration.ofMinutes(1));
        } finally {
            diskResponse.complete(null);
        }
    }

    private static <T> T createCloseable(Class<T> type, CompletableFuture<Void> closed) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> closed.join()));
    }
}
