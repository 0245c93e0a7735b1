package dev.attest.faults.snapshot;

import static dev.attest.faults.snapshot.S3Server.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.faults.snapshot.S3Proxy.Action;
import dev.attest.objectstore.MissingObjectException;
import dev.attest.objectstore.ObjectStore;
import dev.attest.s3.S3Store;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.MultipartUpload;

/** The S3 store against a real server, through a proxy that injects faults. */
class S3StoreIT extends ObjectStoreContract {
    private static final int MULTIPART_BYTES = 17 << 20;

    private static S3Server server;

    private final String root = UUID.randomUUID() + "/";
    private S3Proxy proxy;
    private ObjectStore store;

    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException {
        server = new S3Server(directory);
    }

    @AfterAll
    static void stopServer() {
        if (server != null) {
            server.close();
        }
    }

    @BeforeEach
    void openStore() throws IOException {
        proxy = new S3Proxy(server.getPort());
        store = createStore(BUCKET);
    }

    private ObjectStore createStore(String bucket) {
        return new S3Store(
                URI.create("s3://" + bucket + "/" + root),
                () -> S3Server.createClientBuilder(proxy.getPort()),
                Duration.ofSeconds(3));
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
        proxy.close();
    }

    @Override
    ObjectStore getStore() {
        return store;
    }

    @ParameterizedTest
    @EnumSource(names = {"THROTTLE", "HANG", "LOSE_RESPONSE"})
    void aMultipartUploadRepeatsAFailedPart(Action fault) throws IOException {
        AtomicInteger attemptCount = new AtomicInteger();
        proxy.setRule(
                line -> line.contains("partNumber=2") && attemptCount.getAndIncrement() == 0 ? fault : Action.FORWARD);
        byte[] bytes = createBytes(MULTIPART_BYTES);
        putBytes("large", bytes);

        assertThat(proxy.listRequestLines())
                .filteredOn(line -> line.contains("partNumber="))
                .hasSize(4);
        assertThat(readBytes("large", 0, bytes.length)).isEqualTo(bytes);
    }

    @Test
    void aFailedMultipartUploadIsAbortedAtOnceOrLater() throws IOException {
        proxy.setRule(line -> line.contains("partNumber=2") ? Action.EXPIRE_CREDENTIALS : Action.FORWARD);
        assertThatThrownBy(() -> putBytes("a/aborted", createBytes(MULTIPART_BYTES)))
                .isInstanceOf(IOException.class);
        proxy.setRule(line -> line.contains("uploadId=") ? Action.EXPIRE_CREDENTIALS : Action.FORWARD);
        for (String key : List.of("a/old", "a/new")) {
            assertThatThrownBy(() -> putBytes(key, createBytes(MULTIPART_BYTES)))
                    .isInstanceOf(IOException.class);
        }
        proxy.setRule(line -> Action.FORWARD);
        assertThat(listUploadKeys()).containsExactlyInAnyOrder(root + "a/old", root + "a/new");

        store.abortUploads("a/", "a/old"::equals);

        assertThat(listUploadKeys()).containsExactly(root + "a/new");
        assertThat(store.listObjects("")).isEmpty();
    }

    private List<String> listUploadKeys() {
        return server
                .getClient()
                .listMultipartUploads(request -> request.bucket(BUCKET).prefix(root))
                .uploads()
                .stream()
                .map(MultipartUpload::key)
                .toList();
    }

    @Test
    void aListingHasAllPagesOrFails() throws IOException {
        IntStream.range(0, 1_100)
                .parallel()
                .forEach(index -> server.getClient()
                        .putObject(
                                request -> request.bucket(BUCKET).key(root + "a/" + index),
                                RequestBody.fromString("1")));
        assertThat(store.listObjects("a/")).hasSize(1_100);

        proxy.setRule(line -> line.contains("continuation-token") ? Action.EXPIRE_CREDENTIALS : Action.FORWARD);
        assertThatThrownBy(() -> store.listObjects("a/")).isInstanceOf(IOException.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"THROTTLE", "EXPIRE_CREDENTIALS", "LOSE_RESPONSE"})
    void aLastingFaultIsNoMissingObject(Action fault) throws IOException {
        putBytes("x", createBytes(5));
        proxy.setRule(line -> fault);
        assertThatThrownBy(() -> readBytes("x", 0, 5))
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(MissingObjectException.class)
                .hasMessageContaining("cannot read s3://" + BUCKET + "/" + root + "x")
                .hasMessageNotContaining(S3Server.SECRET_KEY);

        proxy.setRule(line -> Action.FORWARD);
        assertThat(readBytes("x", 0, 5)).isEqualTo(createBytes(5));
    }

    @Test
    void aMissingBucketIsNoEmptyStore() {
        try (ObjectStore absent = createStore("absent")) {
            assertThatThrownBy(() -> absent.listObjects("")).hasMessageContaining("bucket does not exist");
        }
    }

    @Test
    void anExpiryRuleIsRefusedIfItCoversThePrefix() throws IOException {
        store.checkExpiryRules("payments/");
        LifecycleRule rule = LifecycleRule.builder()
                .id("expire")
                .status(ExpirationStatus.ENABLED)
                .filter(filter -> filter.prefix(root + "pay"))
                .expiration(expiration -> expiration.days(30))
                .build();
        server.getClient()
                .putBucketLifecycleConfiguration(
                        request -> request.bucket(BUCKET).lifecycleConfiguration(rules -> rules.rules(rule)));

        store.checkExpiryRules("orders/");
        assertThatThrownBy(() -> store.checkExpiryRules("payments/")).hasMessageContaining("lifecycle rules [expire]");
        assertThatThrownBy(() -> store.checkExpiryRules("")).hasMessageContaining("lifecycle rules [expire]");
    }
}
