package dev.attest.dsl;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerHandler;
import dev.attest.api.TimerSpec;
import dev.attest.api.Timers;
import dev.attest.api.Window;
import dev.attest.dsl.OpenSessions.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Session windows. A key's open sessions are one entry. A record that extends a session leaves the key's timer where it is, and
 * the timer moves when it fires ({@code journal/dsl.md}).
 */
record SessionWindowing(SessionWindows windows) implements Windowing {
    @Override
    public <K, V, A> WindowResults<K, A> addSteps(WindowAggregation<K, V, A> definition) {
        WindowAggregation<K, V, A> aggregation = definition.requirePartitioned();
        Steps<K, V, A> steps = new Steps<>(aggregation, windows);
        aggregation.addReceivingStep(steps::openSink, steps.sessionSpec, steps.timerSpec);
        return aggregation.addHandler(
                steps.timerSpec,
                (builder, receivers) ->
                        builder.addTimers(steps.timerSpec, task -> steps.openHandler(task, receivers.apply(task))),
                steps.delayMs,
                steps.sessionSpec,
                steps.timerSpec);
    }

    private static final class Steps<K, V, A> {
        final WindowAggregation<K, V, A> aggregation;
        final long gapMs;

        /** From a session's last record to its closing. */
        final long delayMs;

        final KeyValueSpec<K, OpenSessions<A>> sessionSpec;
        final TimerSpec<K> timerSpec;

        Steps(WindowAggregation<K, V, A> aggregation, SessionWindows windows) {
            this.aggregation = aggregation;
            gapMs = windows.inactivityGap().toMillis();
            delayMs = gapMs + aggregation.extendGraceMs(windows.grace()) + 1;
            Graph graph = aggregation.getGraph();
            sessionSpec = graph.addStore(
                    aggregation.label(),
                    () -> KeyValueSpec.of(
                            aggregation.name(),
                            aggregation.getKeySerde(),
                            OpenSessions.createSerde(aggregation.serde())));
            aggregation.describeStore(
                    sessionSpec, "sessions with a gap of " + gapMs + " ms that close after " + delayMs + " ms");
            timerSpec = graph.addStore(
                    aggregation.label(),
                    () -> TimerSpec.of(
                            aggregation.name() + "-sessions-" + gapMs + "-" + delayMs, aggregation.getKeySerde()));
        }

        Sink<K, V> openSink(TaskContext task, LateOutput<K, V> lateOutput) {
            KeyValueStore<K, OpenSessions<A>> store = task.getKeyValueStore(sessionSpec);
            Timers<K> timers = task.getTimers(timerSpec);
            Sink<K, V> late = lateOutput.openCountingSink(task);
            return (key, value, timestampMs, headers) -> {
                OpenSessions<A> open = store.get(key);
                List<Session<A>> sessions = open == null ? new ArrayList<>(1) : open.sessions();
                long timeMs = task.getHandlerTimeMs(timerSpec);
                if (timestampMs < 0 || !addRecord(sessions, key, value, timestampMs, timeMs)) {
                    late.accept(key, value, timestampMs, headers);
                    return;
                }

                long timerMs = getCloseMs(sessions.get(0).lastMs());
                // A timer that is past can be missing: version 0.4.0 kept the entry when an operator skipped it.
                if (open != null && open.timerMs() <= timerMs && open.timerMs() > timeMs) {
                    timerMs = open.timerMs();
                } else {
                    if (open != null) {
                        timers.cancel(key, open.timerMs());
                    }
                    timers.schedule(key, timerMs);
                }
                store.put(key, new OpenSessions<>(timerMs, sessions));
            };
        }

        /** Replaces the sessions within the gap of the record by their union with it. Returns false if that has closed. */
        private boolean addRecord(List<Session<A>> sessions, K key, V value, long timestampMs, long timeMs) {
            int startIndex = 0;
            while (startIndex < sessions.size()
                    && timestampMs - sessions.get(startIndex).lastMs() > gapMs) {
                startIndex++;
            }
            long firstMs = timestampMs;
            long lastMs = timestampMs;
            A merged = null;
            while (startIndex < sessions.size() && sessions.get(startIndex).firstMs() - timestampMs <= gapMs) {
                Session<A> session = sessions.remove(startIndex);
                firstMs = Math.min(firstMs, session.firstMs());
                lastMs = Math.max(lastMs, session.lastMs());
                merged = merged == null
                        ? session.aggregate()
                        : aggregation.requireMerger().apply(merged, session.aggregate());
            }
            if (getCloseMs(lastMs) <= timeMs && merged == null) {
                return false;
            }
            sessions.add(
                    startIndex,
                    new Session<>(firstMs, lastMs, aggregation.update().computeValue(key, value, merged)));
            return true;
        }

        TimerHandler<K> openHandler(TaskContext task, WindowResults.Receiver<K, A> receiver) {
            KeyValueStore<K, OpenSessions<A>> store = task.getKeyValueStore(sessionSpec);
            Timers<K> timers = task.getTimers(timerSpec);
            return new SkippableHandler<>((key, timeMs, hasResults) -> {
                List<Session<A>> sessions = Objects.requireNonNull(store.get(key), "a timer's key has no session")
                        .sessions();
                Session<A> closed = getCloseMs(sessions.get(0).lastMs()) <= timeMs ? sessions.remove(0) : null;
                if (sessions.isEmpty()) {
                    store.delete(key);
                } else {
                    long timerMs = getCloseMs(sessions.get(0).lastMs());
                    timers.schedule(key, timerMs);
                    store.put(key, new OpenSessions<>(timerMs, sessions));
                }
                if (closed != null && hasResults) {
                    receiver.acceptResult(key, new Window(closed.firstMs(), closed.lastMs() + 1), closed.aggregate());
                }
            });
        }

        private long getCloseMs(long lastMs) {
            return Math.addExact(lastMs, delayMs);
        }
    }
}
