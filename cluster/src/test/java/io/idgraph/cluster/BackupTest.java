package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.table.Keys;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class BackupTest {

    private static final long BETWEEN_RESTORES = 8_000_000_000L;

    private final TestCluster cluster = new TestCluster(TestCluster.TINY);

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 3", "3, 1", "3, 4"})
    void aRestoredTenantIsTheSameAndGoesOnAsTheOriginalDoes(int partitions, int restoredPartitions) {
        TenantEntry shop = cluster.put("shop", partitions);
        // Automatic retries come at moments of their own, which differ between the two tenants.
        cluster.call("n0", service -> service.putTenant("shop", new PolicyChange(null, null, null, false, null, null)));
        Event[] history = history(0, 150);
        cluster.write("n1", shop, history);
        Set<ProfileView> profiles = export(cluster, shop);
        long position = describe(cluster, shop).position();

        List<?> whereIdsLead = followEveryId(cluster, shop);

        IdentityService.Backup backup = cluster.call("n0", service -> service.backup(shop));
        Event[] later = history(150, 300);
        Outcomes ofOriginal = cluster.write("n1", shop, later);
        var other = new TestCluster(TestCluster.TINY);
        TenantEntry copy = other.restore("copy", cluster.frames(backup), restoredPartitions);

        assertThat(export(other, copy)).isEqualTo(profiles);
        assertThat(followEveryId(other, copy)).isEqualTo(whereIdsLead);
        assertThat(describe(other, copy).shards()).hasSize(restoredPartitions);
        assertThat(describe(other, copy).policy().partitions()).isEqualTo(restoredPartitions);
        assertThat(other.failureOf("n0", service -> service.changes(copy, position - 1, 1)))
                .isEqualTo(Failure.GONE);
        assertThat(other.failureOf("n0", service -> service.changes(copy, position + 1, 1)))
                .isEqualTo(Failure.GONE);
        assertThat(other.log("n0", copy, position, 9)).hasSize(1);

        other.write("n0", copy, history);
        assertThat(export(other, copy)).isEqualTo(profiles);
        other.nodeMachines().forEach(Machine::kill);
        other.startStopped();
        assertThat(statuses(other.write("n0", copy, later))).isEqualTo(statuses(ofOriginal));
        assertThat(members(export(other, copy))).isEqualTo(members(export(cluster, shop)));
        for (ProfileView profile : export(other, copy)) {
            Resolution found = other.call(
                    "n1",
                    service -> service.resolve(
                            copy, profile.members().subList(0, 1), false, IdentityService.LATEST, 5_000));
            assertThat(found.profiles().getFirst().id()).isEqualTo(profile.id());
        }
    }

    @Test
    void noTwoRestoresGiveOutTheSamePositionsOrIds() {
        TenantEntry shop = cluster.put("shop", 1);
        List<byte[]> file = cluster.frames(cluster.call("n0", service -> service.backup(shop)));
        Set<Object> givenOut = new HashSet<>();
        for (TenantEntry tenant : List.of(shop, cluster.restore("a", file, null), cluster.restore("b", file, null))) {
            assertThat(givenOut.add(
                            cluster.write("n0", tenant, link(1, "login:new")).position(0)))
                    .isTrue();
            assertThat(givenOut.add(export(cluster, tenant).iterator().next().id()))
                    .isTrue();
        }
    }

    @Test
    void aRestoreKeepsClearOfOneThatHasBeenDeleted() {
        TenantEntry shop = cluster.put("shop", 1);
        List<byte[]> file = cluster.frames(cluster.call("n0", service -> service.backup(shop)));
        cluster.restore("kept", file, null);
        TenantEntry trial = cluster.restore("trial", file, null);
        long ofTrial = describe(cluster, trial).position();
        cluster.call("n0", service -> service.delete(trial));

        assertThat(describe(cluster, cluster.restore("again", file, null)).position())
                .isGreaterThanOrEqualTo(ofTrial + BETWEEN_RESTORES);
    }

    @Test
    void aRestoreInAnotherClusterKeepsClearOfASourceThatHasJustLeapt() {
        TenantEntry shop = cluster.put("shop", 1);
        TenantEntry source =
                cluster.restore("source", cluster.frames(cluster.call("n0", service -> service.backup(shop))), null);
        List<byte[]> file = cluster.frames(cluster.call("n0", service -> service.backup(source)));

        var other = new TestCluster(TestCluster.TINY);
        assertThat(describe(other, other.restore("copy", file, null)).position())
                .isGreaterThanOrEqualTo(describe(cluster, source).position() + BETWEEN_RESTORES);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aBackupJustAfterAnErasureLacksTheValueAndItsRestoreIsPurged(int partitions) {
        TenantEntry shop = cluster.put("shop", partitions);
        cluster.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withForgetting(null, 0)));
        cluster.write("n0", shop, link(1, "login:owner", "cookie:shared"), link(2, "login:Zoë Gone", "cookie:shared"));
        assertThat(textOfBackup(shop)).contains(" Gone");

        long erasure = cluster.write("n0", shop, operator(Op.ERASE, "e", 3, "login:Zoë Gone"))
                .position(0);
        assertThat(textOfBackup(shop)).doesNotContain(" Gone");

        TenantEntry copy =
                cluster.restore("copy", cluster.frames(cluster.call("n0", service -> service.backup(shop))), null);
        cluster.world.runFor(30_000);
        assertThat(describe(cluster, copy).purgedTo()).isGreaterThanOrEqualTo(erasure);
    }

    @Test
    void aBackupWithAFrameDamagedOrMissingMakesNoTenant() {
        TenantEntry shop = cluster.put("shop", 2);
        cluster.write("n1", shop, history(0, 50));
        List<byte[]> file = cluster.frames(cluster.call("n0", service -> service.backup(shop)));
        List<byte[]> another = cluster.frames(cluster.call("n0", service -> service.backup(shop)));
        for (int i = 1; i < file.size(); i++) {
            byte[] flipped = file.get(i).clone();
            flipped[flipped.length / 2] ^= 1;
            for (byte[] instead : List.of(flipped, Arrays.copyOf(file.get(i), 20), another.get(i), file.get(i - 1))) {
                List<byte[]> damaged = new ArrayList<>(file);
                damaged.set(i, instead);
                String ticket = cluster.call(
                        "n0", service -> service.beginRestore("copy", new ByteReader(file.getFirst()), null));
                damaged.stream()
                        .skip(1)
                        .forEach(frame -> assertThat(cluster.failureOf(
                                        "n1",
                                        service -> service.continueRestore("copy", ticket, new ByteReader(frame))))
                                .isIn(null, Failure.INVALID));
                assertThat(cluster.failureOf("n2", service -> service.tenant("copy")))
                        .isEqualTo(Failure.UNKNOWN_TENANT);
            }
        }

        cluster.world.runFor(250_000);
        assertThat(cluster.node("n0").problems()).extracting(Problem::kind).containsExactly("restore_stalled");
        cluster.call("n0", service -> service.abandonRestore("copy", null));
        cluster.world.runFor(5_000);
        assertThat(cluster.node("n0").loads().stream().flatMap(shard -> shard.tenants().stream()))
                .allMatch(part -> part.tenant() == shop.id());
        assertThat(cluster.node("n0").problems()).isEmpty();
    }

    @Test
    void aRestoreNeverTakesTheNameOfATenant() {
        TenantEntry shop = cluster.put("shop", 1);
        List<byte[]> file = cluster.frames(cluster.call("n0", service -> service.backup(shop)));
        assertThat(cluster.failureOf(
                        "n1", service -> service.beginRestore("shop", new ByteReader(file.getFirst()), null)))
                .isEqualTo(Failure.CONFLICT);

        String ticket =
                cluster.call("n0", service -> service.beginRestore("late", new ByteReader(file.getFirst()), null));
        cluster.put("late", 1);
        assertThat(cluster.failureOf(
                        "n1", service -> service.continueRestore("late", ticket, new ByteReader(file.get(1)))))
                .isEqualTo(Failure.CONFLICT);
    }

    private String textOfBackup(TenantEntry tenant) {
        return cluster.frames(cluster.call("n0", service -> service.backup(tenant))).stream()
                .map(frame -> new String(frame, ISO_8859_1))
                .collect(Collectors.joining());
    }

    /** Few identifiers, so that there are merges, holds, retractions, blocks and splits. */
    private static Event[] history(int from, int to) {
        var random = new Random(from);
        return IntStream.range(from, to)
                .mapToObj(i -> {
                    String cookie = "cookie:" + random.nextInt(60);
                    String partner = (random.nextInt(3) == 0 ? "login:" : "device:") + random.nextInt(25);
                    if (i % 23 == 22) {
                        int flags = i % 2 == 0 ? Flags.SUPPRESS : Flags.ONLY_NAMED;
                        return new Event(Op.ERASE, "e" + i, i, TestCluster.identifiers(partner), flags);
                    }
                    return i % 40 == 39
                            ? operator(Op.BLOCK, "e" + i, i, cookie)
                            : i % 7 == 0
                                    ? operator(Op.UNLINK, "e" + i, i + 200, cookie, partner)
                                    : link(i, cookie, partner);
                })
                .toArray(Event[]::new);
    }

    private static List<?> followEveryId(TestCluster cluster, TenantEntry tenant) {
        var ids = new ProfileIds(new Keys(tenant.seed()));
        return IntStream.rangeClosed(1, 150)
                .mapToObj(id -> cluster.call(
                        "n0",
                        service -> service.read(tenant, Query.profile(ids.text(id), true), IdentityService.LATEST)))
                .map(answer -> answer.toString().replaceFirst("asOf=\\d+", ""))
                .toList();
    }

    private static TenantInfo describe(TestCluster cluster, TenantEntry tenant) {
        return cluster.call("n0", service -> service.describe(tenant));
    }

    private static Set<ProfileView> export(TestCluster cluster, TenantEntry tenant) {
        IdentityService.Export export = cluster.call("n0", service -> service.export(tenant));
        return Stream.generate(() -> cluster.call("n0", _ -> export.next()))
                .takeWhile(Objects::nonNull)
                .flatMap(List::stream)
                .collect(Collectors.toSet());
    }

    private static Set<Set<Identifier>> members(Set<ProfileView> profiles) {
        return profiles.stream().map(profile -> Set.copyOf(profile.members())).collect(Collectors.toSet());
    }

    private static List<Status> statuses(Outcomes outcomes) {
        return IntStream.range(0, outcomes.count()).mapToObj(outcomes::status).toList();
    }
}
