package dev.attest.store.set;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FilterGrowthTest {
    private static final RunLayout LARGE_LAYOUT = new RunLayout(DigestSummary.ZERO, 0, 0, 0, 0, 150_000, 0, 0);

    private final SetFixture fixture = new SetFixture(60);

    @Test
    void cancelledLoadDoesNotWaitForAnotherRun() {
        BlockFileWriter writer = fixture.createFile();
        byte[] content = new byte[Math.toIntExact(LARGE_LAYOUT.getFilterBlockCount()) * BlockFile.PAYLOAD_BYTES];
        writer.write(content, 0, content.length);
        BlockFile file = writer.finish();
        Runnable cancelledLoad = () -> createRun(file).loadFilter(5, () -> {
            throw new IllegalStateException("cancelled");
        });
        AtomicBoolean hasChecked = new AtomicBoolean();

        try {
            createRun(file).loadFilter(5, () -> {
                if (!hasChecked.getAndSet(true)) {
                    assertThat(CompletableFuture.runAsync(cancelledLoad, job -> new Thread(job).start()))
                            .failsWithin(Duration.ofSeconds(30))
                            .withThrowableThat()
                            .withMessageContaining("cancelled");
                }
            });
        } finally {
            fixture.indexMemory.close();
        }
        assertThat(hasChecked).isTrue();
    }

    private Run createRun(BlockFile file) {
        BloomFilter filter = new BloomFilter(LARGE_LAYOUT.filterLineCount(), 4, fixture.indexMemory);
        return new Run(file, LARGE_LAYOUT, null, filter, fixture.indexMemory);
    }
}
