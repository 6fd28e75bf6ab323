package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a salvage, a block keeps what it kept before. */
class SalvagedBlocksTest extends SalvageFixture {
    private static final String EMAIL = "email:ann%d@example.org";
    private static final String PHONE = "phone:+141555526%02d";
    private static final String TABLET = "device:%d";
    private static final String OTHER_LOGIN = "login:dan%d";
    private static final String OTHER_EMAIL = "email:dan%d@example.org";

    @Test
    void aBlockThatCutOnlyABrowserStillReservesHerPhone() {
        linkAll(tenant, 1, EMAIL, "cookie:ann%d");
        blockEmails(2);
        linkAll(tenant, 3, EMAIL, PHONE, TABLET);
        goBackOver(false, () -> {});

        assertNoStrangerGetsHerPhone(salvage());
    }

    @Test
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
    void whatABlockCutFromARecentCustomerStillWaits() {
        goBackOver(false, () -> {
            linkAll(tenant, 1, EMAIL, PHONE, TABLET);
            blockEmails(2);
        });

        assertNoStrangerGetsHerPhone(salvage());
    }

    @Test
    void whatALiftedBlockHadCutStillWaits() {
        linkAll(tenant, 1, EMAIL, PHONE, TABLET);
        goBackOver(false, () -> {
            blockEmails(2);
            each(i -> operator(Op.UNBLOCK, "u", 3, EMAIL.formatted(i)));
        });

        assertNoStrangerGetsHerPhone(salvage());
    }

    @Test
    void alsoIfHerTabletHasAnotherHold() {
        linkAll(tenant, 1, EMAIL, PHONE, TABLET);
        linkAll(tenant, 1, OTHER_EMAIL, TABLET);
        goBackOver(true, () -> blockEmails(2));
        TenantEntry salvaged = salvage();
        int herEmailIsKept = together(salvaged, EMAIL, PHONE);

        linkAll(salvaged, 9, OTHER_LOGIN, TABLET);

        assertThat(together(salvaged, OTHER_LOGIN, PHONE))
                .as("only where no shard saw the block")
                .isLessThanOrEqualTo(herEmailIsKept)
                .isLessThan(PEOPLE);
    }

    @Test
    void aRejoinStillBringsBackAPieceThatIsAsTheBlockLeftIt() {
        linkAll(tenant, 1, EMAIL, TABLET);
        linkAll(tenant, 2, OTHER_LOGIN, TABLET);
        each(i -> new Event(
                Op.LINK,
                null,
                3,
                link(3, OTHER_LOGIN.formatted(i), OTHER_EMAIL.formatted(i)).identifiers(),
                Flags.CONFIRMED));
        blockEmails(4);
        goBackOver(false, () -> each(i -> link(5, "cookie:late" + i)));
        TenantEntry salvaged = salvage();

        write(salvaged, PEOPLE, i -> operator(Op.UNBLOCK, "u", Long.MAX_VALUE / 2, EMAIL.formatted(i)));
        write(salvaged, PEOPLE, i -> operator(Op.RETRY, "r", 1, EMAIL.formatted(i), TABLET.formatted(i)));

        assertThat(together(salvaged, EMAIL, OTHER_EMAIL)).isEqualTo(PEOPLE);
    }

    @Test
    @ExpectedToFail(value = "the cuts name the lost block, and not its repeat", withExceptions = AssertionError.class)
    void aLostBlockThatIsSentAgainCanBeUndoneByARejoin() {
        linkAll(tenant, 1, EMAIL, PHONE, TABLET);
        goBackOver(true, () -> blockEmails(2));
        TenantEntry salvaged = salvage();

        write(salvaged, PEOPLE, i -> operator(Op.BLOCK, "b", 2, EMAIL.formatted(i)));

        IntStream.range(0, PEOPLE)
                .mapToObj(i -> Query.held(Identifier.of(EMAIL.formatted(i)), null, 10))
                .forEach(query -> {
                    HeldPage page =
                            cluster.call("n1", service -> service.read(salvaged, query, IdentityService.LATEST));
                    assertThat(page.held())
                            .allMatch(hold -> hold.isDueToBlock(Objects.requireNonNull(page.lastBlock())));
                });
    }

    @Test
    @ExpectedToFail(value = "a rejoin knows an unchanged piece by its version", withExceptions = AssertionError.class)
    void aPieceThatABlockCutHasAVersionFromTheNewLog() {
        linkAll(tenant, 1, EMAIL, PHONE);
        blockEmails(2);
        long oldVersion = versionOfTheFirstPhone(tenant);
        goBackOver(false, () -> each(i -> link(3, "cookie:late" + i)));

        assertThat(versionOfTheFirstPhone(salvage())).isGreaterThan(oldVersion);
    }

    private long versionOfTheFirstPhone(TenantEntry of) {
        return profilesOf(of, List.of(PHONE.formatted(0))).getFirst().version();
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
