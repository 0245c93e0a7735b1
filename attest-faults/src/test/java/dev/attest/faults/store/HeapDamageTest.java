package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.attest.faults.KnownBug;
import dev.attest.store.CorruptionException;
import dev.attest.store.InputProgress;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.WriteBuffer;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** One flipped bit in the owner's heap can fail the owner's copy, but neither another copy nor a rebuild. */
class HeapDamageTest {
    private static final String TOTALS = ModelState.DEFINITIONS.get(0).name();
    private static final int KEY_COUNT = 200;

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

    @Test
    @KnownBug("committed member is found")
    void damagedMemtableIndexHidesNoMember() throws Exception {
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

            Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
            collectReachableObjects(owner.store, objects);
            for (Object object : objects) {
                if (object.getClass().getName().equals("dev.attest.store.set.Memtable")) {
                    long[] tags = (long[]) ReflectionSupport.tryToReadFieldValue(
                                    object.getClass().getDeclaredField("tags"), object)
                            .get();
                    Arrays.setAll(tags, index -> tags[index] ^ Long.lowestOneBit(tags[index]));
                }
            }

            assertThat(isFound.getAsBoolean()).as("committed member is found").isTrue();
        }
    }

    private static void collectReachableObjects(Object object, Set<Object> objects) {
        if (object != null && objects.add(object)) {
            listReferences(object).forEach(reference -> collectReachableObjects(reference, objects));
        }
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
        if (!object.getClass().getName().matches("dev.attest.store.(engine|kv|set|io.ByteWriter).*(?<!PairBatch)")) {
            return Stream.empty();
        }
        return Stream.of(object.getClass().getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .map(field -> ReflectionSupport.tryToReadFieldValue(field, object)
                        .toOptional()
                        .orElse(null));
    }
}
