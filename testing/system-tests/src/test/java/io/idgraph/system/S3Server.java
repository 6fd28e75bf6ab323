package io.idgraph.system;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.idgraph.platform.system.FreePorts;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A real SeaweedFS on loopback, with one bucket. A test that needs it is skipped where {@code weed} is not on the path. */
final class S3Server implements AutoCloseable {
    static final String BUCKET = "backups";
    static final String SECRET = "a-secret-of-the-tests";

    private static final String ACCESS_KEY = "tests";
    private static final Duration START_TIME = Duration.ofMinutes(3);

    private final int port = FreePorts.claim();
    private final Process process;

    S3Server(Path directory) throws IOException, InterruptedException {
        assumeTrue(isInstalled(), "SeaweedFS is not installed");
        Path identities = Files.writeString(directory.resolve("s3.json"), """
                {"identities": [{"name": "tests", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(ACCESS_KEY, SECRET));
        List<String> command = new ArrayList<>(List.of(
                "weed",
                "server",
                "-ip=127.0.0.1",
                "-dir=" + directory,
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=100",
                "-volume.max=50",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=" + identities,
                "-s3.port=" + port,
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock"));
        for (String part : List.of("master.port", "volume.port", "filer.port")) {
            command.add("-" + part + "=" + FreePorts.claim());
        }
        for (String part : List.of("master", "volume", "filer", "s3")) {
            command.add("-" + part + ".port.grpc=" + FreePorts.claim());
        }
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("weed.log").toFile())
                .start();
        try {
            awaitBucket();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** They outrank the environment, so that a client looks for no other endpoint and no other credentials. */
    Map<String, String> systemProperties() {
        return Map.of(
                "aws.endpointUrlS3",
                endpoint(),
                "aws.region",
                Region.US_EAST_1.id(),
                "aws.accessKeyId",
                ACCESS_KEY,
                "aws.secretAccessKey",
                SECRET,
                "aws.disableEc2Metadata",
                "true");
    }

    int port() {
        return port;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private String endpoint() {
        return "http://127.0.0.1:" + port;
    }

    private static boolean isInstalled() {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, "weed")));
    }

    /** The server listens before it can store anything. */
    private void awaitBucket() throws InterruptedException {
        Instant deadline = Instant.now().plus(START_TIME);
        try (S3Client client = S3Client.builder()
                .endpointOverride(URI.create(endpoint()))
                .region(Region.US_EAST_1)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET)))
                .build()) {
            while (true) {
                try {
                    if (client.listBuckets().buckets().isEmpty()) {
                        client.createBucket(create -> create.bucket(BUCKET));
                    }
                    client.putObject(put -> put.bucket(BUCKET).key("ready"), RequestBody.fromString("ready"));
                    return;
                } catch (SdkException notYet) {
                    if (!process.isAlive() || Instant.now().isAfter(deadline)) {
                        throw notYet;
                    }
                    Thread.sleep(200);
                }
            }
        }
    }
}
