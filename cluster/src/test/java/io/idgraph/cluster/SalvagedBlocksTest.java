package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Op;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A salvage makes each standing block again, which should then keep what it kept before. */
class SalvagedBlocksTest extends SalvageFixture {
    private static final String EMAIL = "email:ann%d@example.org";
    private static final String PHONE = "phone:+141555526%02d";
    private static final String TABLET = "device:%d";
    private static final String OTHER_LOGIN = "login:dan%d";
    private static final String OTHER_EMAIL = "email:dan%d@example.org";

    @Test
    @ExpectedToFail(
            value = "the remade block cuts no link, so it reserves nothing",
            withExceptions = AssertionError.class)
    void aBlockThatCutOnlyABrowserStillReservesHerPhone() {
        linkAll(tenant, 1, EMAIL, "cookie:ann%d");
        blockEmails(2);
        linkAll(tenant, 3, EMAIL, PHONE, TABLET);
        goBackOver(false, () -> {});

        assertNoStrangerGetsHerPhone(salvage());
    }

    @Test
    @ExpectedToFail(value = "the piece looks just as the remade block left it", withExceptions = AssertionError.class)
    void aRejoinStillRefusesAPieceThatHasGainedAnotherEmail() {
        linkAll(tenant, 1, EMAIL, TABLET);
        linkAll(tenant, 2, OTHER_LOGIN, TABLET);
        blockEmails(3);
        linkAll(tenant, 4, OTHER_LOGIN, OTHER_EMAIL);
        goBackOver(false, () -> {});
        TenantEntry salvaged = salvage();

        write(salvaged, PEOPLE, i -> operator(Op.UNBLOCK, "u", Long.MAX_VALUE / 2, EMAIL.formatted(i)));
        write(salvaged, PEOPLE, i -> operator(Op.RETRY, "r", 1, EMAIL.formatted(i), TABLET.formatted(i)));

        assertThat(together(salvaged, EMAIL, OTHER_EMAIL)).isZero();
    }

    @Test
    @ExpectedToFail(value = "the block is remade before the log's links", withExceptions = AssertionError.class)
    void whatABlockCutFromARecentCustomerStillWaits() {
        goBackOver(false, () -> {
            linkAll(tenant, 1, EMAIL, PHONE, TABLET);
            blockEmails(2);
        });

        assertNoStrangerGetsHerPhone(salvage());
    }

    @Test
    @ExpectedToFail(value = "only a standing block cuts its links again", withExceptions = AssertionError.class)
    void whatALiftedBlockHadCutStillWaits() {
        linkAll(tenant, 1, EMAIL, PHONE, TABLET);
        goBackOver(false, () -> {
            blockEmails(2);
            each(i -> operator(Op.UNBLOCK, "u", 3, EMAIL.formatted(i)));
        });

        assertNoStrangerGetsHerPhone(salvage());
    }

    private void assertNoStrangerGetsHerPhone(TenantEntry of) {
        linkAll(of, 9, OTHER_LOGIN, TABLET);
        assertThat(together(of, OTHER_LOGIN, PHONE)).isZero();
    }

    private void blockEmails(long ts) {
        each(i -> operator(Op.BLOCK, "b", ts, EMAIL.formatted(i)));
    }

    private void linkAll(TenantEntry to, long ts, String... patterns) {
        write(
                to,
                PEOPLE,
                i -> link(ts, Stream.of(patterns).map(one -> one.formatted(i)).toArray(String[]::new)));
    }
}
