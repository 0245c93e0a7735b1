package dev.attest.store.kv;

import dev.attest.store.io.Bytes;
import dev.attest.store.table.JobContext;
import dev.attest.store.table.TableContext;
import dev.attest.store.table.TableJob;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs of one store, newest first, and the policy that merges them. */
final class RunList {
    private final List<Run> runs = new ArrayList<>();
    private final TableContext context;

    RunList(TableContext context) {
        this.context = context;
    }

    static EntryCursor mergeRuns(List<Run> newestFirst) {
        return new MergingCursor(newestFirst.stream()
                .map(run -> run.openCursor(Bytes.EMPTY, null))
                .toList());
    }

    static long sumBytes(List<Run> runs) {
        long byteCount = 0;
        for (Run run : runs) {
            byteCount += run.getFile().getLength();
        }
        return byteCount;
    }

    List<Run> copyRuns() {
        return List.copyOf(runs);
    }

    void addNewest(Run run) {
        runs.add(0, run);
    }

    byte @Nullable [] findValue(byte[] key, long keyHash) {
        for (Run run : runs) {
            EntryCursor entry = run.findEntry(key, keyHash, context.cacheMemory());
            if (entry != null) {
                return entry.getValue();
            }
        }
        return null;
    }

    /** Returns the entries from {@code from} on, with those of {@code overlay} taking precedence. */
    EntryCursor openCursor(EntryCursor overlay, byte[] from) {
        List<EntryCursor> cursors = new ArrayList<>(runs.size() + 1);
        cursors.add(overlay);
        for (Run run : runs) {
            cursors.add(run.openCursor(from, context.cacheMemory()));
        }
        return new MergingCursor(cursors);
    }

    void releasePages() {
        runs.forEach(run -> run.releasePages(context.cacheMemory()));
    }

    /** Returns the merge that is due, given the size of the live entries. */
    @Nullable
    TableJob prepareMerge(long liveBytes) {
        if (runs.size() > 1
                && sumBytes(runs) > 3 * liveBytes + context.options().memtableBytes() / 16) {
            return new MergeJob(0, runs.size());
        }
        int fanIn = context.options().mergeFanIn();
        for (int start = 0; start + fanIn <= runs.size(); start++) {
            long byteCount = runs.get(start).getFile().getLength();
            int end = start + 1;
            while (end < runs.size() && runs.get(end).getFile().getLength() <= byteCount + byteCount / 4) {
                byteCount += runs.get(end++).getFile().getLength();
            }
            if (end - start >= fanIn) {
                return new MergeJob(start, end);
            }
        }
        return runs.size() > 4 * fanIn ? new MergeJob(0, fanIn) : null;
    }

    private final class MergeJob implements TableJob {
        private final List<Run> inputs;
        private final boolean hasOlderRuns;
        private @Nullable Run output;

        MergeJob(int start, int end) {
            inputs = List.copyOf(runs.subList(start, end));
            hasOlderRuns = end < runs.size();
        }

        @Override
        public long getCostBytes() {
            return sumBytes(inputs);
        }

        @Override
        public void run(JobContext jobContext) {
            output = RunWriter.writeRun(jobContext, mergeRuns(inputs), hasOlderRuns);
        }

        @Override
        public void install() {
            int start = runs.indexOf(inputs.get(0));
            runs.subList(start, start + inputs.size()).clear();
            inputs.forEach(run -> run.releasePages(context.cacheMemory()));
            if (output != null) {
                runs.add(start, output);
            }
        }
    }
}
