package io.idgraph.node;

import static io.idgraph.cluster.api.IdentityService.LATEST;
import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.Event;
import io.idgraph.platform.Network;
import io.idgraph.replication.model.Envelope;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups with a least position cost no message on a node that has the answer. With three nodes, each has all. */
class LookupTest {
    private static final List<String> NODES = List.of("n0", "n1", "n2");
    private static final int PEOPLE = 200;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void areDoneWithinTheCall(int partitions) {
        TenantEntry tenant = cluster.put("shop", partitions);
        cluster.world.runFor(2_000);
        long position = linkPeople(tenant);
        warmUp(tenant);

        assertAllAnsweredAtOnce(tenant, position);
    }

    @Test
    void aTenantThatSpreadsGetsItsLookupTableInTheBackground() {
        TenantEntry tenant = cluster.put("shop", 1);
        long position = linkPeople(tenant);
        cluster.put("shop", 4);
        cluster.world.runFor(10_000);
        warmUp(tenant);

        assertThat(cluster.call("n0", service -> service.lookupPlacement(tenant))
                        .shards())
                .hasSize(4);
        assertAllAnsweredAtOnce(tenant, position);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void carryOnWithoutTheHomeButNotForTenSeconds(int partitions) {
        TenantEntry tenant = cluster.put("shop", partitions);
        linkPeople(tenant);
        warmUp(tenant);
        cluster.world
                .network()
                .setFilter(sent -> !sent.to().equals("n0") && !sent.from().equals("n0"));

        cluster.world.runFor(5_000);
        assertThat(lookUp("n0", tenant, "login:1", 0)).isCompleted();
        cluster.world.runFor(3_500);
        assertThat(cluster.failureOf("n0", _ -> lookUp("n0", tenant, "login:1", 0)))
                .isEqualTo(Failure.UNAVAILABLE);
    }

    @Test
    void aSliceThatAnEpochLeftAloneStillReachesItsPosition() {
        TenantEntry tenant = cluster.put("shop", 4);
        linkPeople(tenant);
        warmUp(tenant);
        long position = cluster.write("n0", tenant, link(2, "login:new")).position(0);

        for (int person = 0; person < 20; person++) {
            Resolution found = cluster.world.await(lookUp("n1", tenant, "login:" + person, position), 200);
            assertThat(found.asOf()).isEqualTo(position);
        }
    }

    @Test
    void anUndeliveredEpochHoldsUpOnlyTheIdentifiersThatItAffects() {
        TenantEntry tenant = cluster.put("shop", 4);
        linkPeople(tenant);
        warmUp(tenant);
        int home = cluster.call("n0", service -> service.describe(tenant)).home();
        cluster.starve(_ -> true, group -> group != home);
        Event[] newcomers = IntStream.range(0, 40)
                .mapToObj(person -> link(2, "login:new" + person))
                .toArray(Event[]::new);
        long position = cluster.write("n0", tenant, newcomers).position(newcomers.length - 1);

        for (int person = 0; person < 20; person++) {
            Resolution found = cluster.world.await(lookUp("n1", tenant, "login:" + person, position), 200);
            assertThat(found.asOf()).isEqualTo(position);
            assertThat(found.profiles()).doesNotContainNull();
        }
        var affected = IntStream.range(0, newcomers.length)
                .mapToObj(person -> lookUp("n1", tenant, "login:new" + person, position))
                .toList();
        cluster.world.runFor(200);
        assertThat(affected).anyMatch(lookup -> !lookup.isDone());
        cluster.world.network().setFilter(_ -> true);
        affected.forEach(lookup ->
                assertThat(cluster.world.await(lookup, 5_000).profiles()).doesNotContainNull());
    }

    @Test
    void aSlowDeliveryHoldsUpNoLookupThatDidNotAskForIt() {
        Undelivered epoch = writeWithoutDelivery();

        cluster.world.runFor(2_200);

        for (int person = 0; person < 20; person++) {
            var lookup = lookUp(epoch.follower, epoch.tenant, "login:" + person, 0);
            assertThat(lookup).isCompleted();
            assertThat(lookup.resultNow().asOf()).isLessThan(epoch.position);
        }
    }

    @Test
    void thoseThatFindTheirSliceBehindShareOneQuestion() {
        Undelivered epoch = writeWithoutDelivery();
        List<Method> asked = questionsFrom(epoch.follower, epoch.home, true);

        var beyondTheLog = lookUp(epoch.follower, epoch.tenant, "login:0", epoch.position + 1);
        var lookups = IntStream.range(0, PEOPLE)
                .mapToObj(
                        person -> lookUp(epoch.follower, epoch.tenant, "login:" + person, epoch.position - person % 2))
                .toList();

        for (int person = 0; person < PEOPLE; person++) {
            Resolution found = cluster.world.await(lookups.get(person), 200);
            assertThat(found.asOf()).isEqualTo(epoch.position - person % 2);
            assertThat(found.profiles().getFirst().size()).isEqualTo(2);
        }
        assertThat(cluster.failureOf(epoch.follower, _ -> beyondTheLog)).isEqualTo(Failure.POSITION_AHEAD);
        assertThat(asked).containsOnlyOnce(Method.VIEW).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void aViewOfAnUndeliveredEpochDelaysNoLookupThatCanDoWithoutIt() {
        Undelivered epoch = writeWithoutDelivery();
        for (int person = 0; person < 20; person++) {
            cluster.world.await(lookUp(epoch.follower, epoch.tenant, "login:" + person, epoch.position), 200);
        }

        for (int person = 0; person < PEOPLE; person++) {
            assertThat(lookUp(epoch.follower, epoch.tenant, "login:" + person, PEOPLE + 1))
                    .isCompletedWithValueMatching(found -> found.asOf() == PEOPLE + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSilentHomeIsAskedTwiceHoweverManyLookupsCome(boolean byDefault) {
        Undelivered epoch = writeWithoutDelivery();
        List<Method> asked = questionsFrom(epoch.follower, epoch.home, false);

        for (int person = 0; person < 100; person++) {
            var _ = lookUp(epoch.follower, epoch.tenant, "login:" + person, byDefault ? LATEST : epoch.position + 1);
            cluster.world.runFor(1);
        }

        // A question for a position goes to the other follower too.
        assertThat(asked).containsOnly(Method.VIEW).hasSize(byDefault ? 2 : 4);
    }

    @Test
    void noAnswerNamesAPositionThatOtherSlicesAreStillGetting() {
        TenantEntry tenant = cluster.put("shop", 4);
        long before = linkPeople(tenant);
        cluster.world.runFor(10_000);
        warmUp(tenant);

        long position =
                cluster.write("n0", tenant, link(2, "login:1", "cookie:new")).position(0);
        cluster.world.runFor(100);

        Resolution prior = lookUp("n1", tenant, "login:1", before).resultNow();
        assertThat(prior.asOf()).isLessThan(position);
        assertThat(prior.profiles().getFirst().size()).isEqualTo(2);
        assertThat(lookUp("n1", tenant, "cookie:new", before).resultNow().profiles())
                .containsOnlyNulls();
        Resolution newest = lookUp("n1", tenant, "login:1", position).resultNow();
        assertThat(newest.profiles().getFirst().size()).isEqualTo(3);

        cluster.world.runFor(250);
        assertThat(lookUp("n1", tenant, "cookie:new", before).resultNow()).isEqualTo(newest);
    }

    @Test
    void theSameHoldsForTheLargeAndSlowEpochsOfABacklog() {
        TenantEntry tenant = cluster.put("shop", 2);
        linkPeople(tenant);
        cluster.world.runFor(10_000);
        warmUp(tenant);
        long before = writeUntilRenewal(tenant);

        Event[] backlog = IntStream.range(0, 2_900)
                .mapToObj(person -> link(3, "login:late" + person, "cookie:late" + person))
                .toArray(Event[]::new);
        long position = cluster.write("n0", tenant, backlog).position(backlog.length - 1);
        cluster.world.runFor(500);

        for (int person = 0; person < backlog.length; person += 100) {
            String cookie = "cookie:late" + person;
            Resolution prior = lookUp("n1", tenant, cookie, before).resultNow();
            assertThat(prior.asOf()).isEqualTo(before);
            assertThat(prior.profiles()).containsOnlyNulls();
            assertThat(lookUp("n1", tenant, cookie, position).resultNow().profiles())
                    .doesNotContainNull();
        }
    }

    @Test
    void oneMessageRenewsAllOfANodesTenantsAndUnreadOnesCostNone() {
        List<TenantEntry> tenants =
                IntStream.range(0, 5).mapToObj(n -> cluster.put("shop" + n, 4)).toList();
        tenants.forEach(this::warmUp);
        // A node whose own replicas are cut off has to ask the others.
        int[] renewals = {0};
        cluster.world.network().setFilter(sent -> {
            renewals[0] += new SentCall(sent).isRequestFor(Method.PUBLISH) ? 1 : 0;
            return !sent.to().equals("n0") || sent.lane() != Network.Lane.REPLICATION;
        });
        cluster.world.runFor(20_000);
        assertThat(renewals[0]).isBetween(10, 2 * 20);

        cluster.world.runFor(300_000);
        renewals[0] = 0;
        cluster.world.runFor(5_000);
        assertThat(renewals[0]).isZero();
    }

    private void assertAllAnsweredAtOnce(TenantEntry tenant, long position) {
        for (int person = 0; person < PEOPLE + 20; person++) {
            Resolution expected = cluster.world.await(lookUp("n0", tenant, "cookie:" + person, LATEST), 1_000);
            assertThat(expected.profiles().getFirst() != null).isEqualTo(person < PEOPLE);
            for (String node : NODES) {
                assertThat(lookUp(node, tenant, "login:" + person, position))
                        .isCompletedWithValueMatching(found ->
                                found.asOf() >= position && found.profiles().equals(expected.profiles()));
            }
        }
    }

    private record Undelivered(TenantEntry tenant, int home, String follower, long position) {}

    /** Writes two epochs that no proof has yet. The second reaches only the home's own slice. */
    private Undelivered writeWithoutDelivery() {
        TenantEntry tenant = cluster.put("shop", 4);
        linkPeople(tenant);
        String leader = cluster.lastingLeaderOfHome(tenant);
        warmUp(tenant);
        int home = cluster.call("n0", service -> service.describe(tenant)).home();
        cluster.write("n0", tenant, newcomers("early"));
        cluster.world.runFor(100);
        cluster.starve(_ -> true, group -> group != home);
        long position = cluster.write("n0", tenant, newcomers("late")).position(PEOPLE - 1);
        return new Undelivered(tenant, home, leader.equals("n0") ? "n1" : "n0", position);
    }

    /** Gives the last position, of which n1 has then heard by itself. Else it would go by the view of what comes next. */
    private long writeUntilRenewal(TenantEntry tenant) {
        long floor = lookUp("n1", tenant, "cookie:none", 1).resultNow().asOf();
        long position;
        int round = 0;
        do {
            position = cluster.write("n0", tenant, newcomers("early" + round++ + "-"))
                    .position(PEOPLE - 1);
            cluster.world.runFor(300);
        } while (lookUp("n1", tenant, "cookie:none", 1).resultNow().asOf() == floor);
        return position;
    }

    private static Event[] newcomers(String kind) {
        return IntStream.range(0, PEOPLE)
                .mapToObj(person -> link(2, "login:" + kind + person))
                .toArray(Event[]::new);
    }

    private List<Method> questionsFrom(String node, int home, boolean arrive) {
        List<Method> asked = new ArrayList<>();
        cluster.world.network().setFilter(sent -> {
            for (Method method : List.of(Method.VIEW, Method.READ, Method.ASK_SLICE)) {
                if (sent.from().equals(node) && new SentCall(sent).isRequestFor(method)) {
                    asked.add(method);
                    return arrive;
                }
            }
            return sent.lane() != Network.Lane.REPLICATION
                    || Envelope.decode(sent.bytes()).group() == home;
        });
        return asked;
    }

    private long linkPeople(TenantEntry tenant) {
        Event[] links = IntStream.range(0, PEOPLE)
                .mapToObj(person -> link(1, "login:" + person, "cookie:" + person))
                .toArray(Event[]::new);
        return cluster.write("n0", tenant, links).position(PEOPLE - 1);
    }

    /** A node learns from its first lookup that the tenant is spread, and from its second on it stays informed. */
    private void warmUp(TenantEntry tenant) {
        for (int round = 0; round < 2; round++) {
            NODES.forEach(node -> cluster.world.await(lookUp(node, tenant, "login:0", 0), 1_000));
        }
        cluster.world.runFor(3_000);
    }

    private CompletableFuture<Resolution> lookUp(String node, TenantEntry tenant, String identifier, long atLeast) {
        return cluster.service(node).resolve(tenant, identifiers(identifier), false, atLeast);
    }
}
