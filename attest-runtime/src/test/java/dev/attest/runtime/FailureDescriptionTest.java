package dev.attest.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FailureDescriptionTest {
    @Test
    void failureWithoutAMessageIsDescribedByItsClass() {
        assertThat(Scheduling.describeFailure(CompletableFuture.failedFuture(new StackOverflowError())))
                .isEqualTo("java.lang.StackOverflowError");
    }
}
