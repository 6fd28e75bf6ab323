package io.idgraph.node;

import static io.idgraph.node.ArchiveScenes.add;
import static io.idgraph.node.ArchiveScenes.erase;
import static io.idgraph.node.ArchiveScenes.objects;
import static io.idgraph.node.ArchiveScenes.served;
import static io.idgraph.node.ArchiveScenes.settle;
import static io.idgraph.node.ArchiveScenes.shopAt;
import static io.idgraph.node.ArchiveScenes.verify;
import static io.idgraph.node.RestoreFixture.URL;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.Archives;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The archived removals stay a whole chain when they are joined, split into parts, or begun by an older release. */
class RemovalsChainTest {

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
    void aChainMakesUpForAGapThatTheNamesOfAnOlderReleaseCouldNotShow() {
        RestoreFixture source = archivedShop();
        Stream.of("ada", "bob", "cyd").forEach(person -> erase(source, "shop", person));
        World world = source.cluster.world;
        source.cluster.nodeMachines().forEach(Machine::kill);
        source.store().lose(objects(source, "/removals/").getFirst());
        Archive archive = new Archives(world.addMachine("older").start(), () -> BackupSetting.NONE).open(URL);
        for (String name : objects(source, "/removals/")) {
            ByteReader object = world.await(archive.get(name), 10_000);
            String unchained = name.replaceFirst("-[0-9a-f]{16}-0$", "");
            world.await(archive.put(unchained, new ByteWriter().raw(object.raw(object.remaining()))), 10_000);
            source.store().lose(name);
        }
        assertThat(objects(source, "/removals/")).hasSize(2).allMatch(name -> name.matches(".*-small-[0-9a-f]{16}"));

        source.cluster.startStopped();
        settle(source);
        settle(source);

        RestoreFixture target = source.elsewhere();
        target.restore(shopAt(3));
        assertThat(served(target, "shop", "ada", "dan")).containsExactly("dan");
    }

    private RestoreFixture archivedShop() {
        var source = new RestoreFixture(
                new TestCluster(1, TestCluster.TINY, _ -> 1L << 30, 3, _ -> 1, _ -> Levels.OF_THIS_RELEASE));
        source.tenant("shop", 1);
        add(source, "shop", "ada", "dan");
        source.archive();
        return source;
    }
}
