package dev.attest.store.engine;

import dev.attest.store.CommitRecord;
import dev.attest.store.RebuildStart;
import dev.attest.store.StoreDefinition;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.TableSection;
import dev.attest.store.kv.KeyValueTable;
import dev.attest.store.table.TableCommit;
import java.util.HashMap;
import java.util.Map;

/**
 * What a commit near the end of the changelog tells a replay that starts with no state.
 *
 * @param endSequence that commit
 * @param sweepStarts by store name, the start of each key-value store's last complete sweep, which supersedes all earlier
 *     changes of that store
 */
record RebuildPlan(long endSequence, Map<String, RebuildStart> sweepStarts) {
    static final RebuildPlan NONE = new RebuildPlan(0, Map.of());

    static RebuildPlan fromCommit(CommitRecord commit) {
        long sequence = commit.getHeader().sequence();
        if (commit.isInsideRewrite()) {
            // Its sections name the start of the rewrite, which a replay from the rebuild start skips.
            return new RebuildPlan(sequence, Map.of());
        }
        Map<String, RebuildStart> sweepStarts = new HashMap<>();
        for (TableSection section : ((EncodedCommitRecord) commit).getSections()) {
            if (section.definition().kind() == StoreDefinition.Kind.KEY_VALUE) {
                sweepStarts.put(
                        section.definition().name(),
                        KeyValueTable.readRebuildStart(
                                section.openReader(), TableCommit.fromHeader(commit.getHeader(), 0)));
            }
        }
        return new RebuildPlan(sequence, sweepStarts);
    }

    /** Returns the first commit whose section the key-value store {@code name} needs, or 0 if that is unknown. */
    long getFirstSequence(String name) {
        RebuildStart start = sweepStarts.get(name);
        return start == null ? 0 : start.sequence();
    }
}
