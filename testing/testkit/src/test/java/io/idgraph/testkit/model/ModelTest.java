package io.idgraph.testkit.model;

import static io.idgraph.testkit.model.Event.link;
import static io.idgraph.testkit.model.Event.unlink;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.testkit.model.Change.Kind;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ModelTest {
    private static final String L1 = "login:l1";
    private static final String L2 = "login:l2";
    private static final String K = "device:k";
    private static final String C1 = "cookie:c1";
    private static final String C2 = "cookie:c2";

    private final Model model = new Model();
    private long position;

    private Outcome apply(Entry entry) {
        return model.apply(++position, entry);
    }

    private long idOf(String identifier) {
        return model.resolve(identifier).id();
    }

    private void assertProfile(long id, long version, String... members) {
        assertThat(model.profile(id).members()).containsExactlyInAnyOrder(members);
        assertThat(model.profile(id).version()).isEqualTo(version);
    }

    @Test
    void aSharedDeviceIsMergedHeldRetractedAndBlocked() {
        apply(link(10, C1));
        apply(link(11, K));
        long p1 = idOf(C1);
        long p2 = idOf(K);
        apply(link(12, L1, K));
        assertProfile(p2, 3, L1, K);
        apply(link(13, K, C1));
        assertThat(model.lastChanges())
                .containsExactly(new Change<>(4, Kind.MERGED, Set.of(p1, p2), Set.of(p2), Map.of(C1, p2)));

        assertThat(apply(link(14, L2, K, C2)).held())
                .isEqualTo(Map.of(Pair.of(L2, K), HoldReason.TYPE_LIMIT, Pair.of(K, C2), HoldReason.TYPE_LIMIT));
        assertThat(model.lastChanges()).extracting(Change::kind).containsExactly(Kind.CREATED);

        apply(unlink("u", 5, K, C1));
        long p4 = idOf(C1);
        assertThat(p4).isNotIn(p1, p2);
        assertProfile(p1, 6, C1);
        assertThat(model.lastChanges())
                .containsExactly(new Change<>(6, Kind.SPLIT, Set.of(p2), Set.of(p2, p4), Map.of(C1, p4)));

        assertThat(apply(link(13, K, C1)).status()).isEqualTo(Status.STALE);
        assertThat(apply(link(20, K, C1)).status()).isEqualTo(Status.APPLIED);
        assertThat(apply(unlink("u", 5, K, C1)).status()).isEqualTo(Status.DUPLICATE);
        assertProfile(p4, 8, L1, K, C1);

        apply(Event.of(Op.BLOCK, "b", K));
        assertProfile(p2, 10, L1);
        assertProfile(p1, 10, C1);
        assertProfile(p4, 10, C1);
        assertThat(model.heldPairs()).hasSize(4).containsEntry(Pair.of(L1, K), HoldReason.BLOCKED);
    }

    @Test
    void anUnlinkThatSplitsNothingKeepsTheVersion() {
        apply(link(1, L1, K, C1));
        assertThat(apply(unlink("u", 2, K, C1)).stillConnected()).isTrue();
        assertProfile(idOf(L1), 1, L1, K, C1);
        assertThat(model.lastChanges()).isEmpty();
        assertThat(model.distance(K, C1)).hasValue(2);
    }

    @Test
    void onlyAnOperatorJoinsTwoKnownPeopleThroughAWeakIdentifier() {
        apply(link(1, "email:a@example.com", K));
        assertThat(apply(link(2, "email:b@example.com", K)).held()).containsValue(HoldReason.SHARED);
        assertThat(apply(Event.of(Op.RETRY, "r", "email:b@example.com", K)).status())
                .isEqualTo(Status.HELD);
        assertThat(apply(Event.of(Op.RELEASE, "r", "email:b@example.com", K)).status())
                .isEqualTo(Status.APPLIED);
        assertThat(model.profiles()).hasSize(1);
    }

    @Test
    void aPairInsideOneProfileCanOnlyMeetTheEdgeLimit() {
        apply(link(1, IntStream.range(0, 5).mapToObj(i -> "cookie:c" + i).toArray(String[]::new)));
        apply(unlink("u", 1, C1, C2));
        apply(Policy.cappedAt(1));
        assertThat(apply(link(2, C1, C2)).held()).containsValue(HoldReason.EDGE_LIMIT);
        apply(Policy.cappedAt(2));
        assertThat(apply(link(3, C1, C2)).status()).isEqualTo(Status.APPLIED);
        assertThat(apply(link(4, C1, K)).held()).containsValue(HoldReason.PROFILE_SIZE);
    }

    @Test
    void aLongChainSplitsInHalf() {
        apply(Policy.cappedAt(50_000));
        for (int i = 1; i < 50_000; i++) {
            apply(link(1, "cookie:c" + (i - 1), "cookie:c" + i));
        }
        apply(unlink("u", 2, "cookie:c24999", "cookie:c25000"));
        assertThat(model.profiles())
                .extracting(profile -> profile.members().size())
                .containsExactly(25_000, 25_000);
    }
}
