package dev.attest.store.set;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.attest.store.WindowedSetBuffer;
import org.junit.jupiter.api.Test;

/** The committed entries and the uncommitted layers share one index, which a flush divides and a drop clears. */
class SetLayersTest {
    private static final long WINDOW_SECONDS = 100;
    private static final byte[] KEY = {1};
    private static final byte[] FIRST = {2};
    private static final byte[] SECOND = {3};

    private final SetFixture fixture = new SetFixture(WINDOW_SECONDS);
    private final WindowedSetBuffer buffer = fixture.getBuffer();

    @Test
    void announcedPairIsFoundAfterAFlushInTheMiddleOfItsBatch() {
        buffer.add(KEY, SECOND, 0);
        fixture.commit(0);
        buffer.prefetch(KEY, FIRST);
        buffer.prefetch(KEY, SECOND);
        assertThat(buffer.contains(KEY, FIRST, 0)).isFalse();

        fixture.checkpoint();

        assertThat(buffer.contains(KEY, SECOND, 0)).isTrue();
    }

    @Test
    void committedTimestampBelowAnUncommittedOneIsFoundDuringAFlush() {
        buffer.add(KEY, FIRST, 0);
        fixture.commit(0);
        buffer.add(KEY, FIRST, 50);
        assertThat(buffer.contains(KEY, FIRST, WINDOW_SECONDS + 50)).isTrue();

        var unused = fixture.prepareFlush();

        assertThat(fixture.table.getCommittedReader().contains(KEY, FIRST, 50)).isTrue();
        assertThat(fixture.table.getCommittedReader().contains(KEY, FIRST, WINDOW_SECONDS + 50))
                .isFalse();
        fixture.openBuffer(WINDOW_SECONDS);
        assertThat(fixture.getBuffer().contains(KEY, FIRST, 50)).isTrue();
    }

    @Test
    void droppedBufferLeavesNoEntryAndCannotAddOne() {
        buffer.add(KEY, FIRST, 0);
        fixture.seal(0);
        buffer.add(KEY, SECOND, 0);
        assertThat(buffer.contains(KEY, FIRST, 0)).isTrue();

        fixture.openBuffer(WINDOW_SECONDS);

        assertThatIllegalStateException().isThrownBy(() -> buffer.add(KEY, FIRST, 0));
        WindowedSetBuffer successor = fixture.getBuffer();
        assertThat(successor.contains(KEY, FIRST, 0)).isFalse();
        assertThat(successor.contains(KEY, SECOND, 0)).isFalse();
        // This entry gets the address that the index had for the first pair.
        successor.add(KEY, SECOND, 0);
        assertThat(successor.contains(KEY, SECOND, 0)).isTrue();
    }
}
