package dev.attest.api;

/** Receives the updates that closed windows refuse. */
@FunctionalInterface
public interface LateRecordHandler<K> {
    /** Called inside {@link WindowStore#update}, so its writes are those of that method's caller. If it throws, that call fails. */
    void onLateRecord(LateRecord<K> record);
}
