package dev.attest.store.engine;

import dev.attest.store.FormatVersion;
import dev.attest.store.StoreDefinition;
import dev.attest.store.StoreOptions;
import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.FileSystem;
import dev.attest.store.kv.KeyValueTable;
import dev.attest.store.set.WindowedSetFactory;
import dev.attest.store.table.MemoryAccount;
import dev.attest.store.table.Table;
import dev.attest.store.table.TableContext;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Creates the tables of one task, and holds their memory accounts. */
final class TableFactories implements AutoCloseable {

    private final StoreOptions options;
    private final Table.Factory keyValueFactory;
    private final Table.Factory windowedSetFactory;
    private final MemoryAccount indexMemory;
    private final MemoryAccount cacheMemory;
    private final Semaphore lookupPermits;
    private final Semaphore sweepPermits;

    TableFactories(FileSystem fileSystem, StoreOptions options, SharedMemory memory, long seed) {

        this.options = options;
        keyValueFactory = KeyValueTable.createFactory(fileSystem, seed);
        windowedSetFactory = new WindowedSetFactory(fileSystem);
        indexMemory = memory.indexes().openAccount();
        cacheMemory = memory.caches().openAccount();
        lookupPermits = memory.lookupPermits();
        sweepPermits = memory.sweepPermits();
    }

    /** Returns factories with a small memory budget of their own. */
    static TableFactories createForTool(FileSystem fileSystem) {
        StoreOptions options = StoreOptions.forMemoryBudget(64 << 20);
        return new TableFactories(fileSystem, options, SharedMemory.divideBudget(options), 0x9E3779B97F4A7C15L);
    }

    Table createTable(StoreDefinition definition) {
        return getFactory(definition).createTable(createContext(definition));
    }

    Table openTable(Manifest.TableEntry entry, List<BlockFile> files, FormatVersion version) {
        return getFactory(entry.definition())
                .openTable(createContext(entry.definition()), new ByteReader(entry.section()), files, version);
    }

    void setMemoryPriority(MemoryAccount.Priority priority) {
        indexMemory.setPriority(priority);
    }

    @Override
    public void close() {
        indexMemory.close();
        cacheMemory.close();
    }

    private Table.Factory getFactory(StoreDefinition definition) {
        return definition.kind() == StoreDefinition.Kind.KEY_VALUE ? keyValueFactory : windowedSetFactory;
    }

    private TableContext createContext(StoreDefinition definition) {
        return new TableContext(definition.name(), options, indexMemory, cacheMemory, lookupPermits, sweepPermits);
    }
}
