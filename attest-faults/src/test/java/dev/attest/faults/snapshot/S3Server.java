package dev.attest.faults.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** A SeaweedFS server on loopback, with one bucket. {@code .ci/run} installs it. */
final class S3Server implements AutoCloseable {
    static final String BUCKET = "attest";
    static final String ACCESS_KEY = "test-access-key";
    static final String SECRET_KEY = "test-secret-key";

    private static final Path EXECUTABLE = Path.of(System.getProperty("user.home"), ".cache/attest/seaweedfs/bin/weed");

    private final int port = FreePorts.choosePort();
    private final ChildProcess process;
    private final S3Client client;

    /** Skips the test if the server is not installed, unless {@code s3.isRequired} is set. */
    S3Server(Path directory) throws IOException {
        assumeTrue(Files.isExecutable(EXECUTABLE) || Boolean.getBoolean("s3.isRequired"), EXECUTABLE + " exists");
        assertThat(EXECUTABLE).isExecutable();
        System.setProperty("aws.disableEc2Metadata", "true");
        Path identities =
                Files.writeString(directory.resolve("identities.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}""".formatted(ACCESS_KEY, SECRET_KEY));
        List<String> command = new ArrayList<>(List.of(
                EXECUTABLE.toString(),
                "server",
                "-dir=" + Files.createDirectories(directory.resolve("data")),
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=4096",
                "-volume.max=64",
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3",
                "-s3.config=" + identities,
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-s3.port.iceberg=0",
                "-s3.port=" + port,
                "-s3.port.grpc=" + FreePorts.choosePort()));
        for (String service : List.of("master", "volume", "filer")) {
            command.add("-" + service + ".port=" + FreePorts.choosePort());
            command.add("-" + service + ".port.grpc=" + FreePorts.choosePort());
        }
        process = new ChildProcess(command, Map.of(), directory.resolve("weed.log"), ChildProcess.Lifetime.ATTACHED)
                .start();
        client = createClientBuilder(port)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .build();
        await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(() -> client.listBuckets() != null);
        client.createBucket(request -> request.bucket(BUCKET));
        // For its first 15 s, the server delays the writes that need a volume.
        for (String key : List.of("first-probe", "second-probe")) {
            client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(new byte[1 << 20]));
        }
    }

    /** Configures a client that contacts nothing but {@code loopbackPort}. */
    static S3ClientBuilder createClientBuilder(int loopbackPort) {
        return S3Client.builder()
                .endpointOverride(URI.create("http://127.0.0.1:" + loopbackPort))
                .region(Region.US_EAST_1)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)));
    }

    int getPort() {
        return port;
    }

    S3Client getClient() {
        return client;
    }

    @Override
    public void close() {
        client.close();
        process.close();
    }
}
