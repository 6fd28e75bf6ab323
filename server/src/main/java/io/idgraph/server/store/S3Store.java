package io.idgraph.server.store;

import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.StoreException;
import io.idgraph.platform.StoreException.Kind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Objects under a prefix of a bucket. The service must honour {@code If-None-Match} on a PUT. */
final class S3Store implements BlockingStore {
    private static final int PRECONDITION_FAILED = 412;
    private static final int INSUFFICIENT_STORAGE = 507;
    private static final Set<String> FULL_CODES = Set.of("QuotaExceeded", "XMinioAdminBucketQuotaExceeded");

    private final String bucket;
    private final String prefix;
    private @Nullable S3Client client;

    /** The prefix is empty or ends in a slash. */
    S3Store(String bucket, String prefix) {
        this.bucket = bucket;
        this.prefix = prefix;
    }

    @Override
    public boolean create(String name, byte[] bytes) throws StoreException {
        var body = RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream");
        try {
            client().putObject(put -> put.bucket(bucket).key(prefix + name).ifNoneMatch("*"), body);
            return true;
        } catch (SdkException | UncheckedIOException e) {
            if (e instanceof S3Exception refusal && refusal.statusCode() == PRECONDITION_FAILED) {
                return false;
            }
            throw explain(e);
        }
    }

    @Override
    public byte[] get(String name) throws StoreException {
        try (var object = client().getObject(get -> get.bucket(bucket).key(prefix + name))) {
            byte[] bytes = object.readNBytes(ObjectStore.OBJECT_BYTES_MAX);
            // A connection that breaks must not pass for damage.
            Long length = object.response().contentLength();
            if (length != null && bytes.length < Math.min(length, ObjectStore.OBJECT_BYTES_MAX)) {
                throw new IOException("the connection broke");
            }
            return bytes;
        } catch (NoSuchKeyException _) {
            throw new StoreException(Kind.MISSING, name + " is missing");
        } catch (SdkException | IOException | UncheckedIOException e) {
            throw explain(e);
        }
    }

    @Override
    public List<String> list(String folder) throws StoreException {
        String within = prefix + folder;
        List<String> keys = new ArrayList<>();
        try {
            for (var page : client().listObjectsV2Paginator(
                            list -> list.bucket(bucket).prefix(within).delimiter("/"))) {
                page.contents().forEach(object -> keys.add(object.key()));
                page.commonPrefixes().forEach(child -> keys.add(child.prefix()));
            }
        } catch (SdkException | UncheckedIOException e) {
            throw explain(e);
        }
        return keys.stream()
                .map(key -> key.substring(within.length()))
                .filter(child -> !child.isEmpty())
                .toList();
    }

    @Override
    public void delete(String name) throws StoreException {
        try {
            client().deleteObject(delete -> delete.bucket(bucket).key(prefix + name));
        } catch (SdkException | UncheckedIOException e) {
            throw explain(e);
        }
    }

    /** Made at the first call, since that reads files and loads a thousand classes. */
    private synchronized S3Client client() throws StoreException {
        if (client == null) {
            try {
                client = connect();
            } catch (RuntimeException e) {
                throw new StoreException(
                        Kind.UNREACHABLE, "check AWS_REGION and AWS_ENDPOINT_URL on the node: " + firstClauseOf(e));
            }
        }
        return client;
    }

    /** Takes the endpoint, region and credentials from the SDK's usual variables and files. */
    private static S3Client connect() {
        // A node calls the instance's metadata address only if its operator has asked for that.
        SdkSystemSetting metadata = SdkSystemSetting.AWS_EC2_METADATA_DISABLED;
        if (System.getenv(metadata.environmentVariable()) == null) {
            System.getProperties().putIfAbsent(metadata.property(), "true");
        }
        // Many services lack a host name for each bucket, and the SDK's newer checksums. Objects have their own.
        return S3Client.builder()
                .forcePathStyle(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(Duration.ofSeconds(2))
                        .socketTimeout(Duration.ofSeconds(15)))
                .build();
    }

    /** A service's own message is left out: it may name the access key, and differs with each request. */
    private static StoreException explain(Exception e) {
        if (e instanceof S3Exception refusal) {
            String code = Objects.requireNonNullElse(
                    refusal.awsErrorDetails() == null
                            ? null
                            : refusal.awsErrorDetails().errorCode(),
                    "");
            boolean isFull = refusal.statusCode() == INSUFFICIENT_STORAGE || FULL_CODES.contains(code);
            return new StoreException(
                    isFull ? Kind.FULL : Kind.UNREACHABLE,
                    ("S3 answered " + refusal.statusCode() + " " + code).strip());
        }
        return new StoreException(Kind.UNREACHABLE, firstClauseOf(e));
    }

    /** The SDK goes on to describe each place where it looked. */
    private static String firstClauseOf(Exception e) {
        return String.valueOf(e.getMessage()).split(" from any of the providers| \\(SDK Attempt", 2)[0];
    }
}
