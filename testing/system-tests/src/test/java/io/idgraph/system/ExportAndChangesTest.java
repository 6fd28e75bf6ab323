package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Change;
import io.idgraph.client.Event;
import io.idgraph.client.Export;
import io.idgraph.client.Tenant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
@Timeout(180)
class ExportAndChangesTest {
    private static final int COOKIES = 20_000;
    private static final int EVENTS_PER_PHASE = 15_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aCopyTakenUnderLoadAndKeptUpByChangesEqualsTheLiveGraph(int partitions) throws InterruptedException {
        Tenant tenant = SharedCluster.newTenant("copy-" + partitions, Map.of("partitions", partitions));
        AtomicBoolean stop = new AtomicBoolean();
        CompletableFuture<Void> load =
                CompletableFuture.runAsync(() -> churn(tenant, stop), Thread::startVirtualThread);
        Copy copy;
        try {
            while (tenant.position() < EVENTS_PER_PHASE && !load.isDone()) {
                Thread.sleep(10);
            }
            copy = new Copy(tenant);
            long exportedAt = copy.position;
            while (copy.position < exportedAt + EVENTS_PER_PHASE && !load.isDone()) {
                copy.follow(Duration.ofSeconds(1));
            }
        } finally {
            stop.set(true);
        }
        load.join();
        boolean behind = true;
        while (behind) {
            behind = copy.follow(Duration.ZERO);
        }

        assertThat(copy.kindsSeen).containsExactly("created", "grown", "merged", "split");
        assertThat(copy.profileOf).isEqualTo(new Copy(tenant).profileOf);
        List<String> sample = copy.profileOf.keySet().stream().limit(1_000).toList();
        assertThat(tenant.resolveAll(sample, false))
                .extracting(profile -> profile.orElseThrow().profileId())
                .isEqualTo(sample.stream().map(copy.profileOf::get).toList());
    }

    /** Links and unlinks neighbours on a line, so that profiles keep merging and splitting. */
    private static void churn(Tenant tenant, AtomicBoolean stop) {
        Random random = new Random(1);
        for (long ts = 1; !stop.get(); ) {
            List<Event> batch = new ArrayList<>();
            for (; batch.size() < 500; ts++) {
                int left = random.nextInt(COOKIES);
                String[] pair = {"cookie:c" + left, "cookie:c" + (left + 1)};
                batch.add(random.nextInt(3) == 0 ? Event.unlink("u" + ts, pair).at(ts) : Event.link(ts, pair));
            }
            tenant.send(batch);
        }
    }

    /** What a warehouse would keep: each identifier's profile ID. */
    private static final class Copy {
        final Map<String, String> profileOf = new HashMap<>();
        final Set<String> kindsSeen = new TreeSet<>();
        final Tenant tenant;
        long position;

        Copy(Tenant tenant) {
            this.tenant = tenant;
            try (Export export = tenant.export()) {
                position = export.asOf();
                export.forEach(profile -> profile.identifiers()
                        .forEach(identifier -> assertThat(profileOf.put(identifier, profile.profileId()))
                                .isNull()));
            }
        }

        boolean follow(Duration wait) {
            List<Change> changes = tenant.changes(position, wait);
            for (Change change : changes) {
                profileOf.putAll(change.moved());
                kindsSeen.add(change.kind());
                position = change.position();
            }
            return !changes.isEmpty();
        }
    }
}
