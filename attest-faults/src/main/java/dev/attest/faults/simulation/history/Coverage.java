package dev.attest.faults.simulation.history;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** How often each fault, verdict, transition and other named occurrence was reached. */
public final class Coverage {
    private final SortedMap<String, Long> counts = new TreeMap<>();

    public void add(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    public void addAll(Coverage other) {
        other.counts.forEach(this::add);
    }

    public SortedMap<String, Long> getCounts() {
        return Collections.unmodifiableSortedMap(counts);
    }

    public long getCrashCount() {
        return counts.getOrDefault("crash: kill", 0L) + counts.getOrDefault("crash: power loss", 0L);
    }

    /** Counts {@code event} under a name that leaves out its parameters. */
    public void addEvent(Event event) {
        if (event instanceof Event.Committed committed) {
            add("commits", 1);
            add("outputs", committed.outputs().size());
        } else if (event instanceof Event.StoreOpened opened) {
            add("evidence: " + opened.evidence().kind(), 1);
        } else if (event instanceof Event.StateRead) {
            add("reads of committed state", 1);
        } else if (event instanceof Event.Wiping wiping) {
            add(wiping.copy().isDamaged() ? "wipe: damaged disk" : "wipe: outdated or unused copy", 1);
        } else if (event instanceof Event.Transitioned transition) {
            add("transition: " + transition.from() + " -> " + transition.to(), 1);
        } else if (event instanceof Event.VerdictGiven given) {
            add("verdict: " + given.verdict().kind(), 1);
        } else if (event instanceof Event.Crashed crashed) {
            add(crashed.isPowerLoss() ? "crash: power loss" : "crash: kill", 1);
        } else if (event instanceof Event.WorkerStarted) {
            add("worker started", 1);
        } else if (event instanceof Event.Noted noted) {
            add(noted.name(), 1);
        }
    }
}
