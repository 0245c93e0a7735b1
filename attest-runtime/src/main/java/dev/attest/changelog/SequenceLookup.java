package dev.attest.changelog;

import dev.attest.control.HaltCause;
import dev.attest.store.CommittedRecord;
import dev.attest.store.RebuildStart;
import org.jspecify.annotations.Nullable;

/** Reads the changelog's record of a commit of which only the sequence number and a preceding offset are known. */
public final class SequenceLookup implements AutoCloseable {
    private final Changelog changelog;
    private final RebuildStart start;
    private final CommitReader reader;

    /** No other commit lies between the offset of {@code start} and its commit. */
    public SequenceLookup(Changelog changelog, RebuildStart start) {
        this.changelog = changelog;
        this.start = start;
        reader = new CommitReader(changelog, start.offset());
        reader.expediteFetches();
    }

    /** Returns the record, or null while it is fetched. Throws {@link LogDamageException} if the log has another commit. */
    public @Nullable CommittedRecord poll() {
        CommittedRecord logged = reader.poll();
        if (logged != null && logged.record().getHeader().sequence() != start.sequence()) {
            throw new LogDamageException(
                    new HaltCause.BrokenChain(),
                    changelog.partition() + " has commit "
                            + logged.record().getHeader().sequence() + " after offset " + start.offset() + ", expected "
                            + start.sequence());
        }
        return logged;
    }

    @Override
    public void close() {
        reader.close();
    }
}
