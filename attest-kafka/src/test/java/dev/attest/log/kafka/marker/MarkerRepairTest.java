package dev.attest.log.kafka.marker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.fence.TransactionCoordinator;
import dev.attest.log.fence.TransactionCoordinator.Description;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.TransactionState;
import org.junit.jupiter.api.Test;

class MarkerRepairTest {
    private static final Description ABORTED = new Description(TransactionState.COMPLETE_ABORT, 1, 8);

    private final CompletableFuture<Void> probe = new CompletableFuture<>();
    private Description description = ABORTED;
    private long interruptionCount;

    @Test
    void outcomeCountsOnlyAfterAnAcknowledgedWrite() {
        var end = findDurableEnd();
        assertThat(end).isNotDone();
        probe.complete(null);
        assertThat(end).isCompletedWithValue(Optional.of(ABORTED));
    }

    @Test
    void outcomeThatChangesDuringTheWriteDoesNotCount() {
        var end = findDurableEnd();
        description = new Description(TransactionState.COMPLETE_COMMIT, 1, 8);
        probe.complete(null);
        assertThat(end).isCompletedWithValue(Optional.empty());
    }

    @Test
    void outcomeFromAnotherCoordinatorDoesNotCount() {
        var end = findDurableEnd();
        interruptionCount++;
        probe.complete(null);
        assertThat(end).isCompletedExceptionally();
    }

    private CompletableFuture<Optional<Description>> findDurableEnd() {
        return MarkerRepair.findDurableEnd((TransactionCoordinator) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TransactionCoordinator.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "describeTransaction" -> CompletableFuture.completedFuture(description);
                    case "canSeeElections" -> true;
                    case "appendProbe" -> probe;
                    case "getInterruptionCount" -> interruptionCount;
                    default -> throw new UnsupportedOperationException(method.getName());
                }));
    }
}
