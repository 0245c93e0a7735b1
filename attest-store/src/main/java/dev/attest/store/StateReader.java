package dev.attest.store;

/** Read access to a task's stores by name. An unknown name is an empty store. */
public interface StateReader {
    KeyValueReader getKeyValueStore(String name);

    WindowedSetReader getWindowedSet(String name);
}
