package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.ObjectStore.Draft;
import io.idgraph.platform.StoreException;
import io.idgraph.platform.StoreException.Kind;
import io.idgraph.platform.system.SystemLoop;
import io.idgraph.server.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

/** The real stores keep the promises on which the archive rests. */
class ObjectStoresTest {
    /** More than one page of an S3 listing. */
    private static final int MANY = 1_100;

    @AutoClose
    private final SystemLoop loop = new SystemLoop();

    private final Stores stores = new Stores(loop);

    @TempDir
    private Path directory;

    @Test
    void aDirectoryKeepsThePromisesAndHidesItsFiles() throws IOException {
        ObjectStore store = stores.open("file://" + directory.resolve("archive"));

        keepsThePromises(store);

        assertThat(Files.getPosixFilePermissions(directory.resolve("archive/a/large")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        Files.writeString(directory.resolve("file"), "");
        assertThat(failureOf(() -> stores.open(directory + "/file/below").create("a", new byte[1])))
                .hasMessage("Not a directory");
        assertThat(failureOf(() -> stores.open(directory + "/file").list(""))).hasMessage("Not a directory");
    }

    @Test
    void theFolderOfAFailedUploadGoesOnceItHasNoDraft() throws IOException {
        ObjectStore store = stores.open(directory.toString());
        List<String> folders = List.of("abandoned/", "busy/", "empty/");
        for (String folder : folders) {
            Files.createDirectory(directory.resolve(folder));
        }
        Files.createFile(directory.resolve("busy/.draft-1"));
        Files.setLastModifiedTime(Files.createFile(directory.resolve("abandoned/.draft-1")), FileTime.fromMillis(0));

        folders.forEach(folder -> assertThat(await(() -> store.list(folder))).isEmpty());

        assertThat(await(() -> store.list(""))).containsExactly("busy/");
    }

    @Test
    @Tag("long")
    @RestoreSystemProperties
    void s3KeepsThePromisesAndNamesItsFaults() throws Exception {
        ObjectStore store = stores.open("s3://" + S3Server.BUCKET + "/some/prefix");
        try (var server = new S3Server(directory)) {
            server.systemProperties().forEach(System::setProperty);

            keepsThePromises(store);

            assertThat(await(() -> stores.open("s3://" + S3Server.BUCKET).list("some/")))
                    .containsExactly("prefix/");
            assertThat(failureOf(() -> stores.open("s3://no-such-bucket").get("a")))
                    .hasMessage("S3 answered 404 NoSuchBucket");
            System.setProperty("aws.secretAccessKey", "wrong");
            assertThat(failureOf(() ->
                            stores.open("s3://" + S3Server.BUCKET + "/other").get("a")))
                    .hasMessage("S3 answered 403 SignatureDoesNotMatch");
        }
        assertThat(failureOf(() -> store.get("a/large")).kind()).isEqualTo(Kind.UNREACHABLE);
    }

    /** The requests are those that store the part, and that complete the upload. */
    @ParameterizedTest
    @ValueSource(strings = {"PUT .*partNumber=.*", "POST .*uploadId=.*"})
    @Tag("long")
    @RestoreSystemProperties
    void aRequestThatIsHeldBackUntilItsDraftIsAbortedStoresNothing(String request) throws Exception {
        try (var server = new S3Server(directory);
                var proxy = new HoldingProxy(server.port(), request)) {
            server.systemProperties().forEach(System::setProperty);
            System.setProperty("aws.endpointUrlS3", proxy.url());
            ObjectStore store = stores.open("s3://" + S3Server.BUCKET);
            Draft draft = await(() -> store.open("a/late"));
            CompletableFuture<Boolean> upload = start(() -> store.publish(draft, new byte[100]));
            proxy.awaitRequest();

            await(() -> store.drafts("a/")).forEach(listed -> await(() -> store.abort(listed)));
            proxy.release();

            assertThat(failureOf(() -> upload)).hasMessageContaining("aborted");
            assertThat(await(() -> store.list("a/"))).doesNotContain("late");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "relative", "gs://bucket", "s3://", "s3://key:hunter2@bucket", "s3://bucket/a/../b"})
    void aUrlThatNamesNoStoreIsRefusedWithoutBeingShown(String url) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> stores.open(url))
                .withMessage("an archive's URL is an absolute path or s3://BUCKET/PREFIX, and has no credentials");
    }

