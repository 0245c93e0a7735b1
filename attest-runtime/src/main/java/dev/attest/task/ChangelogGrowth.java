package dev.attest.task;

import dev.attest.changelog.Truncator;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Keeps a running task's changelog proportional to its state, through attributes that outlast the owner: the schedules
 * of its truncations, and the bytes that an idle windowed set retains. The entries of a set with its own time do not expire
 * while nothing writes it, and neither does an entry with the brokers' time during a replay of old input. Only a rewrite
 * moves the rebuild start past them.
 */
final class ChangelogGrowth {
    private static final String RETAINED_ATTRIBUTE = "retained-bytes";
    private static final long MIN_RETAINED_BYTES = 32 << 20;
    private static final int RETAINED_BYTES_PER_STATE_BYTE = 8;

    /** Each change of an attribute repeats the schema in the changelog. */
    private static final long SAVED_STEP_BYTES = 1 << 20;

    private final TaskStore store;
    private final WorkerContext context;
    private final List<Truncator> truncators;
    private final List<String> timeAttributes;
    private final long minWindowSeconds;

    /** Names the rebuild start and the earliest own time of a set, or 0 in a replay. Empty if neither applies. */
    private String prefix = "";

    /** The bytes that were committed since {@link #prefix} changed. */
    private long retainedBytes;

    ChangelogGrowth(int partition, TaskStore store, WorkerContext context) {
        this.store = store;
        this.context = context;
        truncators = Truncator.createAll(
                context.program().getTopics(), partition, context.settings().truncationDelayMs());
        List<StoreDefinition> sets = context.program().getStores().stream()
                .filter(definition -> definition.kind() == StoreDefinition.Kind.WINDOWED_SET)
                .toList();
        timeAttributes = sets.stream().map(set -> "time:" + set.name()).toList();
        minWindowSeconds =
                sets.stream().mapToLong(StoreDefinition::windowSeconds).min().orElse(Long.MAX_VALUE);
        recordCommit(0);
    }

    /** Follows each applied commit, whose record has {@code byteCount} bytes. */
    void recordCommit(long byteCount) {
        CommitPoint last = store.getLastCommit();
        if (last == null) {
            return;
        }
        String current = formatPrefix(last.header());
        if (current.isEmpty()) {
            retainedBytes = 0;
        } else if (current.equals(prefix)) {
            retainedBytes += byteCount;
        } else {
            String saved = last.header().progress().attributes().getOrDefault(RETAINED_ATTRIBUTE, "");
            retainedBytes = saved.startsWith(current) ? Long.parseLong(saved.substring(current.length())) : 0;
        }
        prefix = current;
    }

    private String formatPrefix(CommitHeader commit) {
        long minTimeMs = Long.MAX_VALUE;
        for (String name : timeAttributes) {
            String time = commit.progress().attributes().get(name);
            minTimeMs = time == null ? minTimeMs : Math.min(minTimeMs, Long.parseLong(time));
        }
        return minTimeMs == Long.MAX_VALUE && !isReplaying(commit)
                ? ""
                : "1;" + commit.rebuildStart().sequence() + ";" + (minTimeMs == Long.MAX_VALUE ? 0 : minTimeMs) + ";";
    }

    /** Returns whether stream time trails the brokers' clock by more than the window of a set. Before a reading, the last owner's finding holds. */
    private boolean isReplaying(CommitHeader commit) {
        OptionalLong timeMs = context.queries().getBrokerClock().estimateTimeMs();
        return timeMs.isEmpty()
                ? commit.progress().attributes().containsKey(RETAINED_ATTRIBUTE)
                : (timeMs.getAsLong() - commit.progress().streamTimeMs()) / 1_000 > minWindowSeconds;
    }

    boolean isRewriteDue() {
        return retainedBytes > MIN_RETAINED_BYTES
                && retainedBytes > RETAINED_BYTES_PER_STATE_BYTE * store.getDiskBytes();
    }

    /** Returns {@code progress} with the attributes of the next commit. */
    InputProgress saveAttributes(InputProgress progress) {
        CommitPoint last = store.getLastCommit();
        if (last == null) {
            return progress;
        }
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        long workerTimeMs = context.queries().getMajorityClock().getEpochMs();
        context.queries()
                .getBrokerClock()
                .estimateTimeMs()
                .ifPresent(timeMs -> truncators.forEach(
                        truncator -> truncator.saveSchedule(last.header(), timeMs, workerTimeMs, attributes)));
        if (retainedBytes < SAVED_STEP_BYTES) {
            attributes.remove(RETAINED_ATTRIBUTE);
        } else {
            attributes.put(RETAINED_ATTRIBUTE, prefix + retainedBytes / SAVED_STEP_BYTES * SAVED_STEP_BYTES);
        }
        return progress.withAttributes(attributes);
    }
}
