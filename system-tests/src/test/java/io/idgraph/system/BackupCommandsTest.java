package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.idgraph.client.Event;
import io.idgraph.client.Export;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Progress;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
@Timeout(180)
class BackupCommandsTest {
    @TempDir
    private Path folder;

    @Test
    void aTenantIsBackedUpDeletedAndRestoredWithOtherPartitions() throws IOException {
        Tenant shop = SharedCluster.newTenant("saved-shop", Map.of("partitions", 2, "max_profile_size", 5_000));
        // Over one frame of records, and a giant, which the home keeps.
        shop.send(IntStream.range(0, 4_000)
                .mapToObj(i -> Event.link(1, "login:" + i + "x".repeat(300), "cookie:c" + i))
                .toList());
        shop.send(IntStream.range(0, 2_000)
                .mapToObj(i -> Event.link(1, "cookie:g" + i, "cookie:g" + (i + 1)))
                .toList());
        Set<String> profiles = profiles(shop);
        String file = folder.resolve("shop.backup").toString();

        assertThat(Run.onSharedCluster("backup", "-t", "saved-shop", "-o", file)
                        .succeeded()
                        .err())
                .contains("10,001 identifiers");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(Path.of(file))))
                .isEqualTo("rw-------");
        assertThat(Run.onSharedCluster("restore", file, "-t", "saved-shop").err())
                .contains("already");
        assertThat(Run.onSharedCluster("tenant", "delete", "saved-shop", "--confirm", "shop")
                        .exitCode())
                .isNotZero();
        Run.onSharedCluster("tenant", "delete", "saved-shop", "--confirm", "saved-shop")
                .succeeded();
        Run restore = Run.onSharedCluster("restore", file, "-t", "saved-shop", "--partitions", "3");

        assertThat(restore.json().get("shards")).hasSize(3);
        assertThat(restore.json().get("max_profile_size").intValue()).isEqualTo(5_000);
        assertThat(restore.err()).contains("Erasures made since then must be sent again");
        assertThat(profiles(shop)).isEqualTo(profiles);
    }

    @Test
    void anyFlippedByteOrCutIsRefused() throws IOException {
        Tenant tenant = SharedCluster.newTenant("tiny-backup", Map.of());
        tenant.send(List.of(Event.link(1, "login:ada", "cookie:a")));
        Path file = folder.resolve("tiny.backup");
        tenant.backup(file, Progress.NONE);
        byte[] whole = Files.readAllBytes(file);
        Run.of("restore", "--verify", file.toString()).succeeded();

        Tenant never = SharedCluster.client().tenant("never-restored");
        for (int i = 0; i < whole.length; i++) {
            byte[] flipped = whole.clone();
            flipped[i] ^= 0x10;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, i), Arrays.copyOf(whole, whole.length + 1))) {
                Files.write(file, damaged);
                assertThatIOException().isThrownBy(() -> never.restore(file, null, Progress.NONE));
            }
        }
        assertThat(Run.onSharedCluster("restore", file.toString(), "-t", "never-restored")
                        .err())
                .contains("damaged");
        assertThat(Run.onSharedCluster("tenant", "show", "never-restored").err())
                .contains("unknown_tenant");
    }

    @Test
    void anInterruptedBackupBeginsAgainAndNeverReplacesAGoodFile() throws IOException {
        Path good = folder.resolve("good.backup");
        SharedCluster.newTenant("interrupted", Map.of()).backup(good, Progress.NONE);
        byte[] whole = Files.readAllBytes(good);
        var cutsLeft = new AtomicInteger(2);
        HttpServer flaky =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody()
                                .write(whole, 0, whole.length - (cutsLeft.getAndDecrement() > 0 ? 1 : 0));
                    }
                });
        flaky.start();
        try {
            Tenant tenant = IdgraphClient.builder(
                            List.of(URI.create(
                                    "http://127.0.0.1:" + flaky.getAddress().getPort())),
                            "key")
                    .routeToLeaders(false)
                    .build()
                    .tenant("interrupted");
            tenant.backup(good, Progress.NONE);
            assertThat(cutsLeft).hasValue(-1);

            cutsLeft.set(Integer.MAX_VALUE);
            assertThatThrownBy(() -> tenant.backup(good, Progress.NONE)).hasMessageContaining("interrupted");
        } finally {
            flaky.stop(0);
        }
        assertThat(good).hasBinaryContent(whole);
        assertThat(folder.toFile().list()).containsExactly("good.backup");
    }

    private static Set<String> profiles(Tenant tenant) {
        Set<String> profiles = new HashSet<>();
        try (Export export = tenant.export()) {
            export.forEach(profile -> profiles.add(
                    profile.profileId() + " " + profile.version() + " " + new TreeSet<>(profile.identifiers())));
        }
        return profiles;
    }
}
