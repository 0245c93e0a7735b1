package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.log.FetchedRecords;
import dev.attest.log.InputNames;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/** Reads one record of a materialized table outside a call of its processor. */
record TableRecord(TaskScope scope, FetchedRecords records, int index) {
    /** Returns the key as the store encodes it, or null if the record is bad and so has no row. */
    byte @Nullable [] findStoredKey(Application.InputBinding<?, ?> binding) {
        byte[] bytes = records.copyKey(index);
        return bytes == null ? null : callSerdes(() -> convertKey(binding, bytes));
    }

    /** Like {@link #findStoredKey}, but returns null after any failure, which the record's own call reports. */
    byte @Nullable [] tryReadStoredKey(Application.InputBinding<?, ?> binding) {
        byte[] bytes = records.copyKey(index);
        try {
            return bytes == null ? null : scope.callReadOnly(() -> convertKey(binding, bytes), () -> "a key Serde");
        } catch (ProcessingException e) {
            return null;
        }
    }

    private <K, V> byte[] convertKey(Application.InputBinding<K, V> binding, byte[] bytes) {
        KeyValueSpec<K, V> table = Objects.requireNonNull(binding.findMaterializedStore());
        return scope.getStores()
                .bind(table, table.keySerde())
                .encode(Objects.requireNonNull(deserialize(binding.topic().keySerde(), bytes)));
    }

    <T> @Nullable T deserialize(Serde<T> serde, byte[] bytes) {
        return serde.deserializer().deserialize(records.getPartition().topic(), records.readHeaders(index), bytes);
    }

    /** Returns the result of {@code call}, or null if the record is bad. */
    <T> @Nullable T callSerdes(Supplier<T> call) {
        String topic = records.getPartition().topic();
        try {
            return scope.callReadOnly(call, () -> "a Serde of topic " + topic);
        } catch (ProcessingException e) {
            RecordId record = new RecordId(
                    InputNames.formatName(records.getPartition(), scope.getPartition()),
                    scope.getPartition(),
                    records.getOffset(index));
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            if (scope.getFailurePolicy().isPermanent(record, cause)) {
                return null;
            }
            throw new ProcessingException(record, cause);
        }
    }
}
