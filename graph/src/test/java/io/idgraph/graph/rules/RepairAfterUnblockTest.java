package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Automatic repair gives nobody what a rejoin could still bring back. */
class RepairAfterUnblockTest extends BlockStory {
    @Test
    @ExpectedToFail(value = "repair sees only the cut pairs of what was split", withExceptions = AssertionError.class)
    void repairGivesAwayNoUnblockedPhoneWhenTheStrangersProfileSplits() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, FRIEND, PHONE), link(3, PHONE, TABLET));
        send(Op.BLOCK, PHONE);
        tenant.repair();
        send(Op.UNBLOCK, PHONE);
        tenant.apply(link(4, LOGIN, "cookie:wrong"));
        send(Op.UNLINK, LOGIN, "cookie:wrong");

        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }

    @Test
    void repairGivesAwayNoPhoneThatOnlyHisDeviceTiedToHim() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, "email:bob@example.com", "device:bobs"));
        tenant.apply(link(3, PHONE, "device:bobs"), link(4, PHONE, TABLET));
        send(Op.BLOCK, PHONE);
        send(Op.UNBLOCK, PHONE);
        tenant.apply(link(5, PHONE, "cookie:wrong"));

        send(Op.UNLINK, PHONE, "cookie:wrong");
        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }

    @Test
    void repairGivesAwayNoPhoneThatWasUnblockedWithoutARejoin() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, FRIEND, PHONE, TABLET));
        send(Op.BLOCK, PHONE);
        tenant.repair();
        send(Op.UNBLOCK, PHONE);
        tenant.apply(link(3, PHONE, "cookie:wrong"));
        send(Op.UNLINK, PHONE, "cookie:wrong");

        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }
}
