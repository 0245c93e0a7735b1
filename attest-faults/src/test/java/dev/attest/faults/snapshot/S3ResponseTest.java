package dev.attest.faults.snapshot;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.objectstore.ObjectStore;
import dev.attest.s3.S3Store;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A response that ends early is an error. It is neither an empty listing nor a short object. */
class S3ResponseTest {
    private static final String LISTING = "<ListBucketResult><IsTruncated>%s</IsTruncated>"
            + "<Contents><Key>a/x</Key><Size>5</Size></Contents></ListBucketResult>";

    private S3Proxy proxy;
    private ObjectStore store;

    @BeforeEach
    void openStore() throws IOException {
        proxy = new S3Proxy(/* serverPort= */ 0);
        store = new S3Store(
                URI.create("s3://bucket/"),
                () -> S3Server.createClientBuilder(proxy.getPort()),
                Duration.ofSeconds(30));
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
        proxy.close();
    }

    private void setResponse(String body, int sentCount) {
        proxy.setResponse("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(body.length(), body.substring(0, sentCount)));
    }

    private String readObject() throws IOException {
        try (InputStream input = store.openObject("a/x", 0, 100)) {
            return new String(input.readNBytes(100), ISO_8859_1);
        }
    }

    @Test
    void objectThatEndsEarlyFailsTheRead() throws IOException {
        setResponse("12345", 5);
        assertThat(readObject()).isEqualTo("12345");
        setResponse("12345", 3);
        assertThatThrownBy(this::readObject).isInstanceOf(IOException.class);
    }

    @Test
    void responseWithoutItsBodyIsNoEmptyResult() throws IOException {
        String listing = LISTING.formatted(false);
        setResponse(listing, listing.length());
        assertThat(store.listObjects("a/")).containsOnlyKeys("a/x");
        setResponse(listing, 0);
        assertThatThrownBy(() -> store.listObjects("a/")).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> store.checkExpiryRules("a/")).isInstanceOf(IOException.class);
    }

    @Test
    void truncatedListingWithoutATokenFails() {
        String listing = LISTING.formatted(true);
        setResponse(listing, listing.length());
        assertThatThrownBy(() -> store.listObjects("a/")).hasMessageContaining("continuation token");
    }
}
