package dev.attest.store.memory;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CommittedRecord;
import dev.attest.store.CopyRole;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.StateReader;
import dev.attest.store.StoreDefinition;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.LocalFileSystem;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

/** A flipped bit in a resident filter, index or dictionary never hides an entry. */
class RegionDamageTest {
    private static final TaskIdentity IDENTITY = new TaskIdentity("cluster", new UUID(1, 1), 0);
    private static final int FLIPS_PER_REGION = 200;
    private static final byte[] SET_KEY = {1, 2, 3};
    private static final List<byte[]> KEYS = IntStream.range(0, 400)
            .mapToObj(index -> "%030d".formatted(index).getBytes(US_ASCII))
            .toList();

    @TempDir
    Path path;

    @Test
    void setFindsEveryMember() throws Exception {
        flipBits(
                new StoreDefinition("store", StoreDefinition.Kind.WINDOWED_SET, 60),
                (buffer, member) -> buffer.getWindowedSet("store").add(SET_KEY, member, 0),
                (state, member) -> state.getWindowedSet("store").contains(SET_KEY, member, 0));
    }

    @Test
    void keyValueStoreFindsEveryKey() throws Exception {
        flipBits(
                new StoreDefinition("store", StoreDefinition.Kind.KEY_VALUE, 0),
                (buffer, key) -> buffer.getKeyValueStore("store").put(key, new byte[700]),
                (state, key) -> state.getKeyValueStore("store").get(key) != null);
    }

    private void flipBits(
            StoreDefinition definition, BiConsumer<WriteBuffer, byte[]> writer, BiPredicate<StateReader, byte[]> lookup)
            throws Exception {
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            WriteBuffer buffer = store.openWriteBuffer(List.of(definition));
            KEYS.forEach(key -> writer.accept(buffer, key));
            store.apply(new CommittedRecord(buffer.seal(new UUID(2, 2), 0, InputProgress.INITIAL), 0));
            store.requestCheckpoint();
            store.runMaintenance(0);
        }
        try (StateDirectory directory = openDirectory()) {
            TaskStore store = directory.openTask(IDENTITY);
            store.setRole(CopyRole.RECOVERING);
            store.runMaintenance(0);
            Runnable check = () -> assertThat(KEYS).allMatch(key -> lookup.test(store.readCommitted(), key));
            check.run();
            Set<?> regions = (Set<?>) readField(store, "state", "factories", "indexMemory", "regions");
            assertThat(regions).hasSizeGreaterThanOrEqualTo(2);
            for (Object region : List.copyOf(regions)) {
                flipBitsOfRegion((MemoryRegion) region, check);
            }
        }
    }

    private static void flipBitsOfRegion(MemoryRegion region, Runnable check) throws Exception {
        int page = Parity.requireInt(((int[]) readField(region, "pages"))[0]);
        ByteBuffer slab = PageAllocator.getSlab(page);
        SplittableRandom random = new SplittableRandom(1);
        for (int flipCount = 0; flipCount < FLIPS_PER_REGION; flipCount++) {
            int position = PageAllocator.getSlabOffset(page) + random.nextInt((int) region.getLength());
            byte original = slab.get(position);
            slab.put(position, (byte) (original ^ (1 << random.nextInt(Byte.SIZE))));
            try {
                check.run();
            } catch (CorruptionException e) {
                assertThat(e).hasMessageContaining("in memory");
            }
            slab.put(position, original);
        }
    }

    private static Object readField(Object root, String... names) throws Exception {
        Object value = root;
        for (String name : names) {
            value = ReflectionSupport.tryToReadFieldValue(value.getClass().getDeclaredField(name), value)
                    .get();
        }
        return value;
    }

    private StateDirectory openDirectory() {
        return StateDirectories.open(
                new LocalFileSystem(),
                path,
                StoreOptions.forMemoryBudget(64 << 20),
                Runnable::run,
                new SplittableRandom(1));
    }
}
