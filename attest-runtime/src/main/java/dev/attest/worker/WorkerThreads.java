package dev.attest.worker;

import dev.attest.runtime.Loop;
import dev.attest.task.WorkerListener;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Drives each loop of a worker on a thread of its own. */
public final class WorkerThreads {
    private WorkerThreads() {}

    /**
     * Starts the threads. They end with {@link Worker#getTermination}.
     *
     * @param onEnd receives the worker's failure or null, once the stores are closed or a thread is found to hang. It is
     *     repeated while it throws {@link OutOfMemoryError}
     */
    public static void start(Worker worker, WorkerListener listener, Consumer<@Nullable Throwable> onEnd) {
        List<Loop> loops = worker.getActors();
        var supervisor =
                new WorkerSupervisor(loops.toArray(Loop[]::new), worker::findFatalError, worker::closeStores, onEnd);
        Runnable onExit = supervisor::recordExit;
        LongConsumer reportStep = nanos -> listener.onBusyTime(nanos / (loops.size() - 1));
        List<LoopThread> taskThreads = IntStream.range(1, loops.size())
                .mapToObj(index -> new LoopThread(
                        "attest-tasks-" + index, loops.get(index), worker.getTermination(), reportStep, onExit))
                .toList();
        Loop control = loops.get(0);
        AbandonedCalls calls = worker.createAbandonedCalls();
        LongConsumer watchTaskThreads = unused -> {
            taskThreads.forEach(thread -> thread.replaceIfHanging(calls, control.getNowMs()));
            calls.publishHolds();
        };
        new LoopThread("attest-control", control, worker.getTermination(), watchTaskThreads, onExit)
                .start(/* isDaemon= */ false);
        // A processor that hangs must not keep a stopped worker's process alive.
        taskThreads.forEach(thread -> thread.start(/* isDaemon= */ true));
        supervisor.startThread();
    }
}
