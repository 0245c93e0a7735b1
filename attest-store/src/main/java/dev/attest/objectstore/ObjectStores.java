package dev.attest.objectstore;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.ServiceLoader;
import java.util.stream.Stream;

/** Opens object stores by their URI. */
public final class ObjectStores {
    private static final String EXPECTED_FORMS = "expected s3://bucket/prefix or file:///directory";
    private static final String SECRET_REFUSAL = "the URI has credentials, a query or a fragment; " + EXPECTED_FORMS;

    private ObjectStores() {}

    /**
     * Returns {@code text} in its one spelling, which ends with a slash.
     *
     * @throws IllegalArgumentException if no provider accepts it. The message does not repeat a possible secret
     */
    public static URI parseUri(String text) {
        URI uri;
        try {
            uri = new URI(text.endsWith("/") ? text : text + "/").normalize();
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("the URI is malformed (" + e.getReason() + "); " + EXPECTED_FORMS);
        }
        if (uri.getRawQuery() != null || uri.getRawFragment() != null || text.matches("[^/]*//[^/]*@.*")) {
            throw new IllegalArgumentException(SECRET_REFUSAL);
        }
        try {
            findProvider(uri).checkUri(uri);
        } catch (IllegalArgumentException e) {
            // A secret with a slash extends into the path, and the providers' messages repeat the URI.
            throw text.contains("@") ? new IllegalArgumentException(SECRET_REFUSAL) : e;
        }
        return uri;
    }

    /** Returns the store at a result of {@link #parseUri}. Sends no request. */
    public static ObjectStore openStore(URI uri) {
        return findProvider(uri).openStore(uri);
    }

    /** Returns whether {@code uri} names a directory, which can be on the disk of one worker. */
    public static boolean isDirectory(URI uri) {
        return DirectoryStore.SCHEME.equals(uri.getScheme());
    }

    private static ObjectStoreProvider findProvider(URI uri) {
        return Stream.concat(
                        Stream.of(new DirectoryStore.Provider()),
                        ServiceLoader.load(ObjectStoreProvider.class, ObjectStores.class.getClassLoader()).stream()
                                .map(ServiceLoader.Provider::get))
                .filter(provider -> provider.getScheme().equals(uri.getScheme()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "s3".equals(uri.getScheme())
                                ? uri + " needs the artifact dev.attest:attest-s3 on the class path"
                                : uri + " has no supported scheme; " + EXPECTED_FORMS));
    }
}
