package dev.attest.objectstore;

import java.net.URI;

/** Opens the stores of one URI scheme. {@link ObjectStores} finds providers with {@link java.util.ServiceLoader}. */
public interface ObjectStoreProvider {
    String getScheme();

    /** Throws {@link IllegalArgumentException} unless {@code uri} can name a store. Sends no request. */
    void checkUri(URI uri);

    /** Returns the store at a checked {@code uri}. Sends no request. */
    ObjectStore openStore(URI uri);
}
