package dev.attest.store.engine;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.KeyValueReader;
import dev.attest.store.ScanPage;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskReport;
import dev.attest.store.WindowedSetReader;
import dev.attest.store.commit.EncodedCommitRecord;
import dev.attest.store.commit.TableSection;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.UnsupportedFormatException;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.FileReference;
import dev.attest.store.kv.KeyValueTable;
import dev.attest.store.set.WindowedSetFactory;
import dev.attest.store.table.MemoryAccount;
import dev.attest.store.table.Table;
import dev.attest.store.table.TableCommit;
import dev.attest.store.table.WindowedSetTable;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The tables of one task, at the last applied commit. */
final class TaskState implements StateReader, AutoCloseable {
    /** A table and the definition in its last commit. */
    record Store(StoreDefinition definition, Table table) {}

    private static final KeyValueReader EMPTY_KEY_VALUE_STORE = new KeyValueReader() {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return null;
        }

        @Override
        public ScanPage scanPage(byte[] from, byte @Nullable [] to, int limit, int maxValueBytes) {
            return ScanPage.EMPTY;
        }
    };

    private final TableFactories factories;
    private final Map<String, Store> stores = new LinkedHashMap<>();
    private @Nullable AppliedRange range;
    private RebuildPlan plan = RebuildPlan.NONE;
    private long erasureCount;

    TaskState(TableFactories factories) {
        this.factories = factories;
    }

    void setMemoryPriority(MemoryAccount.Priority priority) {
        factories.setMemoryPriority(priority);
    }

    void setRebuildPlan(RebuildPlan newPlan) {
        plan = newPlan;
    }

    /** Opens the tables of {@code manifest}. The caller closes what {@code fileOpener} returned. */
    void loadManifest(Manifest manifest, Function<FileReference, BlockFile> fileOpener) {
        for (Manifest.TableEntry entry : manifest.tables()) {
            Table table = factories.openTable(
                    entry, entry.files().stream().map(fileOpener).toList(), manifest.getVersion());
            stores.put(entry.definition().name(), new Store(entry.definition(), table));
        }
        range = manifest.range();
        requestPurgeAfterErasure();
        if (!isVerificationSlow()) {
            verifyDigest();
        }
    }

    /** Returns the term that the store {@code name} with {@code tableDigest} adds to a state digest. */
    static long computeDigestTerm(String name, long tableDigest) {
        return Hashing.xxh3_64().hashLongLongToLong(Hashing.xxh3_64().hashCharsToLong(name), tableDigest);
    }

    boolean isVerificationSlow() {
        return isComplete()
                && stores.values().stream().anyMatch(store -> store.table().isVerificationSlow());
    }

    /** Throws {@link CorruptionException} if the state is complete, and its stores lack the digest of its last commit. */
    void verifyDigest() {
        if (range == null
                || !range.isComplete()
                || range.lastCommit().header().getStateDigest() == CommitHeader.NO_DIGEST) {
            return;
        }
        long digest = 0;
        for (Store store : stores.values()) {
            digest += computeDigestTerm(store.definition().name(), store.table().computeDigest());
        }
        CommitHeader header = range.lastCommit().header();
        if (digest != header.getStateDigest()) {
            throw new CorruptionException("the stores %s have the state digest %016x, but commit %d has %016x"
                    .formatted(stores.keySet(), digest, header.sequence(), header.getStateDigest()));
        }
    }

    /** Describes a state that has a commit. */
    TaskReport.Content describeContent(TaskIdentity identity) {
        return new TaskReport.Content(
                identity,
                Objects.requireNonNull(getLastCommit()),
                isComplete(),
                stores.values().stream().map(TaskInspector::describeStore).toList());
    }

    @Nullable
    CommitPoint getLastCommit() {
        return range == null ? null : range.lastCommit();
    }

    @Nullable
    AppliedRange getRange() {
        return range;
    }

    boolean isComplete() {
        return range == null || range.isComplete();
    }

    Collection<Store> getStores() {
        return stores.values();
    }

    /** Returns the committed table of {@code definition}, or a new one that is not yet part of the state. */
    Table getOrCreateTable(StoreDefinition definition) {
        Store store = stores.get(definition.name());
        if (store != null && store.definition().kind() != definition.kind()) {
            throw new UnsupportedFormatException("store '" + definition.name() + "' is a "
                    + store.definition().kind() + " in the state, but is now defined as a " + definition.kind());
        }
        if (store != null) {
            return store.table();
        }
        Table table = factories.createTable(definition);
        if (table instanceof KeyValueTable keyValueTable) {
            keyValueTable.skipSectionsBefore(plan.getFirstSequence(definition.name()));
        }
        return table;
    }

    void requireChild(CommitHeader header) {
        CommitPoint lastCommit = getLastCommit();
        if (lastCommit != null
                && (header.sequence() != lastCommit.header().sequence() + 1
                        || !header.parentHash().equals(lastCommit.header().hash()))) {
            throw new IllegalArgumentException("commit " + header.sequence() + " with parent " + header.parentHash()
                    + " is not the child of commit " + lastCommit.header().sequence() + " with hash "
                    + lastCommit.header().hash());
        }
    }

    /** Applies {@code record}. {@code sealer} is the buffer that sealed it, if any. */
    void apply(EncodedCommitRecord record, long offset, boolean isKeyValueOnly, @Nullable TaskWriteBuffer sealer) {
        CommitHeader header = record.getHeader();
        TableCommit commit = TableCommit.fromHeader(header, offset);
        boolean isRepeated = isRepeatedBy(record);
        for (TableSection section : isRepeated ? List.<TableSection>of() : record.getSections()) {
            StoreDefinition definition = section.definition();
            if (isKeyValueOnly && definition.kind() != StoreDefinition.Kind.KEY_VALUE) {
                WindowedSetFactory.readSharedKeys(section.openReader(), commit);
                continue;
            }
            Store store = stores.get(definition.name());
            if (store == null || !store.definition().equals(definition)) {
                store = new Store(
                        definition, sealer != null ? sealer.getTable(definition.name()) : getOrCreateTable(definition));
                stores.put(definition.name(), store);
            }
            store.table().apply(commit, definition, section.openReader(), sealer != null);
        }
        if (record.getRewriteIndex() != EncodedCommitRecord.NO_REWRITE && !record.isContinued()) {
            for (Store store : stores.values()) {
                if (store.table() instanceof KeyValueTable table) {
                    table.endSweepWithRewrite(header.rebuildStart(), header.sequence());
                }
            }
        }
        requestPurgeAfterErasure();
        long baseSequence = range == null ? header.sequence() : range.baseSequence();
        range = new AppliedRange(
                baseSequence,
                new CommitPoint(header, offset),
                (record.isContinued() && !isRepeated)
                        || header.sequence() < plan.endSequence()
                        || lacksSkippedChanges(baseSequence));
    }

    /** The manifest does not say whether the last purge has ended, so each opening repeats it. */
    private void requestPurgeAfterErasure() {
        Store erasures = stores.get(StoreDefinition.ERASURES.name());
        long entryCount = erasures == null ? 0 : erasures.table().getSummary().entryCount();
        if (entryCount != erasureCount) {
            erasureCount = entryCount;
            for (Store store : stores.values()) {
                if (store.table() instanceof KeyValueTable table) {
                    table.requestPurge();
                }
            }
        }
    }

    /** Returns whether {@code record} belongs to a rewrite with which this state did not begin. */
    boolean isRepeatedBy(EncodedCommitRecord record) {
        return record.repeatsStateFor(range == null ? record.getHeader().sequence() : range.baseSequence());
    }

    private boolean lacksSkippedChanges(long baseSequence) {
        for (Store store : stores.values()) {
            if (store.table() instanceof KeyValueTable table && table.lacksSkippedChanges(baseSequence)) {
                return true;
            }
        }
        return false;
    }

    long getMemtableBytes() {
        long byteCount = 0;
        for (Store store : stores.values()) {
            byteCount += store.table().getMemtableBytes();
        }
        return byteCount;
    }

    void trimCaches() {
        for (Store store : stores.values()) {
            if (store.table() instanceof KeyValueTable table) {
                table.trimCache();
            }
        }
    }

    @Override
    public KeyValueReader getKeyValueStore(String name) {
        Store store = stores.get(name);
        return store != null && store.table() instanceof KeyValueTable table
                ? table.getCommittedReader()
                : EMPTY_KEY_VALUE_STORE;
    }

    @Override
    public WindowedSetReader getWindowedSet(String name) {
        Store store = stores.get(name);
        return store != null && store.table() instanceof WindowedSetTable table
                ? table.getCommittedReader()
                : (key, member, streamTimeSeconds) -> false;
    }

    @Override
    public void close() {
        stores.clear();
        erasureCount = 0;
        factories.close();
    }
}
