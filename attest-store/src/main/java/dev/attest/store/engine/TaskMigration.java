package dev.attest.store.engine;

import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import dev.attest.store.DigestMigration;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.TableSection;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.WindowedSetTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The unfinished migrations of a task's windowed sets, by store name, as of the commit {@code end}. */
record TaskMigration(CommitHeader end, Map<String, WindowedSetTable.Migration> sets) implements DigestMigration {
    static boolean needsAudit(TaskState state) {
        for (TaskState.Store store : state.getStores()) {
            if (store.table() instanceof WindowedSetTable set && set.needsAudit()) {
                return true;
            }
        }
        return false;
    }

    /** Returns null if no set is ready for one. */
    static @Nullable TaskMigration startMigration(TaskState state) {
        return startMigration(state, WindowedSetTable::startMigration);
    }

    static @Nullable TaskMigration startMigration(
            TaskState state, Function<WindowedSetTable, WindowedSetTable.@Nullable Migration> starter) {
        Map<String, WindowedSetTable.Migration> sets = new HashMap<>();
        for (TaskState.Store store : state.getStores()) {
            WindowedSetTable.Migration migration =
                    store.table() instanceof WindowedSetTable set ? starter.apply(set) : null;
            if (migration != null) {
                sets.put(store.definition().name(), migration);
            }
        }
        return sets.isEmpty()
                ? null
                : new TaskMigration(
                        Objects.requireNonNull(state.getLastCommit()).header(), sets);
    }

    @Override
    public long getStartOffset() {
        return Math.max(
                end.rebuildStart().offset(),
                sets.values().stream()
                        .mapToLong(WindowedSetTable.Migration::getStartOffset)
                        .min()
                        .orElse(0));
    }

    @Override
    public boolean addCommit(CommitRecord record, long offset) {
        CommitHeader header = record.getHeader();
        EncodedCommitRecord encoded = (EncodedCommitRecord) record;
        long startSequence = end.rebuildStart().sequence();
        // The rebuild start moves into a rewrite as its first entries expire.
        boolean isRepeated = encoded.getRewriteIndex() != EncodedCommitRecord.NO_REWRITE
                && header.sequence() - encoded.getRewriteIndex() > startSequence;
        for (TableSection section : encoded.getSections()) {
            WindowedSetTable.Migration set = sets.get(section.definition().name());
            if (set != null
                    && header.sequence() >= startSequence
                    && !isRepeated
                    && set.addSection(section.openReader(), TableCommit.fromHeader(header, offset))) {
                set.finishMigration();
                sets.remove(section.definition().name());
            }
        }
        if (header.sequence() < end.sequence() && !sets.isEmpty()) {
            return false;
        }
        sets.values().forEach(WindowedSetTable.Migration::finishMigration);
        return true;
    }
}
