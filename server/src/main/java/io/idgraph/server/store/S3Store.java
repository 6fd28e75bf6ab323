package io.idgraph.server.store;

import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.ObjectStore.Draft;
import io.idgraph.platform.StoreException;
import io.idgraph.platform.StoreException.Kind;
import io.idgraph.server.store.S3Clients.Options;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.metrics.CoreMetric;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.metrics.MetricCollection;
import software.amazon.awssdk.metrics.MetricPublisher;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Objects under a prefix of a bucket. The service must honour {@code If-None-Match} on a PUT. A draft is a multipart upload
 * of one part, with a small object that has its name and ID. Listing the uploads themselves would need another right, and
 * not every service lists them by a prefix.
 */
final class S3Store implements BlockingStore {
    private static final int PRECONDITION_FAILED = 412;
    private static final int NOT_FOUND = 404;
    private static final Set<Integer> UNSUPPORTED = Set.of(405, 501);
    private static final int INSUFFICIENT_STORAGE = 507;
    private static final Set<String> FULL_CODES = Set.of("QuotaExceeded", "XMinioAdminBucketQuotaExceeded");

    private static final Options USUAL = new Options(Duration.ofSeconds(15), false);

    /** The wait for an answer begins while megabytes of such an upload may lie in the network's buffers. */
    private static final int LARGE_BYTES = 128 << 10;

    private static final Options ASKING = new Options(Duration.ofMinutes(2), true);
    private static final Options INSISTING = new Options(ASKING.silenceMax(), false);

    private static final String DRAFTS = "drafts/";

    /** Where the service has no multipart uploads, a draft's ID has its time. It is published by a PUT, which nothing aborts. */
    private static final Pattern PLAIN_ID = Pattern.compile("put-(\\d{1,18})-[0-9a-f-]{36}");

    /** A service refuses a request 15 minutes after it was signed. The rest is for slow uploads and wrong clocks. */
    private static final Duration PLAIN_LIFE = Duration.ofHours(1);

    private final String bucket;
    private final String prefix;
    private final S3Clients maker;
    private final Map<Options, S3Client> clients = new HashMap<>();
    /** The plain drafts that were opened here, and whose requests have not been sent. */
    private final Set<Draft> unsent = ConcurrentHashMap.newKeySet();

    private volatile boolean lacksMultipart;

    /** The prefix is empty or ends in a slash. */
    S3Store(S3Clients maker, String bucket, String prefix) {
        this.maker = maker;
        this.bucket = bucket;
        this.prefix = prefix;
    }

    @Override
    public boolean create(String name, byte[] bytes, Runnable onProgress) throws StoreException {
        return put(name, bytes, onProgress, new AtomicInteger());
    }

    private boolean put(String name, byte[] bytes, Runnable onProgress, AtomicInteger attempts) throws StoreException {
        MetricPublisher counter = new MetricPublisher() {
            @Override
            public void publish(MetricCollection call) {
                call.metricValues(CoreMetric.RETRY_COUNT).forEach(retries -> attempts.addAndGet(1 + retries));
            }

            @Override
            public void close() {}
        };
        try {
            upload(
                    bytes,
                    onProgress,
                    (client, body) -> client.putObject(
                            put -> put.bucket(bucket)
                                    .key(prefix + name)
                                    .ifNoneMatch("*")
                                    .overrideConfiguration(call -> call.addMetricPublisher(counter)),
                            body));
            return true;
        } catch (SdkException | UncheckedIOException e) {
            if (hasStatus(e, PRECONDITION_FAILED)) {
                return false;
            }
            throw explain(e);
        }
    }

