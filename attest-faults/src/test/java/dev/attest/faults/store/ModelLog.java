package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CommitHeader;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.DigestMigration;
import dev.attest.store.commit.CommitRecordDecoder;
import java.util.ArrayList;
import java.util.List;

/** The changelog partition of one task, with the expected state after each commit. */
final class ModelLog {
    private record Commit(long offset, List<byte[]> parts, CommitHeader header, ModelState state) {}

    private final List<Commit> commits = new ArrayList<>();
    private long endOffset = 1;

    CommittedRecord append(CommitRecord record, ModelState state) {
        Commit commit = new Commit(endOffset, record.encodeParts(300), record.getHeader(), state);
        assertThat(commit.header().sequence()).isEqualTo(commits.size() + 1);
        commits.add(commit);
        // A transaction marker takes one offset.
        endOffset += commit.parts().size() + 1;
        return new CommittedRecord(record, commit.offset());
    }

    long getEndOffset() {
        return endOffset;
    }

    CommitHeader getLastHeader() {
        return commits.isEmpty() ? null : getHeader(commits.size());
    }

    CommitHeader getHeader(long sequence) {
        return commits.get((int) sequence - 1).header();
    }

    ModelState getState(long sequence) {
        return sequence == 0
                ? new ModelState()
                : commits.get((int) sequence - 1).state();
    }

    ModelState getLastState() {
        return getState(commits.size());
    }

    long getRebuildOffset() {
        return commits.isEmpty() ? 0 : getLastHeader().rebuildStart().offset();
    }

    long countBytesFrom(long startOffset) {
        return commits.stream()
                .filter(commit -> commit.offset() >= startOffset)
                .flatMap(commit -> commit.parts().stream())
                .mapToLong(part -> part.length)
                .sum();
    }

    /** Returns the decoded commits from {@code startOffset}, which can be inside a record. */
    List<CommittedRecord> readFrom(long startOffset) {
        CommitRecordDecoder decoder = new CommitRecordDecoder();
        List<CommittedRecord> records = new ArrayList<>();
        for (Commit commit : commits) {
            for (int index = 0; index < commit.parts().size(); index++) {
                long offset = commit.offset() + index;
                CommitRecordDecoder.Decoded decoded =
                        decoder.addPart(offset, commit.parts().get(index));
                if (decoded != null && decoded.offset() >= startOffset) {
                    records.add(new CommittedRecord(decoded.record(), decoded.offset()));
                }
            }
        }
        return records;
    }

    void completeMigration(DigestMigration migration) {
        assertThat(readFrom(migration.getStartOffset()).stream()
                        .anyMatch(commit -> migration.addCommit(commit.record())))
                .isTrue();
    }
}
