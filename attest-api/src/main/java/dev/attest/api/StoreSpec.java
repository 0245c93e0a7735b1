package dev.attest.api;

/**
 * The definition of a store. Its Serdes must be thread-safe; their topic argument is {@code <application-id>-<name>}.
 *
 * <p>A new store starts empty. A task refuses to run on state that has a store which the application no longer declares,
 * or declares as another kind.
 */
public sealed interface StoreSpec extends Resource permits KeyValueSpec, WindowedSetSpec, TimerSpec, WindowSpec {
    /** Returns the name, which is unique within the application. */
    String name();
}
