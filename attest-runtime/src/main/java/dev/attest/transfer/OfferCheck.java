package dev.attest.transfer;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitLookup;
import dev.attest.log.Cursor;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.InputPosition;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the changelog has the commit and the anchor of an {@link Offer}. A published commit that the log lacks would
 * halt the task, so a forked source must fail here.
 */
final class OfferCheck implements AutoCloseable {
    private final Offer offer;
    private final CommitPoint commit;
    private final Changelog changelog;
    private final Cursor anchorCursor;

    /** Null until the anchor is found. A partition has one cursor at a time. */
    private @Nullable CommitLookup lookup;

    private boolean isClosed;

    OfferCheck(Offer offer, CommitPoint commit, Changelog changelog) {
        if (commit.offset() < 0 || offer.anchorOffset() <= commit.offset()) {
            throw new TransferException("the offer has its commit at offset " + commit.offset()
                    + " and its anchor at offset " + offer.anchorOffset());
        }
        this.offer = offer;
        this.commit = commit;
        this.changelog = changelog;
        anchorCursor = changelog
                .reader()
                .openCursor(
                        changelog.partition(),
                        new InputPosition(offer.anchorOffset(), -1),
                        changelog.scheduling()::wake);
        anchorCursor.expediteFetches();
    }

    /** Returns the log's record of the offered commit once both checks have passed, or null. */
    @Nullable
    CommitRecord poll() {
        if (lookup == null) {
            if (!pollAnchor()) {
                return null;
            }
            anchorCursor.close();
            lookup = new CommitLookup(changelog, commit);
        }
        return lookup.poll();
    }

    private boolean pollAnchor() {
        Cursor.Batch batch = anchorCursor.poll();
        while (batch != null && batch.records().isEmpty()) {
            batch = anchorCursor.poll();
        }
        if (batch != null && !offer.isAnchoredBy(batch.records().get(0))) {
            throw new TransferException(
                    "the changelog has no anchor of the manifest at offset " + offer.anchorOffset());
        }
        return batch != null;
    }

    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        if (lookup == null) {
            anchorCursor.close();
        } else {
            lookup.close();
        }
    }
}
