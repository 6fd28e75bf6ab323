package io.idgraph.server.http;

import static io.idgraph.server.http.Application.KEYLESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemoryBudgetTest {
    private static final int ROOM = 32_000;

    private long nanos;
    private final MemoryBudget budget = new MemoryBudget(ROOM, 1_000_000, () -> nanos);

    @Test
    void theWriteKeysOfAllTenantsTogetherLeaveRoomForStrongerOnes() {
        for (int tenant = 0; tenant < 30; tenant++) {
            fill("t" + tenant, Rank.WRITE);
        }

        assertThat(fill("t0", Rank.ADMIN)).isGreaterThan(ROOM / 50);
        assertThat(fill("t0", Rank.OPERATOR)).isGreaterThan(ROOM / 50);
    }

    @Test
    void aTenantWithKeysOfEveryRankLeavesRoomForOthers() {
        for (Rank rank : List.of(Rank.WRITE, Rank.READ, Rank.ADMIN)) {
            fill("greedy", rank);
        }

        assertThat(fill("quiet", Rank.WRITE)).isGreaterThan(ROOM / 8);
    }

    @Test
    void onlyAKeylessLeaseThatHasLongWaitedForItsClientGivesWay() {
        List<String> hungUp = new ArrayList<>();
        budget.lease(KEYLESS, Rank.KEYLESS, 4_000).giveWayBy(() -> false);
        budget.lease(KEYLESS, Rank.KEYLESS, 4_000).giveWayBy(() -> hungUp.add("oldest"));
        budget.lease(KEYLESS, Rank.KEYLESS, 4_000).giveWayBy(() -> hungUp.add("younger"));
        assertThatThrownBy(() -> budget.lease(KEYLESS, Rank.KEYLESS, 4_000)).isInstanceOf(HttpError.class);

        nanos += MemoryBudget.PAUSE_NANOS_MAX;
        budget.lease(KEYLESS, Rank.KEYLESS, 4_000);

        assertThat(hungUp).containsExactly("oldest");
        assertThat(budget.usedBytes()).isEqualTo(12_000);
    }

    @Test
    void aKeylessUploadThatKeepsUpGivesWayToNoneOfItsSize() {
        List<String> gaveWay = new ArrayList<>();
        MemoryBudget.Lease steady = budget.lease(KEYLESS, Rank.KEYLESS, 6_000);
        steady.giveWayBy(() -> gaveWay.add("steady"));
        MemoryBudget.Lease trickle = budget.lease(KEYLESS, Rank.KEYLESS, 6_000);
        trickle.giveWayBy(() -> gaveWay.add("trickle"));
        long step = MemoryBudget.PAUSE_NANOS_MAX / 2;
        for (int i = 0; i < 10; i++) {
            steady.noteProgress(step);
            trickle.noteProgress(step / 10);
            nanos += step;
        }

        budget.lease(KEYLESS, Rank.KEYLESS, 6_000);

        assertThatThrownBy(() -> budget.lease(KEYLESS, Rank.KEYLESS, 6_000)).isInstanceOf(HttpError.class);
        assertThat(gaveWay).containsExactly("trickle");
    }

    @Test
    void aKeylessUploadGrowsAtTheCostOfYoungerOnesOnly() {
        List<String> gaveWay = new ArrayList<>();
        MemoryBudget.Lease older = budget.lease(KEYLESS, Rank.KEYLESS, 7_000);
        older.giveWayBy(() -> gaveWay.add("older"));
        MemoryBudget.Lease younger = budget.lease(KEYLESS, Rank.KEYLESS, 7_000);
        younger.giveWayBy(() -> gaveWay.add("younger"));
        nanos += MemoryBudget.DISPLACE_AFTER_NANOS;

        assertThatThrownBy(() -> younger.growTo(8_000)).isInstanceOf(HttpError.class);
        older.growTo(8_000);

        assertThat(gaveWay).containsExactly("younger");
    }

    @Test
    void theYoungestLargeKeylessUploadGivesWayToASmallOne() {
        List<String> gaveWay = new ArrayList<>();
        budget.lease(KEYLESS, Rank.KEYLESS, 7_000).giveWayBy(() -> gaveWay.add("oldest"));
        budget.lease(KEYLESS, Rank.KEYLESS, 7_000).giveWayBy(() -> gaveWay.add("youngest"));
        nanos += MemoryBudget.DISPLACE_AFTER_NANOS;

        budget.lease(KEYLESS, Rank.KEYLESS, 500);

        assertThat(gaveWay).containsExactly("youngest");
    }

    @Test
    void aStrangersMovingUploadsLeaveRoomForABatchWithItsKeyInTheBody() {
        List<String> gaveWay = new ArrayList<>();
        List<MemoryBudget.Lease> strangers = new ArrayList<>();
        for (int i = 0; i < 7; i++) {
            strangers.add(budget.lease(KEYLESS, Rank.KEYLESS, 2_000, "stranger"));
            strangers.getLast().giveWayBy(() -> gaveWay.add("stranger"));
        }

        MemoryBudget.Lease batch = budget.lease(KEYLESS, Rank.KEYLESS, 1_000, "sender");
        batch.giveWayBy(() -> gaveWay.add("sender"));
        batch.growTo(4_000);
        nanos += MemoryBudget.DISPLACE_AFTER_NANOS;
        assertThatThrownBy(() -> budget.lease(KEYLESS, Rank.KEYLESS, 400, "stranger"))
                .isInstanceOf(HttpError.class);
        strangers.getFirst().growTo(3_000);

        assertThat(gaveWay).containsExactly("stranger", "stranger", "stranger");
    }

    @Test
    void fromOneAddressTheyGiveWayToABatchThatComesFarFaster() {
        List<Integer> gaveWay = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            int number = i;
            MemoryBudget.Lease stranger = budget.lease(KEYLESS, Rank.KEYLESS, 2_000);
            stranger.giveWayBy(() -> gaveWay.add(number));
            stranger.noteProgress(MemoryBudget.DISPLACE_AFTER_NANOS);
        }
        nanos += MemoryBudget.DISPLACE_AFTER_NANOS;
        MemoryBudget.Lease batch = budget.lease(KEYLESS, Rank.KEYLESS, 100);
        batch.giveWayBy(() -> false);

        batch.noteProgress(2 * MemoryBudget.DISPLACE_AFTER_NANOS);
        assertThatThrownBy(() -> batch.growTo(2_500)).isInstanceOf(HttpError.class);
        batch.noteProgress(3 * MemoryBudget.DISPLACE_AFTER_NANOS);
        batch.growTo(2_500);

        assertThat(gaveWay).containsExactly(5);
    }

    @Test
    @ExpectedToFail(
            value = "behind one proxy nothing tells a sender from a stranger before its key has come",
            withExceptions = HttpError.class)
    void strangersFromTheSendersAddressLeaveRoomForABatchWithItsKeyInTheBody() {
        for (int i = 0; i < 7; i++) {
            budget.lease(KEYLESS, Rank.KEYLESS, 2_000).giveWayBy(() -> true);
        }
        nanos += MemoryBudget.DISPLACE_AFTER_NANOS;

        budget.lease(KEYLESS, Rank.KEYLESS, 1_000);

        assertThat(budget.usedBytes()).isLessThanOrEqualTo(ROOM / 2);
    }

    /** Behind one proxy nothing tells a sender from a stranger before its key has come, so the key goes in the path. */
    @Test
    void strangersFromTheSendersAddressLeaveRoomForABatchWithItsKeyInTheHead() {
        for (int i = 0; i < 7; i++) {
            budget.lease(KEYLESS, Rank.KEYLESS, 2_000).giveWayBy(() -> true);
        }
        long before = budget.usedBytes();
        assertThatThrownBy(() -> budget.lease(KEYLESS, Rank.KEYLESS, 1_000)).isInstanceOf(HttpError.class);

        budget.lease("t", Rank.WRITE, 1_000);

        assertThat(budget.usedBytes()).isGreaterThan(before);
    }

    @Test
    void aLeaseThatCannotMoveStaysWhereItWas() {
        MemoryBudget.Lease lease = budget.lease(KEYLESS, Rank.KEYLESS, 10_000);
        long filled = fill("t", Rank.WRITE);

        assertThatThrownBy(() -> lease.moveTo("t", Rank.WRITE)).isInstanceOf(HttpError.class);

        lease.end();
        assertThat(budget.usedBytes()).isEqualTo(filled);
    }

    /** Returns how much the account could take. */
    private long fill(String account, Rank rank) {
        long before = budget.usedBytes();
        assertThatThrownBy(() -> {
                    for (int i = 0; i < ROOM; i++) {
                        budget.lease(account, rank, 10);
                    }
                })
                .isInstanceOf(HttpError.class);
        return budget.usedBytes() - before;
    }
}
