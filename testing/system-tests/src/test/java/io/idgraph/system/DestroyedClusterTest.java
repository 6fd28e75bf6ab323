package io.idgraph.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.ClusterInfo;
import io.idgraph.client.Event;
import io.idgraph.client.Export;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Keys;
import io.idgraph.client.Profile;
import io.idgraph.client.Restore;
import io.idgraph.client.Result;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** All nodes are killed under load, and a new cluster is made from nothing but the archive. */
@Tag("long")
class DestroyedClusterTest {
    private static final Duration MISSING_MAX = Duration.ofSeconds(15);
    private static final Duration HALF_OF_LOAD = Duration.ofSeconds(16);
    private static final Map<String, Integer> PARTITIONS = Map.of("whole", 1, "other", 1, "spread", 3);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private final List<String> jvmOptions = new ArrayList<>(SharedCluster.SHORT_LIVED_JVM);

    @Test
    void comesBackFromADirectory() throws Exception {
        destroyAndRestore(directory.resolve("archive").toString());
    }

    @Test
    void comesBackFromS3() throws Exception {
        try (var server = new S3Server(Files.createDirectory(directory.resolve("s3")))) {
            server.systemProperties().forEach((name, value) -> jvmOptions.add("-D" + name + "=" + value));
            destroyAndRestore("s3://" + S3Server.BUCKET + "/production");
        }
        try (Stream<Path> files = Files.walk(directory.resolve("old"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                assertThat(new String(Files.readAllBytes(file), ISO_8859_1).contains(S3Server.SECRET))
                        .as("the secret is in %s", file)
                        .isFalse();
            }
        }
    }

    private void destroyAndRestore(String url) throws Exception {
        List<Sender> senders = new ArrayList<>();
        Keys.Key kept;
        Keys.Key leaked;
        long destroyedAt;
        try (LocalCluster old = start("old")) {
            IdgraphClient client = old.client();
            PARTITIONS.forEach((name, partitions) -> {
                client.tenant(name).put(Map.of("partitions", partitions));
                senders.add(new Sender(name, clientOf(old).tenant(name)));
            });
            kept = client.tenant("whole").keys().create("read", "");
            leaked = client.tenant("whole").keys().create("read", "");
            List<CompletableFuture<Void>> load = senders.stream()
                    .map(sender -> CompletableFuture.runAsync(sender::run, Thread::startVirtualThread))
                    .toList();
            run("old", "backup", "set", url, "--keep", "36h");
            assertThat(run("old", "backup", "now").out()).contains("spread: snapshot at position");
            senders.forEach(Sender::askForExport);
            Thread.sleep(HALF_OF_LOAD);
            assertThat(run("old", "backup", "verify").out()).contains("The archive is sound.");
            assertThat(run("old", "backup", "status").out()).contains("keeping 36h", "spread");
            Thread.sleep(HALF_OF_LOAD);
            senders.forEach(sender -> sender.exported.join());
            revokeUntilArchived(leaked);

            senders.forEach(Sender::expectTheEnd);
            destroyedAt = System.nanoTime();
            IntStream.range(0, old.size())
                    .forEach(node -> old.process(node).orElseThrow().destroyForcibly());
            load.forEach(CompletableFuture::join);
        }

        try (LocalCluster fresh = start("new")) {
            IdgraphClient client = fresh.client();
            List<Restore.Result> results = client.restore(url).all().run();
            assertThat(results)
                    .hasSameSizeAs(senders)
                    .allMatch(result -> result.status().equals("restored"), "" + results);
            for (Sender sender : senders) {
                long position = results.stream()
                        .filter(result -> result.tenant().equals(sender.name))
                        .findAny()
                        .orElseThrow()
                        .position();
                sender.checkPrefix(client.tenant(sender.name), position, destroyedAt);
                sender.checkExport(client, url);
            }
            assertThat(withKey(fresh, kept).info().identifiers()).isPositive();
            assertThatThrownBy(() -> withKey(fresh, leaked).info())
                    .isInstanceOfSatisfying(
                            IdgraphException.class,
                            refusal -> assertThat(refusal.status()).isEqualTo(401));

            assertThat(client.backups().status().state()).isEqualTo("read_only");
            assertThat(client.cluster().problems())
                    .extracting(ClusterInfo.Problem::kind)
                    .contains("no_backup");
            run("new", "backup", "set", url);
            run("new", "backup", "now");
            run("new", "backup", "verify");
        }
    }

    /** The first answer says "not yet" if the archive is slow. */
    private void revokeUntilArchived(Keys.Key key) throws IOException {
        for (int tries = 1;
                !run("old", "keys", "revoke", "-t", "whole", key.keyId())
                        .json()
                        .path("archived")
                        .asBoolean();
                tries++) {
            assertThat(tries).isLessThan(20);
        }
    }

    private LocalCluster start(String name) throws IOException {
        LocalCluster cluster = LocalCluster.onFreePorts(directory.resolve(name), LocalCluster.FOUNDERS)
                .jvmOptions(_ -> jvmOptions);
        try {
            cluster.up(LocalCluster.FOUNDERS);
        } catch (IOException e) {
            cluster.down();
            throw e;
        }
        return cluster;
    }

    private Run run(String cluster, String... arguments) {
        return Run.of(Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory.resolve(cluster)))
                        .toArray(String[]::new))
                .succeeded();
    }

    /** It gives up soon after the nodes are gone. */
    private static IdgraphClient clientOf(LocalCluster cluster) {
        try {
            return IdgraphClient.builder(cluster.urls(), cluster.adminKey())
                    .retryFor(Duration.ofSeconds(12))
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Tenant withKey(LocalCluster cluster, Keys.Key key) {
        return IdgraphClient.builder(cluster.urls(), key.key()).build().tenant("whole");
    }

    /** One tenant's only writer, and its record of what the old cluster said. */
    private static final class Sender {
        private static final int PEOPLE_PER_BATCH = 20;

        private final String name;
        private final Tenant tenant;
        private final Random random = new Random(1);
        private final List<Person> people = new ArrayList<>();
        private volatile boolean isExportWanted;
        private volatile boolean isEndNear;
        private int batchesUntilExport = 20;
        private long exportedAt;
        private final CompletableFuture<Map<String, String>> exported = new CompletableFuture<>();

        /** Nothing links to a person again, so the ID lasts. */
        private record Person(String cookie, long position, long acknowledgedAt, String profileId) {}

        Sender(String name, Tenant tenant) {
            this.name = name;
            this.tenant = tenant;
        }

        /** It comes some batches after the snapshot, so that a restore to there needs the log. */
        void askForExport() {
            isExportWanted = true;
        }

        void expectTheEnd() {
            isEndNear = true;
        }

        void run() {
            try {
                for (int batch = 1; ; batch++) {
                    send(batch);
                    if (isExportWanted && --batchesUntilExport == 0) {
                        try (Export export = tenant.export()) {
                            exportedAt = export.asOf();
                            exported.complete(contentOf(export));
                        }
                    }
                }
            } catch (IdgraphException e) {
                exported.completeExceptionally(e);
                if (!isEndNear) {
                    throw e;
                }
            } finally {
                exported.completeExceptionally(new AssertionError(name + " stopped before its export"));
            }
        }

        void checkPrefix(Tenant restored, long position, long destroyedAt) {
            Map<String, String> ids = new HashMap<>();
            try (Export export = restored.export()) {
                export.forEach(
                        profile -> profile.identifiers().forEach(member -> ids.put(member, profile.profileId())));
            }
            Duration missing = Duration.ZERO;
            for (Person person : people.reversed()) {
                boolean isKept = person.position() <= position;
                assertThat(ids.get(person.cookie())).as("%s", person).isEqualTo(isKept ? person.profileId() : null);
                missing = isKept ? missing : Duration.ofNanos(destroyedAt - person.acknowledgedAt());
            }
            System.out.printf(
                    "%s: restored to %d of %d, %d ms missing%n",
                    name, position, people.getLast().position(), missing.toMillis());
            assertThat(missing).isLessThanOrEqualTo(MISSING_MAX);

            Result next = restored.send(List.of(Event.link(1, "cookie:next", "login:next")))
                    .getFirst();
            assertThat(next.position()).isGreaterThan(people.getLast().position());
            assertThat(people)
                    .extracting(Person::profileId)
                    .doesNotContain(
                            restored.resolve("cookie:next").orElseThrow().profileId());
        }

        void checkExport(IdgraphClient client, String url) {
            String copy = name + "-earlier";
            assertThat(client.restore(url).tenant(name).to(exportedAt).as(copy).run())
                    .extracting(Restore.Result::failure)
                    .containsOnlyNulls();
            try (Export export = client.tenant(copy).export()) {
                assertThat(contentOf(export)).isEqualTo(exported.join());
            }
        }

        /** New people, and then merges and splits among a few identifiers. */
        private void send(int batch) {
            List<String> cookies = IntStream.range(0, PEOPLE_PER_BATCH)
                    .mapToObj(i -> "cookie:p" + batch + "x" + i)
                    .toList();
            List<Event> events = new ArrayList<>();
            cookies.forEach(cookie -> events.add(Event.link(batch, cookie, cookie.replace("cookie:", "login:"))));
            for (int i = 0; i < PEOPLE_PER_BATCH; i++) {
                String[] pair = {"cookie:c" + random.nextInt(40), "cookie:d" + random.nextInt(40)};
                events.add(
                        i % 4 == 0
                                ? Event.link(batch, pair)
                                : Event.unlink("u" + batch + "x" + i, pair).at(batch));
            }
            List<Result> results = tenant.send(events);
            long now = System.nanoTime();
            assertThat(results).allMatch(Result::isSaved);
            List<Optional<Profile>> profiles = tenant.resolveAll(cookies, false);
            for (int i = 0; i < cookies.size(); i++) {
                people.add(new Person(
                        cookies.get(i),
                        results.get(i).position(),
                        now,
                        profiles.get(i).orElseThrow().profileId()));
            }
        }

        private static Map<String, String> contentOf(Export export) {
            Map<String, String> content = new HashMap<>();
            export.forEach(profile -> content.put(
                    profile.profileId(),
                    profile.version() + " "
                            + profile.identifiers().stream().sorted().toList()));
            return content;
        }
    }
}
