package dev.attest.log.fence;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.log.fence.TransactionCoordinator.Description;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SessionFencerTest {
    @ParameterizedTest
    @EnumSource(value = Errors.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void everyPersistentErrorOfTheAbortReachesTheCaller(Errors error) {
        AtomicLong nowMs = new AtomicLong();
        var coordinator = (TransactionCoordinator) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TransactionCoordinator.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "describeTransaction" ->
                        CompletableFuture.completedFuture(new Description(TransactionState.ONGOING, 1, 7));
                    case "abortTransaction" -> CompletableFuture.failedFuture(error.exception());
                    case "createDelay" -> CompletableFuture.completedFuture(nowMs.addAndGet((long) arguments[0]));
                    case "getInterruptionCount" -> 0L;
                    case "canSeeElections" -> true;
                    case "getNowMs" -> nowMs.get();
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        assertThatThrownBy(SessionFencer.fenceSession(coordinator, 100)::join)
                .hasMessageContaining("state Ongoing at epoch 7")
                .hasRootCauseInstanceOf(error.exception().getClass());
    }
}
