package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each pair was retracted at 30 before a shard went back. Its record may lie there, and its ends elsewhere. */
class SalvagedMarksTest extends SalvageFixture {
    private static final long DATE = 1_700_000_000_000L;
    private static final String LOGIN = "login:%d";
    private static final String COOKIE = "cookie:%d";
    private static final String DEVICE = "device:%d";

    @Override
    void beforeTheLoss() {
        linkAll(tenant, 10);
        unlinkAll(30);
    }

    @Test
    @ExpectedToFail(value = "the first retraction's record passes for the last", withExceptions = AssertionError.class)
    void aRetractionKeepsTheMarkOfALaterLinkInTheLog() {
        goBackOver(false, () -> {
            linkAll(tenant, 50);
            unlinkAll(20);
        });
        TenantEntry salvaged = salvage();

        linkAll(salvaged, 50);
        assertThat(together(salvaged, LOGIN, DEVICE)).isZero();
        linkAll(salvaged, 51);
        assertThat(together(salvaged, LOGIN, DEVICE)).isEqualTo(PEOPLE);
    }

    @Test
    @ExpectedToFail(value = "its time went with the record that was lost", withExceptions = AssertionError.class)
    void alsoOfOneThatHasLeftTheLog() {
        goBackOver(false, () -> {
            linkAll(tenant, 50);
            expireTheLog();
            unlinkAll(20);
        });
        TenantEntry salvaged = salvage();

        linkAll(salvaged, 50);

        assertThat(together(salvaged, LOGIN, DEVICE)).isZero();
    }

    @Test
    void aPairThatWasLinkedOnceMoreStaysLinked() {
        goBackOver(false, () -> {
            linkAll(tenant, 50);
            unlinkAll(20);
            linkAll(tenant, 51);
        });

        assertThat(together(salvage(), LOGIN, DEVICE)).isEqualTo(PEOPLE);
    }

    @Test
    void aPairThatWasHeldAfterItsRetractionStaysHeld() {
        goBackOver(false, () -> {
            unlinkAll(40);
            each(i -> link(45, "login:ann" + i, DEVICE.formatted(i)));
            linkAll(tenant, 50);
            each(i -> link(60, LOGIN.formatted(i)));
            each(i -> link(60, DEVICE.formatted(i)));
        });

        assertThat(heldPairs(salvage())).isEqualTo(PEOPLE);
    }

    @Test
    @ExpectedToFail(value = "the salvage dates the retraction at its mark", withExceptions = AssertionError.class)
    void aReleaseStillLinksAPairWhoseMarkIsFromAFastClock() {
        goBackOver(false, () -> {
            linkAll(tenant, DATE);
            each(i -> new Event(Op.LINK, null, DATE + 1_000_000, pair(i), Flags.UNSURE));
            unlinkAll(DATE + 1);
        });
        TenantEntry salvaged = salvage();

        write(salvaged, PEOPLE, i -> new Event(Op.RELEASE, "r", DATE + 2, pair(i)));

        assertThat(together(salvaged, LOGIN, DEVICE)).isEqualTo(PEOPLE);
    }

    @Test
    @ExpectedToFail(value = "the guessed mark hides the link that was cut", withExceptions = AssertionError.class)
    void aBlockStillHoldsALinkThatAlsoMetARetraction() {
        goBackOver(false, () -> {
            each(i -> operator(Op.UNLINK, "c", 100, LOGIN.formatted(i), COOKIE.formatted(i)));
            each(i -> operator(Op.UNLINK, "c", 100, DEVICE.formatted(i), COOKIE.formatted(i)));
            unlinkAll(40);
            each(i -> link(50, LOGIN.formatted(i), DEVICE.formatted(i), COOKIE.formatted(i)));
            each(i -> operator(Op.BLOCK, "b", 60, LOGIN.formatted(i)));
        });

        assertThat(heldPairs(salvage())).isEqualTo(PEOPLE);
    }

    private long heldPairs(TenantEntry of) {
        return cluster.call("n1", service -> service.describe(of)).counts().held();
    }

    private static List<Identifier> pair(int person) {
        return List.of(Identifier.of(LOGIN.formatted(person)), Identifier.of(DEVICE.formatted(person)));
    }

    private void linkAll(TenantEntry to, long ts) {
        write(to, PEOPLE, i -> link(ts, LOGIN.formatted(i), DEVICE.formatted(i)));
    }

    private void unlinkAll(long ts) {
        each(i -> operator(Op.UNLINK, "u" + ts, ts, LOGIN.formatted(i), DEVICE.formatted(i)));
    }
}
