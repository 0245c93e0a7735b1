package dev.attest.recovery;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Runs blocking work for many tasks on several threads, each with a {@link DamagedLog} of its own that adds nothing to a plan. */
final class ParallelTasks {
    private ParallelTasks() {}

    /** Returns the results in the order of {@code elements}. After a failure it starts no further element, and throws that. */
    static <E, R> List<R> mapEach(DamagedLog log, List<E> elements, BiFunction<DamagedLog, E, R> function) {
        RecoveryEnvironment environment = log.getEnvironment();
        int threadCount = Math.min(environment.getMaxThreadCount(), elements.size());
        if (threadCount <= 1) {
            return elements.stream()
                    .map(element -> function.apply(log, element))
                    .toList();
        }
        List<R> results = Collections.synchronizedList(new ArrayList<>(Collections.nCopies(elements.size(), null)));
        AtomicInteger nextIndex = new AtomicInteger();
        Runnable loop = () -> {
            try (DamagedLog own = new DamagedLog(environment.forkEnvironment(), List.of(), new HashSet<>())) {
                for (int index; (index = nextIndex.getAndIncrement()) < elements.size(); ) {
                    results.set(index, function.apply(own, elements.get(index)));
                }
            } finally {
                nextIndex.set(elements.size());
            }
        };
        try {
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(
                                    loop, task -> new Thread(task, "attest-restore").start()))
                            .limit(threadCount)
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        return List.copyOf(results);
    }

    static <E> void runEach(DamagedLog log, List<E> elements, BiConsumer<DamagedLog, E> action) {
        var unused = mapEach(log, elements, (own, element) -> {
            action.accept(own, element);
            return true;
        });
    }
}
