package io.idgraph.graph.sweep;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.identifier;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.slice.Table;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole passes of expiry, and what the comparison with the naive model does not reach. */
class ExpiryTest {
    private static final long DAY = TimeUnit.DAYS.toMillis(1);
    private static final long START = 1_700_000_000_000L;

    private final LocalTenant tenant = new LocalTenant();

    @Test
    void everyTableLevelsOffWhileCookiesComeAndGo() {
        expireAfter(Map.of("cookie", 2));
        List<Long> bytes = new ArrayList<>();
        for (int day = 0; day < 30; day++) {
            long now = START + day * DAY;
            for (int i = 0; i < 3000; i++) {
                String cookie = "cookie:" + day + "-" + i;
                tenant.apply(link(now, cookie));
                if (i % 3 > 0) {
                    tenant.apply(link(now, "login:" + i % 1000, cookie));
                }
                if (i % 10 == 1) {
                    tenant.apply(link(now, "login:" + (i + 1) % 1000, cookie));
                }
            }
            tenant.sweep(now);
            bytes.add(tenant.slice.bytes());
        }
        assertThat(tenant.home.counts().held()).isEqualTo(3 * 200);
        assertThat(bytes.getLast()).isLessThan(bytes.get(6) * 11 / 10);

        tenant.sweep(START + 40 * DAY);

        assertThat(tenant.home.counts()).isEqualTo(new Counts(1000, 1000, 0));
        assertThat(Stream.of(Table.INDEX, Table.PROFILES, Table.IDS, Table.PAIRS)
                        .map(tenant.slice::size))
                .containsExactly(1000L, 1000L, 1000L, 0L);
    }

    /** Dropping the held pair of one household's cookie saves the next household, which is above the lowered line. */
    @Test
    void aProfileThatTheSweepItselfLiftsToTheGiantsIsSwept() {
        expireAfter(Map.of("cookie", 2));
        for (int i = 0; i < 50; i++) {
            tenant.apply(link(START, "login:" + i, "cookie:shared-" + i, "cookie:own-" + i));
        }
        for (int i = 0; i < 50; i++) {
            tenant.apply(link(START, "login:" + (i + 1) % 50, "cookie:shared-" + i));
        }
        tenant.home.giantLine().moveTo(2);

        tenant.sweep(START + 3 * DAY);

        assertThat(tenant.home.counts()).isEqualTo(new Counts(50, 50, 0));
    }

    /** The blocked account's entry names its held partners. They are due too, so they go, and their chain falls apart. */
    @Test
    void aProfileThatTheSweepItselfSplitsBeforeReachingItIsSwept() {
        expireAfter(Map.of("account", 2));
        for (int chain = 0; chain < 3000; chain++) {
            String prefix = "account:" + chain + "-";
            tenant.apply(event(Op.BLOCK, "b", START, prefix + "blocked"));
            for (int i = 0; i < 4; i++) {
                tenant.apply(link(START, prefix + i, prefix + (i + 1)));
            }
            tenant.apply(link(START, prefix + "blocked", prefix + 2));
        }

        tenant.sweep(START + 3 * DAY);

        assertThat(tenant.home.counts()).isEqualTo(new Counts(0, 0, 0));
    }

