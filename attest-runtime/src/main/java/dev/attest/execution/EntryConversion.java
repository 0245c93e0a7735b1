package dev.attest.execution;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.StateLifecycle;
import dev.attest.api.StoreSpec;
import dev.attest.api.WindowSpec;
import dev.attest.program.ProcessingException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Translates the stored keys and values of one migration. It depends only on the entry and the time of the switch. */
final class EntryConversion {
    private final StateLifecycle.Migration migration;
    private final String serdeTopic;
    private final long switchTimeMs;

    /** A window's key begins with the time at which it closes. */
    private final long keyShiftMs;

    /** {@code switchTimeMs} is the store's time after the last call of the former version. */
    EntryConversion(StateLifecycle.Migration migration, String applicationId, long switchTimeMs) {
        this.migration = migration;
        this.switchTimeMs = switchTimeMs;
        serdeTopic = applicationId + "-" + migration.current().name();
        keyShiftMs = getGraceMs(migration.current()) - getGraceMs(migration.former());
    }

    static long getGraceMs(StoreSpec spec) {
        return spec instanceof WindowSpec<?, ?> windows ? windows.grace().toMillis() : 0;
    }

    private static @Nullable Duration findTimeToLive(StoreSpec spec) {
        return spec instanceof KeyValueSpec<?, ?> keyValue ? keyValue.timeToLive() : null;
    }

    byte[] toCurrentKey(byte[] formerKey) {
        return shiftKey(formerKey, keyShiftMs);
    }

    /** Keeps the order of keys, and so also translates the bounds of a range. */
    byte[] toFormerKey(byte[] currentKey) {
        return shiftKey(currentKey, -keyShiftMs);
    }

    private static byte[] shiftKey(byte[] key, long shiftMs) {
        if (shiftMs == 0 || key.length == 0) {
            return key;
        }
        long timeMs = TimePrefix.getTimeMs(key) + shiftMs;
        return timeMs < 0 ? Scans.FIRST_KEY : TimePrefix.prepend(timeMs, TimePrefix.getPayload(key));
    }

    /** Returns null if the entry has expired, or the application's function deletes it. Throws {@link ProcessingException} if that fails. */
    byte @Nullable [] convertValue(byte[] formerKey, byte[] stored) {
        Duration formerTimeToLive = findTimeToLive(migration.former());
        Duration timeToLive = findTimeToLive(migration.current());
        if (formerTimeToLive != null && TimePrefix.getTimeMs(stored) < switchTimeMs) {
            return null;
        }
        long writeTimeMs = formerTimeToLive == null
                ? switchTimeMs
                : Math.max(0, TimePrefix.getTimeMs(stored) - formerTimeToLive.toMillis());
        byte[] value = formerTimeToLive == null ? stored : TimePrefix.getPayload(stored);
        if (migration.converter() != null) {
            value = applyFunction(
                    migration.converter(),
                    migration.former() instanceof WindowSpec ? TimePrefix.getPayload(formerKey) : formerKey.clone(),
                    value);
        }
        return value == null || timeToLive == null
                ? value
                : TimePrefix.prepend(writeTimeMs + timeToLive.toMillis(), value);
    }

    private <K, U, V> byte @Nullable [] applyFunction(
            StateLifecycle.Converter<K, U, V> converter, byte[] key, byte[] value) {
        try {
            V converted = converter
                    .function()
                    .apply(
                            converter.keySerde().deserializer().deserialize(serdeTopic, key),
                            converter.formerSerde().deserializer().deserialize(serdeTopic, value));
            return converted == null
                    ? null
                    : converter
                            .valueSerde()
                            .serializer()
                            .serialize(serdeTopic, converted)
                            .clone();
        } catch (RuntimeException e) {
            throw new ProcessingException(
                    "the migration of store " + migration.current().name() + " failed: "
                            + ProcessingException.describeCause(e),
                    e);
        }
    }
}
