package dev.attest.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedCallTest {
    @Test
    void callThatThrowsFailsItsCallersAndPermitsTheNextOne() {
        AtomicInteger callCount = new AtomicInteger();
        SharedCall<Integer> call = new SharedCall<>(() -> {
            if (callCount.incrementAndGet() == 1) {
                throw new IllegalStateException("the first call fails");
            }
            return CompletableFuture.completedFuture(callCount.get());
        });

        assertThat(call.requestResult()).isCompletedExceptionally();
        assertThat(call.requestResult()).isCompletedWithValue(2);
    }
}
