package dev.attest.s3;

import dev.attest.objectstore.MissingObjectException;
import dev.attest.objectstore.ObjectContent;
import dev.attest.objectstore.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The objects below one prefix of a bucket. The SDK repeats a throttled or failed request a few times. */
public final class S3Store implements ObjectStore {
    private static final long MIN_PART_BYTES = 8 << 20;
    private static final int MAX_PART_COUNT = 10_000;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final int NOT_IMPLEMENTED = 501;

    /** A socket's timeout does not cover a blocked write, so each attempt has this many timeouts in all. */
    private static final int TIMEOUTS_PER_ATTEMPT = 10;

    private interface Call<T> {
        T send(S3Client client) throws IOException;
    }

    private final String bucket;
    private final String root;
    private final Supplier<S3ClientBuilder> builders;
    private final Duration timeout;
    private @Nullable S3Client client;

    /** {@code uri} ends with a slash. {@code timeout} is the longest wait for a connection or for a byte of a response. */
    public S3Store(URI uri, Supplier<S3ClientBuilder> builders, Duration timeout) {
        bucket = uri.getAuthority();
        root = uri.getPath().substring(1);
        this.builders = builders;
        this.timeout = timeout;
    }

    /** The first request builds the client, which takes about a second and fails without a region. */
    private synchronized S3Client getClient() {
        if (client == null) {
            client = createBuilder().build();
            // Other servers than Amazon's rarely have a host name for each bucket, and some misread checksum trailers.
            if (client.serviceClientConfiguration().endpointOverride().isPresent()) {
                client.close();
                client = createBuilder()
                        .forcePathStyle(true)
                        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                        .build();
            }
        }
        return client;
    }

    private S3ClientBuilder createBuilder() {
        return builders.get()
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(timeout)
                        .socketTimeout(timeout))
                .overrideConfiguration(settings -> settings.addExecutionInterceptor(new ContentLengthCheck())
                        .apiCallAttemptTimeout(timeout.multipliedBy(TIMEOUTS_PER_ATTEMPT)));
    }

    @Override
    public void putObject(String key, ObjectContent content) throws IOException {
        var unused = send(
                "write",
                key,
                s3 -> content.getLength() > MIN_PART_BYTES
                        ? putParts(s3, root + key, content)
                        : s3.putObject(
                                request -> request.bucket(bucket).key(root + key),
                                createBody(content, 0, MIN_PART_BYTES)));
    }

    private Object putParts(S3Client s3, String key, ObjectContent content) {
        String uploadId = s3.createMultipartUpload(
                        request -> request.bucket(bucket).key(key))
                .uploadId();
        long partBytes = Math.max(MIN_PART_BYTES, content.getLength() / MAX_PART_COUNT + 1);
        try {
            List<CompletedPart> parts = new ArrayList<>();
            for (long position = 0; position < content.getLength(); position += partBytes) {
                int number = parts.size() + 1;
                String tag = s3.uploadPart(
                                request -> request.bucket(bucket)
                                        .key(key)
                                        .uploadId(uploadId)
                                        .partNumber(number),
                                createBody(content, position, partBytes))
                        .eTag();
                parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
            }
            return s3.completeMultipartUpload(request ->
                    request.bucket(bucket).key(key).uploadId(uploadId).multipartUpload(all -> all.parts(parts)));
        } catch (RuntimeException e) {
            try {
                abortUpload(s3, key, uploadId);
            } catch (SdkException abortFailure) {
                e.addSuppressed(abortFailure);
            }
            throw e;
        }
    }

    private static RequestBody createBody(ObjectContent content, long position, long maxLength) {
        long length = Math.min(maxLength, content.getLength() - position);
        return RequestBody.fromContentProvider(
                () -> content.openRange(position, length), length, "application/octet-stream");
    }

    private void abortUpload(S3Client s3, String key, String uploadId) {
        s3.abortMultipartUpload(request -> request.bucket(bucket).key(key).uploadId(uploadId));
    }

    @Override
    public InputStream openObject(String key, long position, long length) throws IOException {
        String range = "bytes=" + position + "-" + (position + length - 1);
        return send("read", key, s3 -> {
            try {
                return s3.getObject(
                        request -> request.bucket(bucket).key(root + key).range(range));
            } catch (NoSuchKeyException e) {
                throw new MissingObjectException(formatLocation(key));
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                    return InputStream.nullInputStream();
                }
                throw e;
            }
        });
    }

    @Override
    public SortedMap<String, Long> listObjects(String prefix) throws IOException {
        return send("list", prefix, s3 -> {
            SortedMap<String, Long> lengths = new TreeMap<>();
            boolean isComplete = false;
            for (ListObjectsV2Response page :
                    s3.listObjectsV2Paginator(request -> request.bucket(bucket).prefix(root + prefix))) {
                page.contents().forEach(object -> lengths.put(object.key().substring(root.length()), object.size()));
                isComplete = Boolean.FALSE.equals(page.isTruncated());
            }
            if (!isComplete) {
                throw new IOException("cannot list " + formatLocation(prefix)
                        + ": the last page has neither IsTruncated=false nor a continuation token");
            }
            return lengths;
        });
    }

    @Override
    public void deleteObject(String key) throws IOException {
        var unused = send(
                "delete",
                key,
                s3 -> s3.deleteObject(request -> request.bucket(bucket).key(root + key)));
    }

    @Override
    public void abortUploads(String prefix, Predicate<String> isSelected) throws IOException {
        var unused = send("abort the uploads below", prefix, s3 -> {
            List<MultipartUpload> uploads = s3
                    .listMultipartUploadsPaginator(
                            request -> request.bucket(bucket).prefix(root + prefix))
                    .uploads()
                    .stream()
                    .filter(upload -> isSelected.test(upload.key().substring(root.length())))
                    .toList();
            uploads.forEach(upload -> abortUpload(s3, upload.key(), upload.uploadId()));
            return uploads;
        });
    }

    @Override
    public void checkExpiryRules(String prefix) throws IOException {
        List<String> ruleIds = ExpiryRules.findCoveringRules(
                send("read the lifecycle rules of", prefix, this::fetchRules), root + prefix);
        if (!ruleIds.isEmpty()) {
            throw new IOException("the lifecycle rules " + ruleIds + " would delete or archive objects below "
                    + formatLocation(prefix) + ", which the latest snapshot can need at any age. Exclude that prefix");
        }
    }

    private List<LifecycleRule> fetchRules(S3Client s3) {
        try {
            return s3.getBucketLifecycleConfiguration(request -> request.bucket(bucket))
                    .rules();
        } catch (S3Exception e) {
            if (e.statusCode() == NOT_IMPLEMENTED
                    || (e.statusCode() == HttpStatusCode.NOT_FOUND
                            && "NoSuchLifecycleConfiguration"
                                    .equals(e.awsErrorDetails().errorCode()))) {
                return List.of();
            }
            throw e;
        }
    }

    private <T> T send(String action, String key, Call<T> call) throws IOException {
        try {
            return call.send(getClient());
        } catch (SdkException | UncheckedIOException e) {
            throw new IOException("cannot " + action + " " + formatLocation(key) + ": " + e.getMessage(), e);
        }
    }

    private String formatLocation(String key) {
        return "s3://" + bucket + "/" + root + key;
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.close();
        }
    }
}
