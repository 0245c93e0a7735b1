package dev.attest.store.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.error.CorruptionException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParallelReadsTest {
    private static final int READ_COUNT = 500;

    private final AtomicLong nanoClock = new AtomicLong();
    private final AtomicIntegerArray callCounts = new AtomicIntegerArray(READ_COUNT);
    private final List<Runnable> submitted = new ArrayList<>();

    @Test
    void fastReadsAndOneDelayStayOnTheCallingThread() {
        ParallelReads.runReads(
                READ_COUNT, index -> read(index, index == 7 ? 5_000_000 : 2000), submitted::add, nanoClock::get);

        assertThat(submitted).isEmpty();
        assertEachReadOnce();
    }

    @Test
    void slowReadsCompleteEvenIfNoHelperStarts() {
        ParallelReads.runReads(READ_COUNT, index -> read(index, 90_000), submitted::add, nanoClock::get);
        submitted.forEach(Runnable::run);

        assertThat(submitted).hasSize(ParallelReads.MAX_HELPER_COUNT);
        assertEachReadOnce();
    }

    @Test
    void slowReadsOnThreadsRunOnceEach() {
        ParallelReads.runReads(
                READ_COUNT, index -> read(index, 90_000), task -> new Thread(task).start(), nanoClock::get);

        assertEachReadOnce();
    }

    @Test
    void aFailureOnAHelperReachesTheCaller() {
        IntConsumer failingRead = index -> {
            read(index, 90_000);
            if (index == 400) {
                throw new CorruptionException("bad block");
            }
        };

        assertThatThrownBy(() -> ParallelReads.runReads(
                        READ_COUNT, failingRead, task -> new Thread(task).start(), nanoClock::get))
                .isInstanceOf(CorruptionException.class);
    }

    private void read(int index, long durationNanos) {
        callCounts.incrementAndGet(index);
        nanoClock.addAndGet(durationNanos);
    }

    private void assertEachReadOnce() {
        assertThat(IntStream.range(0, READ_COUNT).map(callCounts::get)).containsOnly(1);
    }
}
