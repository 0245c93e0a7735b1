package dev.attest.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.KeyValueReader;
import dev.attest.store.StateReader;
import dev.attest.store.WindowedSetReader;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GuardedReaderTest {
    private GuardedReader reader;

    @Test
    void timeoutDuringAStoreCallFailsTheNextOne() {
        Thread owner = Thread.currentThread();
        reader = new GuardedReader(new StateReader() {
            @Override
            public KeyValueReader getKeyValueStore(String name) {
                throw new UnsupportedOperationException();
            }

            @Override
            public WindowedSetReader getWindowedSet(String name) {
                return (key, member, timeSeconds) -> CompletableFuture.supplyAsync(
                                () -> reader.tryAbandon(owner), task -> new Thread(task).start())
                        .join();
            }
        });
        WindowedSetReader set = reader.getWindowedSet("set");

        assertThat(set.contains(new byte[1], new byte[1], 0))
                .as("abandoned inside the store")
                .isFalse();
        assertThatThrownBy(() -> set.contains(new byte[1], new byte[1], 0)).hasMessageContaining("progress.timeout.ms");
    }
}
