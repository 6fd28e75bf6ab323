package io.idgraph.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.replication.Member;
import io.idgraph.simulated.Mutator;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CatalogTest {
    private static final List<Change> EVERY_KIND = List.of(
            new Change.NodeJoined(new NodeInfo("a", "a:1", "http://a", "east", 2, 1L << 33), -7),
            new Change.NodeDraining("a"),
            new Change.NodeRetired("a"),
            new Change.ShardCreated(ShardEntry.foundedBy(1, List.of(new Member("a", -7), new Member("b", 1)))),
            new Change.ReplicasSeen(1, List.of("a", "b", "c")),
            new Change.ReplicasWanted(1, List.of("a", "b", "d")),
            new Change.TenantAsked("shop", -1, 1, 4),
            new Change.HomeSeen(1, 2, 1),
            new Change.PlacementWanted(1, 3, List.of(4, 2)),
            created("kept"),
            created("revoked"),
            new Change.KeyRevoked(KeyHash.of("revoked")));

    private final Catalog catalog = new Catalog();

    @Test
    void aCopyThatIsALittleBehindGetsOnlyTheChanges() {
        EVERY_KIND.forEach(catalog::apply);
        assertThat(updateAfter(0)).isEqualTo(new Update.Delta(0, EVERY_KIND));
        assertThat(updateAfter(11)).isEqualTo(new Update.Delta(11, List.of(EVERY_KIND.getLast())));
        assertThat(updateAfter(99)).isEqualTo(new Update.Delta(99, List.of()));
    }

    @Test
    void cellsAreStoredAndANewNodeJoinsTheOneThatLacksItsZone() {
        List.of("a1", "b1", "a2", "a3").forEach(id -> catalog.apply(joining(id)));
        var assigned = new Change.CellAssigned(7, List.of("a2", "a3"), List.of(4));
        catalog.apply(Change.read(new ByteWriter().add(assigned::writeTo).reader()));

        Catalog copy = Catalog.read(catalog.writeTo(new ByteWriter()).reader());
        copy.apply(joining("b2"));

        assertThat(Stream.of("a1", "a2", "b2").map(copy.cells()::ofNode)).containsExactly(0, 7, 7);
        assertThat(copy.cells().ofShard(4)).isEqualTo(7);
    }

    private static Change joining(String id) {
        return new Change.NodeJoined(new NodeInfo(id, id, id, id.substring(0, 1), 1, 1), 1);
    }

    @Test
    void aCopyThatIsFarBehindGetsTheWhole() {
        IntStream.range(0, 1_600).forEach(_ -> EVERY_KIND.forEach(catalog::apply));
        Catalog whole = ((Update.Whole) updateAfter(0)).catalog();

        assertThat(whole.version()).isEqualTo(catalog.version());
        assertThat(whole.nodes()).containsExactlyElementsOf(catalog.nodes());
        assertThat(whole.groups()).containsExactlyElementsOf(catalog.groups());
        assertThat(whole.tenants()).containsExactlyElementsOf(catalog.tenants());
        whole.apply(created("revoked"));
        assertThat(whole.keys().of("shop")).extracting(KeyEntry::hash).containsExactly(KeyHash.of("kept"));
    }

    @Test
    void askingForATenantAgainKeepsItsSeedHomeAndPartitions() {
        catalog.apply(new Change.TenantAsked("shop", 1, 1, 4));
        TenantRecord first = catalog.tenant("shop");
        catalog.apply(new Change.TenantAsked("shop", 2, 2, 1));
        assertThat(catalog.tenants()).containsExactly(first);
    }

    @Test
    void aNodeRetiredBeforeItNamedItsDiskStaysRetiredUntilItHasAnother() {
        List.of("a", "b", "c", "d").forEach(id -> catalog.apply(joined(id, NodeEntry.NO_DISK)));
        List.of(new Change.NodeDraining("d"), new Change.NodeRetired("d"), joined("d", 5))
                .forEach(catalog::apply);
        assertThat(catalog.node("d").isRetired()).isTrue();
        catalog.apply(joined("d", 6));
        assertThat(catalog.node("d").isActive()).isTrue();
    }

    @Test
    void itsRejoiningIsStoredAndCountsOnlyOnce() {
        List.of("a", "b", "c", "d").forEach(id -> catalog.apply(joined(id, NodeEntry.NO_DISK)));
        List<Change> retirement = List.of(new Change.NodeDraining("d"), new Change.NodeRetired("d"));
        retirement.forEach(catalog::apply);
        var rejoined = new Change.NodeRejoined(catalog.node("d").info(), 5);

        catalog.apply(Change.read(new ByteWriter().add(rejoined::writeTo).reader()));
        assertThat(catalog.node("d")).isEqualTo(new NodeEntry(rejoined.info(), 5, NodeEntry.Standing.ACTIVE));

        retirement.forEach(catalog::apply);
        catalog.apply(rejoined);
        assertThat(catalog.node("d").isRetired()).isTrue();
    }

    @Test
    void twoRestoresOfOneBackupShareNoVersionAndNoId() {
        EVERY_KIND.forEach(catalog::apply);
        Catalog first = restoredWithTenant("pharmacy", 1);
        Catalog second = restoredWithTenant("shoes", 2);
        IntStream.range(0, 10).forEach(i -> second.apply(created("key " + i)));

        assertThat(second.tenant("shoes").entry().id())
                .isNotEqualTo(first.tenant("pharmacy").entry().id());
        assertThat(second.nextShardId()).isNotEqualTo(first.nextShardId());
        assertThat(second.version()).isNotEqualTo(first.version());
        assertThat(Catalog.read(second.writeTo(new ByteWriter()).reader()).lossSeconds())
                .isEqualTo(1_000_002);
    }

    private Catalog restoredWithTenant(String name, int attempt) {
        Catalog restored = Catalog.read(catalog.writeTo(new ByteWriter()).reader());
        restored.beginAgain(1_000_000 + attempt, new SplittableRandom(attempt));
        restored.apply(new Change.TenantAsked(name, attempt, 1, 1));
        return restored;
    }

    @Test
    void aTenantIsReplacedOnlyByItsStandInWhicheverHasTheHigherId() {
        catalog.apply(new Change.Leapt(0, 900, 0, 0));
        catalog.apply(new Change.TenantAsked("shop", 7, 1, 1));
        assertThat(catalog.isReplaced(500, 7)).isFalse();

        catalog.apply(new Change.Leapt(0, 500, 0, 0));
        catalog.apply(new Change.StandInAsked(900, 0));
        catalog.apply(new Change.TenantReplaced(900, 500));
        Catalog copy = Catalog.read(catalog.writeTo(new ByteWriter()).reader());
        assertThat(copy.isReplaced(900, 7)).isTrue();
        assertThat(copy.isReplaced(500, 7)).isFalse();
    }

    @Test
    void aRecallOfAnEarlierReleaseReplays() {
        EVERY_KIND.forEach(catalog::apply);
        Catalog restored = Catalog.read(catalog.writeTo(new ByteWriter()).reader());
        catalog.apply(new Change.StandInAsked(1, 0));
        catalog.apply(new Change.TenantReplaced(1, 2));

        restored.apply(Change.read(new ByteWriter()
                .add(new Change.TenantRecalled(catalog.tenant(2), 1)::writeTo)
                .reader()));

        assertThat(restored.tenants()).extracting(tenant -> tenant.entry().id()).containsExactly(2);
        assertThat(restored.isReplaced(1, -1))
                .as("whether its records may be freed")
                .isFalse();
    }

    @Test
    void aRecalledSuccessorDoesNotInheritAStandIn() {
        EVERY_KIND.forEach(catalog::apply);
        catalog.apply(new Change.StandInAsked(1, 0));
        Catalog restored = Catalog.read(catalog.writeTo(new ByteWriter()).reader());
        catalog.apply(new Change.StandInAsked(1, 2));
        catalog.apply(new Change.TenantReplaced(1, 3));

        restored.apply(new Change.TenantRecalled(catalog.tenant(3), 1));

        assertThat(restored.tenants()).extracting(tenant -> tenant.entry().id()).containsExactly(3);
        assertThat(restored.standInFor(3)).isNull();
    }

    @Test
    void aFormerTenantIsReinstatedOnlyInPlaceOfTheOneThatHasItsName() {
        EVERY_KIND.forEach(catalog::apply);
        TenantRecord first = catalog.tenant(1);
        catalog.apply(new Change.StandInAsked(1, 0));
        catalog.apply(new Change.TenantReplaced(1, 2));
        catalog.apply(new Change.StandInAsked(2, 0));
        Catalog copy = Catalog.read(catalog.writeTo(new ByteWriter()).reader());

        copy.apply(new Change.TenantReinstated(first, 3));
        assertThat(copy.tenant(1)).isNull();
        copy.apply(Change.read(new ByteWriter()
                .add(new Change.TenantReinstated(first, 2)::writeTo)
                .reader()));

        assertThat(copy.tenants()).extracting(tenant -> tenant.entry().id()).containsExactly(1);
        assertThat(copy.isReplaced(1, -1)).isFalse();
        assertThat(copy.formerTenants().contains(2, -1)).isTrue();
    }

    @Test
    void keysStopAtTheLimit() {
        IntStream.rangeClosed(0, ApiKeys.PER_TENANT_MAX).forEach(i -> catalog.apply(created("key " + i)));
        assertThat(catalog.keys().of("shop")).hasSize(ApiKeys.PER_TENANT_MAX);
    }

    /** This is also all that is in the directory file behind its checksum. */
    @Test
    void aDamagedUpdateIsTakenOrFailsAsMalformed() {
        EVERY_KIND.forEach(catalog::apply);
        List<byte[]> samples = List.of(
                Update.write(catalog, 0).toBytes(),
                catalog.writeTo(new ByteWriter().bool(false)).toBytes());
        var mutator = new Mutator(new SplittableRandom(1));
        int refused = 0;
        for (int i = 0; i < 5_000 * Mutator.EFFORT; i++) {
            try {
                if (Update.read(new ByteReader(mutator.mutate(samples.get(i % 2)))) instanceof Update.Delta delta) {
                    delta.changes().forEach(new Catalog()::apply);
                }
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isStrictlyBetween(0, 5_000 * Mutator.EFFORT);
    }

    private Update updateAfter(long version) {
        ByteWriter written = Update.write(catalog, version);
        return Update.read(new ByteReader(written.toBytes()));
    }

    private static Change joined(String id, long incarnation) {
        return new Change.NodeJoined(new NodeInfo(id, id, id, "", 1, 1), incarnation);
    }

    private static Change created(String key) {
        return new Change.KeyCreated(new KeyEntry(KeyHash.of(key), "shop", KeyScope.ADMIN, 5, "backend"));
    }
}
