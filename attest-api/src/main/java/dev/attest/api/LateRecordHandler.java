package dev.attest.api;

/** Receives the updates that closed windows refuse. */
@FunctionalInterface
public interface LateRecordHandler<K> {
    /** Called inside {@link WindowStore#update}, so its writes and exceptions are those of that method's caller. */
    void onLateRecord(LateRecord<K> record);
}
