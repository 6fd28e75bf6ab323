package io.idgraph.node;

import static io.idgraph.node.ArchiveScenes.ALL;
import static io.idgraph.node.ArchiveScenes.add;
import static io.idgraph.node.ArchiveScenes.delete;
import static io.idgraph.node.ArchiveScenes.erase;
import static io.idgraph.node.ArchiveScenes.objects;
import static io.idgraph.node.ArchiveScenes.served;
import static io.idgraph.node.ArchiveScenes.settle;
import static io.idgraph.node.ArchiveScenes.shopAt;
import static io.idgraph.node.ArchiveScenes.withYes;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Futures;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What has reached the archive's log counts, even if the snapshots or the removals lag behind it. */
class LogAloneTest {
    private final RestoreFixture source = new RestoreFixture();

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true"})
    void aTenantWithoutASnapshotComesBackFromItsLog(int partitions, boolean isRemade) {
        source.archive();
        if (isRemade) {
            source.tenant("shop", 1);
            delete(source, "shop");
        }
        source.store().refuse(name -> name.contains("/tenants/"));
        TenantEntry shop = source.tenant("shop", partitions);
        source.cluster.write("n0", shop, RestoreFixture.history(0, 200));
        long early = add(source, "shop", "ada", "bob");
        erase(source, "shop", "ada");

        RestoreFixture target = source.elsewhere();
        TenantEntry copy = target.restore(ALL);
        assertThat(target.export(copy)).isEqualTo(source.export(shop));
        assertThat(target.describe(copy).position()).isGreaterThan(early + 8_000_000_000L);

        RestoreFixture other = source.elsewhere();
        other.restore(shopAt(early));
        assertThat(served(other, "shop", "ada", "bob")).containsExactly("bob");
    }

    @Test
    void butNotIfTheLogLacksItsBirth() {
        source.archive();
        source.store().refuse(name -> name.contains("/tenants/"));
        source.tenant("shop", 1);
        add(source, "shop", "ada");
        objects(source, "/log/").forEach(source.store()::lose);
        add(source, "shop", "bob");

        assertThat(source.elsewhere().failureOf(withYes(ALL))).contains("no finished snapshot");
    }

    @Test
    void aSnapshotThatIsLongInComingIsListed() {
        source.archive();
        source.store().setDelayMillisMax(3_000);
        IntStream.range(0, 200).forEach(i -> source.tenant("t" + i, 1));
        source.cluster.world.runFor(40_000);

        assertThat(Stream.of("n0", "n1", "n2")
                        .flatMap(node -> source.cluster.node(node).problems().stream())
                        .toList()
                        .toString())
                .contains("waited for a snapshot");
    }

    @ParameterizedTest
    @CsvSource({"1, false, false", "3, false, false", "1, true, false", "1, false, true", "1, true, true"})
    void anEarlierPositionLacksThoseWhomOnlyTheLogOrASnapshotErased(
            int partitions, boolean takesSnapshot, boolean isByHeir) {
        source.tenant("shop", partitions);
        long early = add(source, "shop", "ada", "bob", "cyd");
        source.archive();
        RestoreFixture last = isByHeir ? source.elsewhere() : source;
        if (isByHeir) {
            last.restore(ALL);
            last.archive();
        }
        erase(last, "shop", "ada");
        last.store().refuse(name -> name.contains("/removals/"));
        erase(last, "shop", "bob");
        if (takesSnapshot) {
            Futures.detach(last.beginSnapshots());
        }
        add(last, "shop", "dan");

        RestoreFixture target = last.elsewhere();
        settle(target); // Otherwise it would draw the heir's random numbers.
        TenantEntry copy = target.restore(shopAt(early));
        assertThat(served(target, "shop", "ada", "bob", "cyd", "dan")).containsExactly("cyd");
        assertThat(target.export(copy)).hasSize(1);
        settle(target);
        assertThat(target.tenantsInMemory()).containsExactly(copy.id());
    }
}
