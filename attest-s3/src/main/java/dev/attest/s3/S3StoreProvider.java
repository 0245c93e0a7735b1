package dev.attest.s3;

import dev.attest.objectstore.ObjectStore;
import dev.attest.objectstore.ObjectStoreProvider;
import java.net.URI;
import java.time.Duration;
import software.amazon.awssdk.services.s3.S3Client;

/** Opens {@code s3://bucket/prefix}. The endpoint, the region and the credentials come from the AWS SDK's usual sources. */
public final class S3StoreProvider implements ObjectStoreProvider {
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);

    @Override
    public String getScheme() {
        return "s3";
    }

    @Override
    public void checkUri(URI uri) {
        if (uri.getAuthority() == null || !uri.getAuthority().matches("[\\w.-]+")) {
            throw new IllegalArgumentException(uri + " names no bucket; expected s3://bucket/prefix."
                    + " Set AWS_ENDPOINT_URL_S3 for another server than Amazon's");
        }
    }

    @Override
    public ObjectStore openStore(URI uri) {
        return new S3Store(uri, S3Client::builder, SOCKET_TIMEOUT);
    }
}
