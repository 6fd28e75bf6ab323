package io.idgraph.node;

import static io.idgraph.cluster.api.RestoreRequest.END;
import static io.idgraph.node.RestoreFixture.URL;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;

import io.idgraph.cluster.api.BackupService;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** What clients and operators do to a cluster with an archive. Each change is archived on return. */
final class ArchiveScenes {
    static final RestoreRequest ALL = RestoreRequest.ofAll(URL);

    private ArchiveScenes() {}

    static RestoreRequest shopAt(long position) {
        return RestoreRequest.ofOne(URL, "shop", position, null, 0);
    }

    static RestoreRequest withYes(RestoreRequest plain) {
        return new RestoreRequest(URL, plain.tenant(), plain.to(), END, plain.as(), 0, 0, false, true);
    }

    /** Gives the last position. */
    static long add(RestoreFixture at, String tenant, String... people) {
        long position = 0;
        for (String person : people) {
            position = at.cluster
                    .write("n0", at.find(tenant), link(1, "login:" + person, "cookie:" + person))
                    .position(0);
        }
        settle(at);
        return position;
    }

    static void erase(RestoreFixture at, String tenant, String person) {
        at.cluster.write("n0", at.find(tenant), operator(Op.ERASE, "erase-" + person, 2, "login:" + person));
        settle(at);
    }

    static void delete(RestoreFixture at, String tenant) {
        at.cluster.call("n0", service -> service.deleteTenant(tenant));
        settle(at);
    }

    static List<String> served(RestoreFixture at, String tenant, String... people) {
        TenantEntry entry = at.find(tenant);
        return Stream.of(people)
                .filter(person -> at.cluster
                                .resolve("n0", entry, IdentityService.LATEST, "login:" + person)
                                .profiles()
                                .getFirst()
                        != null)
                .toList();
    }

    static void createKey(RestoreFixture at, String key) {
        at.cluster.world.await(
                at.cluster.administration("n0").createKey(KeyEntry.EVERY_TENANT, KeyHash.of(key), KeyScope.READ, ""),
                10_000);
        settle(at);
    }

    static void revoke(RestoreFixture at, String key) {
        at.cluster.world.await(
                at.cluster
                        .administration("n0")
                        .revokeKey(KeyEntry.EVERY_TENANT, KeyHash.of(key).id()),
                10_000);
        settle(at);
    }

    static boolean works(RestoreFixture at, String key) {
        return at.cluster.administration("n1").cachedKey(KeyHash.of(key)) != null;
    }

    static <T> T backups(RestoreFixture at, Function<BackupService, CompletableFuture<T>> call) {
        return at.cluster.world.await(call.apply(at.cluster.node("n0").backups()), 10_000);
    }

    /** Gives what it found. */
    static List<String> verify(RestoreFixture at, String url) {
        String job = "verify" + at.cluster.world.millis();
        JobProgress progress;
        do {
            progress = backups(at, service -> service.verify(job, url, TimeLimit.NONE));
        } while (!progress.done());
        return progress.failures();
    }

    static List<String> objects(RestoreFixture at, String partOfName) {
        return at.store().names().stream()
                .filter(name -> name.contains(partOfName))
                .toList();
    }

    static void settle(RestoreFixture at) {
        at.cluster.world.runFor(12_000);
    }
}
