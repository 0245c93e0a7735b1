package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StateReader;
import dev.attest.store.StoreOptions;
import dev.attest.store.WriteBuffer;
import dev.attest.store.error.CorruptionException;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** One flipped bit in the owner's heap can fail the owner's copy, but neither another copy nor a rebuild. */
class HeapDamageTest {
    private static final String TOTALS = ModelState.DEFINITIONS.get(0).name();
    private static final int KEY_COUNT = 200;
    private static final int FLIP_COUNT = 5_000;

    private final ModelLog log = new ModelLog();

    /** When the bit flips, and what the owner then does with the entry. */
    enum Scenario {
        UNCOMMITTED,
        OVERWRITTEN_IN_PLACE,
        SWEPT,
        READ,
        OVERWRITTEN,
        DELETED
    }

    static Stream<Arguments> listFlips() {
        return Stream.of(Scenario.values())
                .flatMap(scenario -> Stream.of("key-003", "value-003", "set-key", "set-member")
                        .map(text -> Arguments.of(scenario, text)));
    }

    @ParameterizedTest
    @MethodSource("listFlips")
    void otherCopiesKeepRightData(Scenario scenario, String text) {
        runScenario(scenario, text, 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNCOMMITTED", "OVERWRITTEN_IN_PLACE", "OVERWRITTEN"})
    void otherCopiesSurviveADamagedEntryHeader(Scenario scenario) {
        for (int distance = 1; distance <= 16; distance++) {
            new HeapDamageTest().runScenario(scenario, "key-003", -distance);
            new HeapDamageTest().runScenario(scenario, "set-member", -distance);
        }
    }

    /** Each array of the store gets several flips, one at a time. A read must then give its former answer or fail. */
    @Test
    void flippedBitInAnArrayChangesNoAnswer() {
        try (StoreProcess owner =
                new StoreProcess(new SimulatedDisk(1).mount(), StoreOptions.forMemoryBudget(64 << 20), 1)) {
            WriteBuffer buffer = owner.store.openWriteBuffer(ModelState.DEFINITIONS);
            writeEntries(owner, buffer, 0, KEY_COUNT / 2, 2_000);
            owner.drainBackgroundWork();
            writeEntries(owner, buffer, KEY_COUNT / 2, KEY_COUNT, 1);
            writeEntries(owner, buffer, KEY_COUNT * 3 / 4, KEY_COUNT, 2);
            List<Object> expected = readEntries(owner);
            SplittableRandom random = new SplittableRandom(1);
            int failureCount = 0;

            for (int flipIndex = 0; flipIndex < FLIP_COUNT; flipIndex++) {
                List<Object> arrays = listReachableObjects(owner.store).stream()
                        .filter(object ->
                                object instanceof byte[] || object instanceof int[] || object instanceof long[])
                        .filter(array -> Array.getLength(array) > 0)
                        .toList();
                Runnable repair = flipRandomBit(arrays.get(flipIndex % arrays.size()), random);
                try {
                    assertThat(readEntries(owner).equals(expected))
                            .as("same answers after flip %d", flipIndex)
                            .isTrue();
                } catch (CorruptionException e) {
                    failureCount++;
                }
                repair.run();
            }
            assertThat(failureCount).isPositive();
        }
    }

    private void writeEntries(StoreProcess owner, WriteBuffer buffer, int from, int to, int valueLength) {
        for (int index = from; index < to; index++) {
            buffer.getKeyValueStore(TOTALS).put(encodeKey(index), new byte[valueLength]);
            buffer.getWindowedSet(ModelState.SET_NAME).add(encodeKey(index % 10), encodeKey(index), 0);
        }
        commit(owner, buffer);
    }

    /** Ends at its first key, so that the next call uses the chunk that a reader has kept. */
    private static List<Object> readEntries(StoreProcess owner) {
        StateReader state = owner.store.readCommitted();
        List<Object> answers = new ArrayList<>();
        for (int count = 0; count <= KEY_COUNT; count++) {
            int index = count % KEY_COUNT;
            byte[] key = encodeKey(index);
            answers.add(Arrays.hashCode(state.getKeyValueStore(TOTALS).get(key)));
            state.getKeyValueStore(TOTALS)
                    .scanPage(key, encodeKey(index + 1), 2, 1 << 20)
                    .entries()
                    .forEach(
                            entry -> answers.add(Arrays.deepHashCode(new byte[][] {entry.getKey(), entry.getValue()})));
            for (long timeSeconds : new long[] {0, ModelState.WINDOW_SECONDS + 1}) {
                answers.add(
                        state.getWindowedSet(ModelState.SET_NAME).contains(encodeKey(index % 10), key, timeSeconds));
            }
        }
        return answers;
    }

    private static byte[] encodeKey(int index) {
        return ModelState.encode("key-" + (1_000 + index));
    }

    /** Prefers a nonzero element. The result restores it, unless it was overwritten. */
    private static Runnable flipRandomBit(Object array, SplittableRandom random) {
        int index = random.ints(100, 0, Array.getLength(array))
                .filter(candidate -> Array.getLong(array, candidate) != 0)
                .findFirst()
                .orElse(0);
        Object original = Array.get(array, index);
        Object flipped;
        if (original instanceof Byte value) {
            flipped = (byte) (value ^ (1 << random.nextInt(Byte.SIZE)));
        } else if (original instanceof Integer value) {
            flipped = value ^ (1 << random.nextInt(Integer.SIZE));
        } else {
            flipped = (Long) original ^ (1L << random.nextInt(Long.SIZE));
        }
        Array.set(array, index, flipped);
        return () -> {
            if (Array.get(array, index).equals(flipped)) {
                Array.set(array, index, original);
            }
        };
    }

    @Test
    void damagedMemtableIndexHidesNoMember() {
        assertThatThrownBy(() -> findMemberAfterDamage(memtable -> {
                    long[] tags = (long[]) findField(memtable, "tags").get(memtable);
                    Arrays.setAll(tags, index -> tags[index] ^ Long.lowestOneBit(tags[index]));
                }))
                .isInstanceOf(CorruptionException.class);
    }

    private static Field findField(Object object, String name) throws NoSuchFieldException {
        return ReflectionSupport.makeAccessible(object.getClass().getDeclaredField(name));
    }

    private boolean findMemberAfterDamage(ThrowingConsumer<Object> memtableDamage) throws Throwable {
        byte[] key = ModelState.encode("set-key");
        byte[] member = ModelState.encode("set-member");
        try (StoreProcess owner = startProcess(1)) {
            WriteBuffer buffer = owner.store.openWriteBuffer(ModelState.DEFINITIONS);
            buffer.getWindowedSet(ModelState.SET_NAME).add(key, member, 0);
            commit(owner, buffer);
            BooleanSupplier isFound = () -> owner.store
                    .readCommitted()
                    .getWindowedSet(ModelState.SET_NAME)
                    .contains(key, member, 0);
            assertThat(isFound.getAsBoolean()).isTrue();

            for (Object object : listReachableObjects(owner.store)) {
                if (object.getClass().getName().equals("dev.attest.store.set.Memtable")) {
                    memtableDamage.accept(object);
                }
            }
            return isFound.getAsBoolean();
        }
    }

    private static List<Object> listReachableObjects(Object root) {
        List<Object> objects = new ArrayList<>(List.of(root));
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int index = 0; index < objects.size(); index++) {
            listReferences(objects.get(index))
                    .filter(object -> object != null && visited.add(object))
                    .forEach(objects::add);
        }
        return objects;
    }

    private void runScenario(Scenario scenario, String text, int distance) {
        String expected = null;
        try (StoreProcess owner = startProcess(1)) {
            WriteBuffer buffer = owner.store.openWriteBuffer(ModelState.DEFINITIONS);
            commit(owner, buffer);
            KeyValueBuffer totals = buffer.getKeyValueStore(TOTALS);
            for (int index = 0; index < KEY_COUNT; index++) {
                totals.put(
                        ModelState.encode("key-%03d".formatted(index)),
                        ModelState.encode("value-%03d".formatted(index)));
            }
            buffer.getWindowedSet(ModelState.SET_NAME)
                    .add(ModelState.encode("set-key"), ModelState.encode("set-member"), 0);
            byte[] key = ModelState.encode("key-003");
            if (scenario == Scenario.OVERWRITTEN_IN_PLACE) {
                assertThat(totals.get(key)).isNotNull();
            } else if (scenario != Scenario.UNCOMMITTED) {
                commit(owner, buffer);
                expected = "value-003";
            }
            assertThat(flipBit(owner.store, text, distance, Collections.newSetFromMap(new IdentityHashMap<>())))
                    .isTrue();
            switch (scenario) {
                case READ -> assertThat(ModelState.decode(totals.get(key))).isEqualTo(expected);
                case OVERWRITTEN, OVERWRITTEN_IN_PLACE -> totals.put(key, ModelState.encode("value-003"));
                case DELETED -> totals.delete(key);
                default -> {}
            }
            commit(owner, buffer);
            expected = scenario == Scenario.DELETED ? null : "value-003";
            commitThroughTwoSweeps(owner, buffer);
        } catch (CorruptionException e) {
            assertThat(log.getLastHeader()).isNotNull();
        }

        String committed = expected;
        assertThatNoException().isThrownBy(() -> takeOverTask(committed));
    }

    private void takeOverTask(String expected) {
        for (boolean isStandby : List.of(true, false)) {
            try (StoreProcess copy = startProcess(2)) {
                if (isStandby) {
                    log.readFrom(0).forEach(copy.store::apply);
                }
                copy.catchUp(log);
                WriteBuffer buffer = copy.store.openWriteBuffer(ModelState.DEFINITIONS);
                commitThroughTwoSweeps(copy, buffer);
                assertThat(ModelState.decode(buffer.getKeyValueStore(TOTALS).get(ModelState.encode("key-003"))))
                        .isEqualTo(expected);
            }
        }
    }

    private static StoreProcess startProcess(long seed) {
        return new StoreProcess(new SimulatedDisk(seed), seed);
    }

    /** Stream time passes the window, so that the key-value store holds the rebuild start back and is swept. */
    private void commitThroughTwoSweeps(StoreProcess process, WriteBuffer buffer) {
        long firstSequence = log.getLastHeader().sequence();
        for (int count = 0; count < 100; count++) {
            process.store.apply(
                    log.append(buffer.seal(new UUID(0, 0), 0, new InputProgress(new TreeMap<>(), 1L << 40)), null));
        }
        assertThat(log.getLastHeader().rebuildStart().sequence()).isGreaterThan(firstSequence);
    }

    private void commit(StoreProcess process, WriteBuffer buffer) {
        process.store.apply(log.append(buffer.seal(new UUID(0, 0), 0, InputProgress.INITIAL), null));
    }

    /** Flips a bit at {@code distance} from the first {@code text} in a byte array that the store's objects refer to. */
    private static boolean flipBit(Object object, String text, int distance, Set<Object> visited) {
        if (object == null || !visited.add(object)) {
            return false;
        }
        if (object instanceof byte[] bytes) {
            int index = ModelState.decode(bytes).indexOf(text);
            if (index >= 0) {
                bytes[index + distance] ^= 1;
            }
            return index >= 0;
        }
        return listReferences(object).anyMatch(reference -> flipBit(reference, text, distance, visited));
    }

    private static Stream<?> listReferences(Object object) {
        if (object instanceof Object[] array) {
            return Stream.of(array);
        }
        if (object instanceof Map<?, ?> map) {
            return map.values().stream();
        }
        if (object instanceof List<?> list) {
            return list.stream();
        }
        if (!object.getClass()
                .getName()
                .matches("dev.attest.store.(engine|kv|set|memory|io.ByteWriter).*(?<!PairBatch)")) {
            return Stream.empty();
        }
        return Stream.of(object.getClass().getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .map(field -> ReflectionSupport.tryToReadFieldValue(field, object)
                        .toOptional()
                        .orElse(null));
    }
}
