package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.Event;
import io.idgraph.client.Export;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Keys;
import io.idgraph.client.Result;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
@Timeout(300)
class RestoreCommandTest {
    @TempDir
    private Path folder;

    @Test
    void aLoneSnapshotComesBackUnderAnotherNameOnOtherShards() throws IOException {
        Tenant shop = SharedCluster.newTenant("restored-source", Map.of("max_profile_size", 500));
        long position = shop.send(links(0, 2_000)).getLast().position();
        String url = folder.resolve("lone").toString();
        Run.onSharedCluster("backup", "now", "-t", "restored-source", "-o", url).succeeded();

        Run again = Run.onSharedCluster("restore", url, "-t", "restored-source");
        assertThat(again.exitCode()).isOne();
        assertThat(again.err()).contains("exists");
        Run copy = Run.onSharedCluster(
                "restore", url, "-t", "restored-source", "--as", "restored-copy", "--partitions", "2");

        assertThat(copy.succeeded().out()).contains("restored-copy: restored through position " + position);
        assertThat(copy.err()).contains("lone snapshot").doesNotContain("send again");
        assertThat(profiles(SharedCluster.client().tenant("restored-copy"))).isEqualTo(profiles(shop));
        JsonNode shown = Run.onSharedCluster("tenant", "show", "restored-copy").json();
        assertThat(shown.get("shards")).hasSize(2);
        assertThat(shown.get("max_profile_size").intValue()).isEqualTo(500);
    }

    @Test
    void aWrongCommandSaysWhatIsWrong() {
        String url = folder.toString();
        assertThat(Run.onSharedCluster("restore", url).err()).contains("--all or -t");
        assertThat(Run.onSharedCluster("restore", url, "--all", "--to", "5").err())
                .contains("need one tenant");
        assertThat(Run.onSharedCluster("restore", url, "--all").err()).contains("no archive or snapshot at " + url);
        assertThat(Run.onSharedCluster("restore", url, "-t", "a", "--as", "A~").err())
                .contains("as must match");
        assertThat(Run.onSharedCluster("restore", url, "-t", "a", "--to", "0").err())
                .contains("to must be");
        assertThat(Run.onSharedCluster("restore", url, "-t", "a", "--partitions", "999")
                        .err())
                .contains("at most");
        assertThat(Run.onSharedCluster("restore", "ftp://archive", "--all").err())
                .contains("s3://");
    }

    @Test
    @Tag("long")
    void aClusterThatIsDestroyedComesBackWithItsIdsAndWithoutItsRevokedKeys() throws Exception {
        String url = folder.resolve("archive").toString();
        Set<String> profiles;
        Keys.Key kept;
        Keys.Key revoked;
        long position;
        try (LocalCluster lost = start("lost")) {
            IdgraphClient client = lost.client();
            Tenant shop = client.tenant("shop");
            shop.put(Map.of("partitions", 2));
            kept = shop.keys().create("read", "kept");
            revoked = shop.keys().create("read", "leaked");
            shop.send(links(0, 1_000));
            client.backups().set(url, null);
            assertThat(client.backups().now(null, null, _ -> {}).failures()).isEmpty();
            shop.keys().revoke(revoked.keyId());
            List<Event> erasure = List.of(Event.erase("ticket", "login:gone"));
            assertThat(shop.send(List.of(erasure.getFirst(), links(0, 1).getFirst())))
                    .extracting(Result::archived)
                    .containsExactly(false, null);
            while (!Boolean.TRUE.equals(shop.send(erasure).getFirst().archived())) {
                Thread.sleep(200);
            }

            position = shop.send(links(1_000, 2_000)).getLast().position();
            profiles = profiles(shop);
            while (!client.backups().status().keysArchived()
                    || !Long.valueOf(position)
                            .equals(client.backups()
                                    .status()
                                    .tenants()
                                    .getFirst()
                                    .archivedTo())) {
                Thread.sleep(200);
            }
            for (int node = 0; node < lost.size(); node++) {
                lost.kill(node);
            }
        }

        try (LocalCluster fresh = start("fresh")) {
            String dir = "--dir=" + folder.resolve("fresh");
            Run first = Run.of("restore", url, "--all", dir).succeeded();
            assertThat(first.out()).contains("shop: restored through position " + position + ", with 1 key");
            assertThat(first.err()).contains("shop: send again all erasures since 2");
            Run again = Run.of("restore", url, "--all", dir).succeeded();
            assertThat(again.out()).contains("restored earlier");
            assertThat(again.err()).contains("send again all its erasures");

            assertThat(profiles(fresh.client().tenant("shop"))).isEqualTo(profiles);
            assertThat(Run.of("tenant", "show", "shop", dir, "--key", kept.key())
                            .exitCode())
                    .isZero();
            assertThat(Run.of("tenant", "show", "shop", dir, "--key", revoked.key())
                            .err())
                    .contains("unauthorized");
            assertThat(Run.of("changes", "-t", "shop", "--after", "" + (position + 1), dir)
                            .err())
                    .contains("was lost");
        }
    }

    private LocalCluster start(String name) throws IOException {
        LocalCluster cluster = LocalCluster.onFreePorts(folder.resolve(name), LocalCluster.FOUNDERS)
                .jvmOptions(_ -> SharedCluster.SHORT_LIVED_JVM);
        cluster.up(LocalCluster.FOUNDERS);
        return cluster;
    }

    private static List<Event> links(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(i -> Event.link(1, "login:u" + i % 700, "cookie:c" + i))
                .toList();
    }

    private static Set<String> profiles(Tenant tenant) {
        Set<String> profiles = new TreeSet<>();
        try (Export export = tenant.export()) {
            export.forEach(profile ->
                    profiles.add(profile.profileId() + " " + profile.version() + new TreeSet<>(profile.identifiers())));
        }
        return profiles;
    }
}
