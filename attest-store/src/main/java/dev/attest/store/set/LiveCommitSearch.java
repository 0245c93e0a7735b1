package dev.attest.store.set;

import dev.attest.store.RebuildStart;
import dev.attest.store.io.ByteReader;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.WindowedSetTable;

/** Moves the coarse mark of {@link LiveCommits} to the first logged commit that has a retained entry. */
final class LiveCommitSearch implements WindowedSetTable.Migration {
    private final LiveCommits commits;
    private final long retentionFloor;
    private final PairHasher hasher;
    private RebuildStart start;
    private long maxTimestamp;

    LiveCommitSearch(LiveCommits commits, RebuildStart start, long retentionFloor, PairHasher hasher) {
        this.commits = commits;
        this.start = start;
        this.retentionFloor = retentionFloor;
        this.hasher = hasher;
        maxTimestamp = retentionFloor;
    }

    @Override
    public long getStartOffset() {
        return start.offset();
    }

    @Override
    public boolean addSection(ByteReader section, TableCommit commit) {
        long timestamp = SectionScan.scanSection(section, commit, hasher, null).maxTimestamp();
        if (timestamp < retentionFloor) {
            return false;
        }
        start = commit.asRebuildStart();
        maxTimestamp = timestamp;
        return true;
    }

    @Override
    public void finishMigration() {
        commits.moveCoarseMark(start, maxTimestamp);
    }
}
