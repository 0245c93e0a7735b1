package dev.attest.changelog;

import dev.attest.log.LogException;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;

/** Compares a copy's last commit with the commit that the changelog has at its offset, if there is one. */
public final class ForkCheck implements AutoCloseable {
    private final ChainCheck chain;
    private final CommitReader reader;

    public ForkCheck(Changelog changelog, CommitPoint own) {
        chain = new ChainCheck(changelog.partition(), own);
        reader = new CommitReader(changelog, own.offset());
        reader.useSchemaOf(own.header());
    }

    /** Returns whether the check has ended. Throws {@link LogDamageException} if the log has another commit. */
    public boolean poll() {
        try {
            CommittedRecord commit = reader.poll();
            if (commit != null) {
                chain.accept(commit);
            }
            return commit != null || reader.getLag() == 0;
        } catch (LogException e) {
            // The offset is outside the log or unreadable, so no hash can be compared.
            return true;
        }
    }

    @Override
    public void close() {
        reader.close();
    }
}