    @Override
    public byte[] get(String name, Runnable onProgress) throws StoreException {
        try (var object = client(USUAL).getObject(get -> get.bucket(bucket).key(prefix + name))) {
            byte[] bytes = watched(object, onProgress).readNBytes(ObjectStore.OBJECT_BYTES_MAX);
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
        return listAfter(folder, "");
    }

    @Override
    public List<String> listAfter(String folder, String child) throws StoreException {
        String within = prefix + folder;
        List<String> keys = new ArrayList<>();
        try {
            for (var page : client(USUAL)
                    .listObjectsV2Paginator(list -> list.bucket(bucket)
                            .prefix(within)
                            .delimiter("/")
                            .startAfter(child.isEmpty() ? null : within + child))) {
                page.contents().forEach(object -> keys.add(object.key()));
                page.commonPrefixes().forEach(inner -> keys.add(inner.prefix()));
            }
        } catch (SdkException | UncheckedIOException e) {
            throw explain(e);
        }
        return keys.stream()
                .map(key -> key.substring(within.length()))
                .filter(one -> one.compareTo(child) > 0)
                .toList();
    }

    @Override
    public void delete(String name) throws StoreException {
        try {
            client(USUAL).deleteObject(delete -> delete.bucket(bucket).key(prefix + name));
        } catch (SdkException | UncheckedIOException e) {
            throw explain(e);
        }
    }

    @Override
    public Draft open(String name) throws StoreException {
        Draft draft = new Draft(name, beginUpload(name));
        if (PLAIN_ID.matcher(draft.id()).matches()) {
            unsent.add(draft);
        }
        try {
            create(markerOf(draft), (name + " " + draft.id()).getBytes(StandardCharsets.UTF_8), () -> {});
            return draft;
        } catch (StoreException failure) {
            // No pruner would find it, and a full bucket would get another with each retry.
            try {
                abort(draft);
            } catch (StoreException also) {
                failure.addSuppressed(also);
            }
            throw failure;
        }
    }

    private String beginUpload(String name) throws StoreException {
        try {
            if (!lacksMultipart) {
                return client(USUAL)
                        .createMultipartUpload(begin -> begin.bucket(bucket).key(prefix + name))
                        .uploadId();
            }
        } catch (SdkException | UncheckedIOException e) {
            noteIfUnsupported(e);
            if (!lacksMultipart) {
                throw explain(e);
            }
        }
        return "put-" + Instant.now().toEpochMilli() + "-" + UUID.randomUUID();
    }

    @Override
    public boolean publish(Draft draft, byte[] bytes, Runnable onProgress) throws StoreException {
        boolean isPlain = PLAIN_ID.matcher(draft.id()).matches();
        if (isPlain && !unsent.remove(draft)) {
            throw draft.aborted();
        }
        // The SDK repeats a request that got no answer, and the first may still be on its way.
        var attempts = new AtomicInteger();
        boolean isNew = isPlain ? put(draft.name(), bytes, onProgress, attempts) : complete(draft, bytes, onProgress);
        try {
            if (isPlain ? attempts.get() == 1 : isNew) {
                delete(markerOf(draft));
            } else {
                abort(draft);
            }
        } catch (StoreException _) {
            // It stays listed, so a pruner will end it.
        }
        return isNew;
    }

    @Override
    public List<Draft> drafts(String folder, Runnable onProgress) throws StoreException {
        List<Draft> drafts = new ArrayList<>();
        for (String marker : list(folder + DRAFTS)) {
            onProgress.run();
            try {
                String[] fields =
                        new String(get(folder + DRAFTS + marker, () -> {}), StandardCharsets.UTF_8).split(" ", 2);
                var draft = new Draft(fields[0], fields[fields.length - 1]);
                // Others may have put objects there too.
                if (markerOf(draft).equals(folder + DRAFTS + marker)) {
                    drafts.add(draft);
                }
            } catch (StoreException e) {
                if (e.kind() != Kind.MISSING) {
                    throw e;
                }
            }
        }
        return drafts;
    }

    @Override
    public void abort(Draft draft) throws StoreException {
        Matcher plain = PLAIN_ID.matcher(draft.id());
        if (!plain.matches()) {
            abortUpload(draft);
        } else if (!unsent.remove(draft)
                && Instant.ofEpochMilli(Long.parseLong(plain.group(1)))
                        .plus(PLAIN_LIFE)
                        .isAfter(Instant.now())) {
            throw new StoreException(
                    Kind.UNREACHABLE,
                    "the service has no multipart uploads, so its request must expire, which takes an hour");
        }
        delete(markerOf(draft));
    }

    private void abortUpload(Draft draft) throws StoreException {
        try {
            client(USUAL)
                    .abortMultipartUpload(abort ->
                            abort.bucket(bucket).key(prefix + draft.name()).uploadId(draft.id()));
        } catch (SdkException | UncheckedIOException e) {
            if (!hasStatus(e, NOT_FOUND)) {
                throw explain(e);
            }
        }
    }

    private boolean complete(Draft draft, byte[] bytes, Runnable onProgress) throws StoreException {
        String key = prefix + draft.name();
        try {
            String tag = upload(
                            bytes,
                            onProgress,
                            (client, body) -> client.uploadPart(
                                    part -> part.bucket(bucket)
                                            .key(key)
                                            .uploadId(draft.id())
                                            .partNumber(1),
                                    body))
                    .eTag();
            onProgress.run();
            var part = CompletedPart.builder().partNumber(1).eTag(tag).build();
            client(USUAL)
                    .completeMultipartUpload(end -> end.bucket(bucket)
                            .key(key)
                            .uploadId(draft.id())
                            .ifNoneMatch("*")
                            .multipartUpload(whole -> whole.parts(part)));
            return true;
        } catch (SdkException | UncheckedIOException e) {
            if (hasStatus(e, PRECONDITION_FAILED)) {
                return false;
            }
            noteIfUnsupported(e);
            throw hasStatus(e, NOT_FOUND) ? draft.aborted() : explain(e);
        }
    }

    /** A service may begin multipart uploads, and yet lack the condition on their completion. */
    private void noteIfUnsupported(RuntimeException e) {
        if (e instanceof S3Exception refusal && UNSUPPORTED.contains(refusal.statusCode())) {
            lacksMultipart = true;
        }
    }

    /** Some services' IDs are too long for a name. */
    private static String markerOf(Draft draft) {
        return draft.folder()
                + DRAFTS
                + UUID.nameUUIDFromBytes((draft.name() + " " + draft.id()).getBytes(StandardCharsets.UTF_8));
    }

    private static boolean hasStatus(RuntimeException e, int status) {
        return e instanceof S3Exception refusal && refusal.statusCode() == status;
    }

    /**
     * The JDK drops the body of a refusal that comes instead of {@code 100 Continue}, and with it the code. The upload is
     * then sent without asking first. It must not begin so, since a service that hangs up on it gives not even a status.
     */
    private <T> T upload(byte[] bytes, Runnable onProgress, BiFunction<S3Client, RequestBody, T> call)
            throws StoreException {
        var body = RequestBody.fromContentProvider(
                () -> watched(new ByteArrayInputStream(bytes), onProgress), bytes.length, "application/octet-stream");
        boolean isLarge = bytes.length >= LARGE_BYTES;
        try {
            return call.apply(client(isLarge ? ASKING : USUAL), body);
        } catch (S3Exception refusal) {
            if (!isLarge || !codeOf(refusal).isEmpty() || refusal.statusCode() == PRECONDITION_FAILED) {
                throw refusal;
            }
            try {
                return call.apply(client(INSISTING), body);
            } catch (SdkClientException | UncheckedIOException _) {
                throw refusal;
            }
        }
    }

    /** Made at the first call, since that reads files and loads a thousand classes. */
    private synchronized S3Client client(Options options) throws StoreException {
        S3Client client = clients.get(options);
        if (client == null) {
            try {
                client = maker.connect(options);
            } catch (IOException | GeneralSecurityException e) {
                throw new StoreException(Kind.UNREACHABLE, "check AWS_CA_BUNDLE on the node: " + firstClauseOf(e));
            } catch (RuntimeException e) {
                throw new StoreException(
                        Kind.UNREACHABLE, "check AWS_REGION and AWS_ENDPOINT_URL on the node: " + firstClauseOf(e));
            }
            clients.put(options, client);
        }
        return client;
    }

    private static InputStream watched(InputStream bytes, Runnable onProgress) {
        return new FilterInputStream(bytes) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                onProgress.run();
                return super.read(into, offset, length);
            }
        };
    }

    /** A service's own message is left out: it may name the access key, and differs with each request. */
    private static StoreException explain(Exception e) {
        if (e instanceof S3Exception refusal) {
            String code = codeOf(refusal);
            if (code.equals("InvalidObjectState")) {
                return new StoreException(
                        Kind.COLD, "an object is in a cold storage class, and must be fetched back from there");
            }
            boolean isFull = refusal.statusCode() == INSUFFICIENT_STORAGE || FULL_CODES.contains(code);
            return new StoreException(
                    isFull ? Kind.FULL : Kind.UNREACHABLE,
                    ("S3 answered " + refusal.statusCode() + " " + code).strip());
        }
        return new StoreException(Kind.UNREACHABLE, firstClauseOf(e));
    }

    private static String codeOf(S3Exception refusal) {
        return Optional.ofNullable(refusal.awsErrorDetails())
                .map(AwsErrorDetails::errorCode)
                .orElse("");
    }

    /** The SDK goes on to describe each place where it looked. */
    private static String firstClauseOf(Exception e) {
        return String.valueOf(e.getMessage()).split(" from any of the providers| \\(SDK Attempt", 2)[0];
    }
}
