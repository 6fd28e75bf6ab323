package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SalvagedRetriesTest extends SalvageFixture {
    @Override
    void beforeTheLoss() {
        var noRepairs = new PolicyChange(null, null, null, false, null, null);
        cluster.call("n1", service -> service.putTenant("t", noRepairs));
        each(i -> link(10, "login:" + i, "cookie:" + i));
        each(i -> link(10, "login:ann" + i, "device:" + i));
        each(i -> link(10, "login:bob" + i, "device:" + i));
    }

    @Test
    void aPairThatWasRetractedAndLinkedAgainStaysLinked() {
        assertThat(linkedAgainAfter(() -> {})).isEqualTo(PEOPLE);
    }

    @Test
    void alsoAfterARetryWithALaterTime() {
        assertThat(linkedAgainAfter(() -> each(i -> operator(Op.RETRY, "r", 100, "login:" + i, "cookie:" + i))))
                .isEqualTo(PEOPLE);
    }

    @Test
    void butNeitherARepeatNorARetractedLinkJoinsThePair() {
        goBackOver(false, () -> {
            each(i -> operator(Op.RETRY, "r", 100, "login:" + i, "cookie:" + i));
            each(i -> operator(Op.UNLINK, "u", 11, "login:" + i, "cookie:" + i));
            each(i -> link(12, "login:" + i, "cookie:" + i));
            each(i -> operator(Op.UNLINK, "v", 2, "login:" + i, "cookie:" + i));
            each(i -> link(12, "login:" + i, "cookie:" + i));
        });
        TenantEntry salvaged = salvage();

        assertThat(together(salvaged, "login:%d", "cookie:%d")).isZero();
        assertThat(linkedAfterALink(salvaged, 12, "login:%d", "cookie:%d")).isZero();
    }

    @Test
    void alsoIfTheLinkComesAfterTheSalvage() {
        goBackOver(false, () -> {
            each(i -> operator(Op.RETRY, "r", 100, "login:" + i, "cookie:" + i));
            each(i -> operator(Op.UNLINK, "u", 11, "login:" + i, "cookie:" + i));
        });
        TenantEntry salvaged = salvage();

        assertThat(linkedAfterALink(salvaged, 11, "login:%d", "cookie:%d")).isZero();
        assertThat(linkedAfterALink(salvaged, 12, "login:%d", "cookie:%d")).isEqualTo(PEOPLE);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 100})
    void eachPairThatARetryLinkedKeepsItsOwnMark(long retriedAt) {
        goBackOver(false, () -> {
            each(i -> link(20, "login:bob" + i, "device:" + i));
            each(i -> link(30, "login:" + i, "cookie:" + i));
            each(i -> link(30, "login:bob" + i, "cookie:" + i));
            each(i -> link(30, "device:" + i, "cookie:" + i));
            each(i -> operator(Op.UNLINK, "u", 30, "login:ann" + i, "device:" + i));
            each(i -> operator(Op.UNLINK, "u", 30, "login:" + i, "cookie:" + i));
            each(i -> operator(Op.RETRY, "r", retriedAt, "login:bob" + i, "device:" + i, "cookie:" + i));
        });
        TenantEntry salvaged = salvage();
        assertThat(together(salvaged, "login:bob%d", "device:%d")).isEqualTo(PEOPLE);

        write(salvaged, PEOPLE, i -> operator(Op.UNLINK, "v", 2, "login:bob" + i, "device:" + i, "cookie:" + i));

        assertThat(linkedAfterALink(salvaged, 20, "login:bob%d", "device:%d")).isZero();
        assertThat(linkedAfterALink(salvaged, 30, "login:bob%d", "cookie:%d")).isZero();
        assertThat(linkedAfterALink(salvaged, 21, "login:bob%d", "device:%d")).isEqualTo(PEOPLE);
    }

    @Test
    void aRetryStillLinksAPairWhoseHoldIsOnNoShard() {
        TenantEntry salvaged = salvagedAfterBobGotTheDevice();

        assertThat(together(salvaged, "login:bob%d", "device:%d")).isEqualTo(PEOPLE);
        assertThat(together(salvaged, "login:ann%d", "device:%d")).isZero();
        write(salvaged, PEOPLE, i -> operator(Op.UNLINK, "v", 2, "login:bob" + i, "device:" + i));
        assertThat(linkedAfterALink(salvaged, 10, "login:bob%d", "device:%d")).isZero();
    }

    @Test
    @ExpectedToFail(value = "its mark went with its hold", withExceptions = AssertionError.class)
    void andThatPairKeepsItsOwnMarkToo() {
        TenantEntry salvaged = salvagedAfterBobGotTheDevice();

        write(salvaged, PEOPLE, i -> operator(Op.UNLINK, "v", 11, "login:bob" + i, "device:" + i));

        assertThat(linkedAfterALink(salvaged, 12, "login:bob%d", "device:%d")).isEqualTo(PEOPLE);
    }

    private TenantEntry salvagedAfterBobGotTheDevice() {
        goBackOver(false, () -> {
            each(i -> operator(Op.UNLINK, "u", 11, "login:ann" + i, "device:" + i));
            each(i -> operator(Op.RETRY, "r", 100, "login:bob" + i, "device:" + i));
        });
        return salvage();
    }

    private int linkedAfterALink(TenantEntry to, long ts, String one, String other) {
        write(to, PEOPLE, i -> link(ts, one.formatted(i), other.formatted(i)));
        return together(to, one, other);
    }

    private int linkedAgainAfter(Runnable first) {
        goBackOver(false, () -> {
            first.run();
            each(i -> operator(Op.UNLINK, "u", 11, "login:" + i, "cookie:" + i));
            each(i -> link(12, "login:" + i, "cookie:" + i));
        });
        return together(salvage(), "login:%d", "cookie:%d");
    }
}
