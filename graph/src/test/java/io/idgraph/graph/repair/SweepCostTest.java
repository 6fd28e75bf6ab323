package io.idgraph.graph.repair;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Op;
import io.idgraph.graph.rules.LocalTenant;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SweepCostTest {
    private static final String KIOSK = "device:kiosk";

    @Test
    void repairingOneSplitTakesNoLongerAmongOtherPeoplesHeldPairs() {
        assertThat(stepsToRepairASplit(600, 20_000)).isLessThanOrEqualTo(2 * stepsToRepairASplit(600, 0));
    }

    @Test
    void norIfOneMemberHasThousands() {
        assertThat(stepsToRepairASplit(2000, 20_000)).isLessThanOrEqualTo(2 * stepsToRepairASplit(2000, 0));
    }

    @Test
    void norIfTenMembersHaveThousandsTogether() {
        assertThat(stepsToRepairASplit(10, 2500, 40_000)).isLessThanOrEqualTo(2 * stepsToRepairASplit(10, 2500, 0));
    }

    private static int stepsToRepairASplit(int heldPairs, int unrelatedHeldPairs) {
        return stepsToRepairASplit(1, heldPairs, unrelatedHeldPairs);
    }

    private static int stepsToRepairASplit(int members, int heldPairs, int unrelatedHeldPairs) {
        IntFunction<String> member = i -> i % members == 0 ? KIOSK : KIOSK + i % members;
        LocalTenant tenant = new LocalTenant();
        tenant.apply(link(1, KIOSK, "cookie:first"), event(Op.UNBLOCK, "vouched", 0, KIOSK));
        IntStream.range(1, members)
                .mapToObj(member)
                .forEach(other -> tenant.apply(link(1, KIOSK, other), event(Op.UNBLOCK, "vouched", 0, other)));
        tenant.home.changePolicy(LocalTenant.maxProfileSize(1));
        IntStream.range(0, heldPairs).forEach(i -> tenant.apply(link(1, member.apply(i), "cookie:waiting" + i)));
        IntStream.range(0, unrelatedHeldPairs).forEach(i -> tenant.apply(link(1, "login:" + i, "cookie:" + i)));
        tenant.apply(event(Op.UNLINK, "split", 2, KIOSK, "cookie:first"));

        RepairSearch search = new RepairSearch();
        int steps = 0;
        for (; tenant.home.needsRepair(); steps++) {
            Repairs repairs = tenant.read(search::nextStep);
            tenant.apply(repairs.events());
            tenant.home.repairsDone(repairs.progress());
        }
        return steps;
    }
}