    /** The earlier editions listed no partner of so large a hub, and the present one files them in pages. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBlockedHubGoesWithAllItsHeldPairsAndStaysBlocked(boolean fromThirdEdition) {
        tenant.home.changePolicy(fromThirdEdition ? PolicyChange.NONE.underThirdEdition() : PolicyChange.NONE);
        tenant.apply(event(Op.BLOCK, "b", START, "device:kiosk"));
        IntStream.range(0, 5000).forEach(i -> tenant.apply(link(START, "login:" + i, "device:kiosk", "cookie:" + i)));
        tenant.home.changePolicy(PolicyChange.upgrade(START));
        expireAfter(Map.of("device", 1, "cookie", 1));

        tenant.sweep(START + 2 * DAY);

        assertThat(tenant.home.counts()).isEqualTo(new Counts(5000, 5000, 0));
        assertThat(Stream.of(Table.PAIRS, Table.HELD).map(tenant.slice::size)).containsOnly(0L);
        assertThat(tenant.home.busiestHubs().all()).isEmpty();
        assertThat(tenant.home.needsRepair()).isFalse();
        assertThat(tenant.status(link(START + 2 * DAY, "login:1", "device:kiosk")))
                .isEqualTo(Status.HELD);
    }

    @Test
    void aGiantGoesInBoundedSteps() {
        tenant.home.changePolicy(new PolicyChange(100_000, null, null, false, null, null));
        IntStream.range(0, 50_000).forEach(i -> tenant.apply(link(START, "device:hub", "cookie:" + i)));
        String id = tenant.resolve("device:hub").id();
        expireAfter(Map.of("device", 1, "cookie", 1));

        assertThat(tenant.sweep(START + 2 * DAY)).isBetween(25, 100);

        assertThat(tenant.home.counts()).isEqualTo(new Counts(0, 0, 0));
        assertThat(Stream.of(Table.values())
                        .map(table ->
                                tenant.slice.size(table) + tenant.home.giants().size(table)))
                .containsOnly(0L);
        assertThat(tenant.home.largestProfiles().all()).isEmpty();
        assertThat(tenant.read(reads -> reads.profile(id, false)).ended()).isTrue();
    }

    @Test
    void aRetractionOutlivesItsIdentifierUntilTheHorizonCoversIt() {
        expireAfter(Map.of("cookie", 1));
        tenant.apply(link(START, "login:a", "cookie:c"), event(Op.UNLINK, "u", START + 5 * DAY, "login:a", "cookie:c"));
        tenant.sweep(START + 2 * DAY);
        assertThat(tenant.resolve("cookie:c")).isNull();

        assertThat(tenant.status(link(START + 4 * DAY, "login:a", "cookie:c"))).isEqualTo(Status.STALE);

        tenant.sweep(START + 7 * DAY);
        assertThat(tenant.slice.size(Table.PAIRS)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnsureLinkKeepsItsCookieForTheWholeTimeAndCannotBringItBack(boolean fromThirdEdition) {
        tenant.home.changePolicy(fromThirdEdition ? PolicyChange.NONE.underThirdEdition() : PolicyChange.NONE);
        Event link = flagged(Flags.UNSURE, START, "login:a", "cookie:c");
        tenant.apply(link);
        tenant.home.changePolicy(PolicyChange.upgrade(START));
        expireAfter(Map.of("cookie", 7));

        tenant.sweep(START + 7 * DAY);
        assertThat(tenant.together("login:a", "cookie:c")).isTrue();

        tenant.sweep(START + 8 * DAY);
        assertThat(tenant.apply(link).outcomes().leftOut(0)).containsExactly(identifier("cookie:c"));
        assertThat(tenant.resolve("cookie:c")).isNull();
    }

    @Test
    void dataFromBeforeSeenTimesCountsAsSeenJustAfterItsUpgrade() {
        tenant.home.changePolicy(PolicyChange.NONE.underFirstEdition());
        tenant.apply(link(1, "cookie:c"), link(1, "login:a"));
        String former = tenant.resolve("cookie:c").id();
        tenant.apply(link(2, "login:a", "cookie:c"));
        tenant.home.changePolicy(PolicyChange.upgrade(START));
        expireAfter(Map.of("cookie", 7));
        assertThat(undated("cookie")).isZero();

        tenant.sweep(START + 8 * DAY);
        assertThat(tenant.resolve("cookie:c")).isNotNull();

        tenant.sweep(START + 9 * DAY);
        assertThat(tenant.resolve("cookie:c")).isNull();
        assertThat(tenant.read(reads -> reads.profile(former, false)).ended())
                .as("an ID whose record is older than the lists of former IDs")
                .isTrue();
    }

    @Test
    void undatedIdentifiersAreCountedByType() {
        IntStream.range(0, 5000).forEach(i -> tenant.apply(link(0, "login:" + i, "phone:+1415555" + (1000 + i))));
        tenant.apply(link(START, "phone:+14155551000"), link(START / 1000, "phone_sha256:" + "a".repeat(64)));

        assertThat(List.of(undated("phone"), undated("cookie"))).containsExactly(5000L, 0L);
    }

    @Test
    void aRemovalLetsNoHeldPairIn() {
        tenant.home.changePolicy(new PolicyChange(2, null, null, null, null, null));
        tenant.apply(link(START, "login:a", "cookie:old"), link(START + 5 * DAY, "login:a", "cookie:new"));
        expireAfter(Map.of("cookie", 1));

        tenant.sweep(START + 5 * DAY);

        assertThat(tenant.repair()).isEmpty();
        assertThat(tenant.home.counts()).isEqualTo(new Counts(2, 2, 1));
    }

    @Test
    void anUnblockThatWaitsForRepairGoesWithItsIdentifier() {
        expireAfter(Map.of("cookie", 1));
        tenant.apply(link(START, "cookie:c"), event(Op.UNBLOCK, "u", START, "cookie:c"));
        tenant.sweep(START + 2 * DAY);

        tenant.apply(link(START + 2 * DAY, "login:a", "cookie:c"), link(START + 2 * DAY, "login:b", "cookie:c"));

        assertThat(tenant.home.counts().held()).isOne();
        assertThat(tenant.restoredCopy().repair()).isEmpty();
    }

    @Test
    void aLookupDoesNotDateARemovalBackToItsOwnPosition() {
        expireAfter(Map.of("cookie", 1));
        tenant.apply(link(START, "login:a", "cookie:c"));
        var read = new ReadPlanner(tenant.keys, LocalTenant.THREE_SHARDS, tenant.home.position())
                .resolve(List.of(identifier("cookie:c")), false);
        tenant.sweep(START + 2 * DAY);

        assertThat(tenant.read(_ -> read).asOf()).isEqualTo(tenant.home.counters().lastRemoval);
    }

    @Test
    void aPolicyChangesOnlyTheTypesThatItNames() {
        expireAfter(Map.of("cookie", 180, "device", 400));
        Map<String, Integer> days = new HashMap<>(Map.of("Phone", 730));
        days.put("device", null);
        PolicyChange change = PolicyChange.NONE.withExpiry(days).withWeakJoins(WeakJoins.ANY);

        tenant.home.changePolicy(
                PolicyChange.read(new ByteWriter().add(change::writeTo).reader()));

        Policy restored = tenant.restoredCopy().home.policy();
        assertThat(restored.expireAfterDays()).isEqualTo(Map.of("cookie", 180, "phone", 730));
        assertThat(restored.weakJoins()).isEqualTo(WeakJoins.ANY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"login", "email", "email_sha256", "phone_sha256"})
    void someTypesMayNotExpire(String type) {
        assertThatThrownBy(() -> expireAfter(Map.of(type, 30))).hasMessageContaining("may not name " + type);
    }

    private void expireAfter(Map<String, Integer> days) {
        assertThat(tenant.home.changePolicy(PolicyChange.NONE.withExpiry(days))).isTrue();
    }

    private long undated(String type) {
        UndatedSearch search = new UndatedSearch(tenant.home.policy(), Set.of(type), true);
        long count = 0;
        while (!search.isDone()) {
            count = tenant.read(search::nextStep).getFirst().undated();
        }
        return count;
    }
}