    private void keepsThePromises(ObjectStore store) {
        assertThat(await(() -> store.list(""))).isEmpty();
        byte[] large = new byte[20 << 20];
        new SplittableRandom(1).nextBytes(large);
        assertThat(await(() -> store.create("a/large", large))).isTrue();
        assertThat(await(() -> store.create("a/large", new byte[1]))).isFalse();
        assertThat(await(() -> store.create("a/large", large))).isFalse();
        assertThat(await(() -> store.get("a/large"))).isEqualTo(large);
        assertThat(failureOf(() -> store.get("a/none")).kind()).isEqualTo(Kind.MISSING);
        assertThat(failureOf(() -> store.get("a/../../outside")).kind()).isEqualTo(Kind.DAMAGED);

        List<CompletableFuture<Boolean>> rivals = IntStream.range(0, 12)
                .mapToObj(i -> start(() -> store.create("a/b/claim", new byte[] {(byte) i})))
                .toList();
        List<Integer> winners =
                IntStream.range(0, 12).filter(i -> rivals.get(i).join()).boxed().toList();
        assertThat(winners).containsExactly((int) await(() -> store.get("a/b/claim"))[0]);
        assertThat(await(() -> store.list("a/"))).containsExactly("b/", "large");

        await(() -> store.delete("a/b/claim"));
        await(() -> store.delete("a/b/claim"));
        assertThat(await(() -> store.list("a/b/"))).isEmpty();

        draftsCanBeAborted(store, large);

        List<String> names =
                IntStream.range(0, MANY).mapToObj("%04d"::formatted).toList();
        for (int from = 0; from < MANY; from += 50) {
            names.subList(from, from + 50).stream()
                    .map(name -> start(() -> store.create("many/" + name, new byte[1])))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(await(() -> store.list("many/"))).isEqualTo(names);
        assertThat(await(() -> store.listAfter("many/", "0049"))).isEqualTo(names.subList(50, MANY));
        assertThat(await(() -> store.listAfter("many/", "109"))).isEqualTo(names.subList(1_090, MANY));
    }

    private void draftsCanBeAborted(ObjectStore store, byte[] large) {
        Draft aborted = await(() -> store.open("a/c/aborted"));
        Draft published = await(() -> store.open("a/c/d/published"));
        Draft rival = await(() -> store.open("a/c/d/published"));
        assertThat(await(() -> store.drafts("a/"))).containsExactlyInAnyOrder(aborted, published, rival);
        assertThat(await(() -> store.drafts("other/"))).isEmpty();
        assertThat(await(() -> store.list("a/c/"))).isEmpty();

        await(() -> store.abort(aborted));
        await(() -> store.abort(aborted));
        assertThat(failureOf(() -> store.publish(aborted, large))).hasMessageContaining("aborted");
        assertThat(await(() -> store.publish(published, large))).isTrue();
        assertThat(await(() -> store.publish(rival, new byte[1]))).isFalse();
        await(() -> store.abort(published));

        assertThat(await(() -> store.get("a/c/d/published"))).isEqualTo(large);
        assertThat(await(() -> store.list("a/c/"))).containsExactly("d/");
        assertThat(await(() -> store.drafts("a/"))).isEmpty();
    }

    private <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(call, loop).thenCompose(future -> future);
    }

    private <T> T await(Supplier<CompletableFuture<T>> call) {
        return start(call).join();
    }

    private <T> StoreException failureOf(Supplier<CompletableFuture<T>> call) {
        return (StoreException) catchThrowable(() -> await(call)).getCause();
    }
}
