package io.idgraph.cluster;

import static io.idgraph.cluster.ArchiveScenes.add;
import static io.idgraph.cluster.ArchiveScenes.erase;
import static io.idgraph.cluster.ArchiveScenes.objects;
import static io.idgraph.cluster.ArchiveScenes.served;
import static io.idgraph.cluster.ArchiveScenes.settle;
import static io.idgraph.cluster.ArchiveScenes.shopAt;
import static io.idgraph.cluster.ArchiveScenes.verify;
import static io.idgraph.cluster.RestoreFixture.URL;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The archived removals stay a whole chain when they are joined, split into parts, or begun by an older release. */
class RemovalsChainTest {
    private Levels release = Levels.OF_THIS_RELEASE;

    @Test
    void joinedObjectsLeaveNoGapAndAreMissedToo() {
        RestoreFixture source = archivedShop();
        IntStream.range(0, 90).forEach(i -> erase(source, "shop", "p" + i));
        assertThat(objects(source, "/removals/")).hasSizeBetween(2, 60);

        assertThat(verify(source, null)).isEmpty();
        RestoreFixture target = source.elsewhere();
        target.store().lose(objects(target, "/removals/").getFirst());
        assertThat(verify(target, URL)).anyMatch(flaw -> flaw.contains("removals after position 0"));
    }

    @Test
    void soIsEachPartOfALargeCopy() {
        RestoreFixture source = new RestoreFixture(new BackupFixture().cluster);
        TenantEntry shop = source.tenant("shop", 1);
        for (int from = 0; from < 120_000; from += 1_000) {
            source.cluster.write(
                    "n0",
                    shop,
                    IntStream.range(from, from + 1_000)
                            .mapToObj(i -> TestCluster.operator(Op.ERASE, "erase" + i, 2, "login:" + i))
                            .toArray(Event[]::new));
        }
        source.archive();
        erase(source, "shop", "last");
        RestoreFixture target = source.elsewhere();
        assertThat(verify(target, URL)).isEmpty();

        List<String> secondParts = objects(target, "-part-").stream()
                .filter(name -> name.endsWith("-1"))
                .toList();
        secondParts.forEach(target.store()::lose);
        assertThat(verify(target, URL)).anyMatch(flaw -> flaw.contains("removals after position 0"));
    }

    @Test
    void theFirstLevelMendsDamageUnderOldNamesAndTheSecondMakesUpForWhatItCouldNotMiss() {
        release = new Levels(Levels.FIRST, Levels.FIRST);
        RestoreFixture source = archivedShop();
        Stream.of("ada", "bob", "cyd").forEach(person -> erase(source, "shop", person));
        source.store().damage(objects(source, "/removals/").getFirst());
        List<String> before = objects(source, "/removals/");
        assertThat(verify(source, null)).isNotEmpty();
        assertThat(verify(source, null)).isEmpty();
        assertThat(objects(source, "/removals/")).allMatch(name -> name.matches(".*-small-[0-9a-f]{16}"));
        objects(source, "/removals/").stream()
                .filter(name -> !before.contains(name))
                .forEach(source.store()::lose);

        release = Levels.OF_THIS_RELEASE;
        source.cluster.nodeMachines().forEach(Machine::kill);
        source.cluster.startStopped();
        settle(source);
        source.cluster.world.await(source.cluster.administration("n0").finalizeUpgrade(), 10_000);
        settle(source);

        RestoreFixture target = source.elsewhere();
        target.restore(shopAt(3));
        assertThat(served(target, "shop", "ada", "dan")).containsExactly("dan");
    }

    private RestoreFixture archivedShop() {
        var source = new RestoreFixture(new TestCluster(1, TestCluster.TINY, _ -> 1L << 30, 3, _ -> 1, _ -> release));
        source.tenant("shop", 1);
        add(source, "shop", "ada", "dan");
        source.archive();
        return source;
    }
}
