package dev.attest.changelog;

import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import org.jspecify.annotations.Nullable;

/** Reads the changelog's record of the commit that a checkpoint names. */
public final class CommitLookup implements AutoCloseable {
    private final ChainCheck chain;
    private final CommitReader reader;
    private boolean isClosed;

    public CommitLookup(Changelog changelog, CommitPoint commit) {
        chain = new ChainCheck(changelog.partition(), commit);
        reader = new CommitReader(changelog, commit.offset());
        reader.useSchemaOf(commit.header());
        reader.expediteFetches();
    }

    /** Returns the record once, or null while it is fetched. Throws {@link LogDamageException} if the log has another commit. */
    public @Nullable CommitRecord poll() {
        CommittedRecord logged = reader.poll();
        if (logged == null) {
            return null;
        }
        chain.accept(logged);
        close();
        return logged.record();
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            reader.close();
        }
    }
}
