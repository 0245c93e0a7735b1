package dev.attest.store.commit;

import dev.attest.store.CommitChain;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.FormatVersion;
import dev.attest.store.InputProgress;
import dev.attest.store.RebuildStart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes consecutive commits of one writer, and decides which of them carry their {@link CommitSchema}. */
public final class CommitEncoder {
    /** With {@link #SCHEMA_INTERVAL_BYTES}, bounds what a reader fetches to decode an arbitrary commit. */
    private static final int SCHEMA_INTERVAL_COMMITS = 64;

    private static final int SCHEMA_INTERVAL_BYTES = 64 << 10;

    private final long intervalBytes;
    private int remainingCommitCount;
    private long remainingBytes;
    private CommitHash lastHash = CommitHash.NONE;

    public CommitEncoder() {
        this(SCHEMA_INTERVAL_BYTES);
    }

    /** The changelog is cut only before a record with a schema, and one follows after {@code maxIntervalBytes}. */
    public CommitEncoder(long maxIntervalBytes) {
        intervalBytes = Math.min(maxIntervalBytes, SCHEMA_INTERVAL_BYTES);
    }

    /** Gives the next commit a schema, so that no later rebuild start needs an earlier record. */
    public void requestSchema() {
        remainingCommitCount = 0;
    }

    /** Returns an offset from which a reader can decode the next commit of {@code chain}. */
    public long getStartOffset(CommitChain chain) {
        CommitHeader.Extension reusable = findReusableSchema(chain);
        return reusable == null ? chain.nextOffset() : reusable.schemaOffset();
    }

    /** Encodes the next commit of {@code chain}. */
    public EncodedCommitRecord encode(
            CommitChain chain,
            InputProgress progress,
            RebuildStart rebuildStart,
            int flags,
            long stateDigest,
            List<TableSection> sections) {
        return encode(chain, progress, rebuildStart, flags, EncodedCommitRecord.NO_REWRITE, stateDigest, sections);
    }

    /** Encodes the next commit of {@code chain}, which can be part of a rewrite. */
    public EncodedCommitRecord encode(
            CommitChain chain,
            InputProgress progress,
            RebuildStart rebuildStart,
            int flags,
            long rewriteIndex,
            long stateDigest,
            List<TableSection> sections) {
        CommitHeader.Extension extension = null;
        if (chain.getNextVersion() != FormatVersion.V1) {
            CommitHeader.Extension reusable = findReusableSchema(chain);
            if (reusable != null && SchemaCodec.isSchemaOf(reusable.schema(), progress, sections)) {
                extension = new CommitHeader.Extension(reusable.schema(), reusable.schemaOffset(), stateDigest);
            } else {
                extension = new CommitHeader.Extension(
                        SchemaCodec.createSchema(progress, sections), chain.nextOffset(), stateDigest);
                flags |= EncodedCommitRecord.SCHEMA_FLAG;
                remainingCommitCount = SCHEMA_INTERVAL_COMMITS;
                remainingBytes = intervalBytes;
            }
            remainingCommitCount--;
        }
        CommitHeader parent = chain.parent();
        EncodedCommitRecord record = EncodedCommitRecord.encode(
                new CommitHeader(
                        chain.getNextPosition().sequence(),
                        CommitHash.NONE,
                        parent == null ? CommitHash.NONE : parent.hash(),
                        chain.sessionId(),
                        chain.claimOffset(),
                        progress,
                        rebuildStart,
                        extension),
                flags,
                rewriteIndex,
                sections);
        remainingBytes -= record.getByteCount();
        lastHash = record.getHeader().hash();
        return record;
    }

    /** The intervals count only this encoder's records, so the schema of another's, such as a rewrite's, is not reused. */
    private CommitHeader.@Nullable Extension findReusableSchema(CommitChain chain) {
        CommitHeader parent = chain.parent();
        return parent != null && parent.hash().equals(lastHash) && remainingCommitCount > 0 && remainingBytes > 0
                ? parent.extension()
                : null;
    }
}
