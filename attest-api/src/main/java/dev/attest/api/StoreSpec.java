package dev.attest.api;

/**
 * The definition of a store. Its Serdes must be thread-safe; their topic argument is {@code <application-id>-<name>}.
 *
 * <p>A new store starts empty. A worker is refused if it lacks a store of the application, or declares it as another kind,
 * unless it {@linkplain ApplicationBuilder#dropStore drops} or migrates that store.
 */
public sealed interface StoreSpec extends Resource permits KeyValueSpec, WindowedSetSpec, TimerSpec, WindowSpec {
    /** Returns the name, which is unique within the application. */
    String name();
}
