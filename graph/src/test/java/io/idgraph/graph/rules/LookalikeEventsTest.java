package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Status;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open faults, in which an event looks just like another that needs the opposite result. See journal/lookalike-events.md. */
class LookalikeEventsTest {
    private static final long NOW = 1_767_225_600_000L;
    private static final String[] PAIR = {"login:ada", "cookie:c"};

    private final LocalTenant tenant = new LocalTenant();

    @Test
    @ExpectedToFail("links are told apart by their times, and their IDs are not kept")
    void aLinkThatComesAgainWithItsIdAndANewTimeUndoesNoRetraction() {
        tenant.apply(event(Op.LINK, "l", NOW, PAIR), event(Op.UNLINK, "u", NOW + 1, PAIR));

        tenant.apply(event(Op.LINK, "l", NOW + 2, PAIR));

        assertThat(tenant.together(PAIR[0], PAIR[1])).isFalse();
    }

    @Test
    @ExpectedToFail("an unlink acts whatever its time, and pairs keep no time of receipt")
    void anUnlinkThatIsResentAfterALossSparesANewerLink() {
        Event unlink = event(Op.UNLINK, "u", NOW + 1, PAIR);
        tenant.apply(link(NOW, PAIR));
        LocalTenant goneBack = tenant.restoredCopy();
        tenant.apply(unlink);

        goneBack.apply(link(NOW + 2, PAIR), unlink);

        assertThat(goneBack.together(PAIR[0], PAIR[1])).isTrue();
    }

    @Test
    @ExpectedToFail("the floor covers all times up to the fast clock's")
    void aFastClockDoesNotKeepAnErasedPersonFromReturning() {
        tenant.apply(
                flagged(Flags.UNSURE, NOW + Event.UNSURE_AHEAD_MILLIS_MAX, PAIR), event(Op.ERASE, "e", NOW, PAIR[0]));

        assertThat(tenant.status(link(NOW + 1, PAIR))).isEqualTo(Status.APPLIED);
    }
}
