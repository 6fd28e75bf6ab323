package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static io.idgraph.graph.rules.LocalTenant.untimed;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Status;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A link from a clock that is years fast changes nothing when it comes again, and keeps out no other. */
class IgnoredTimesTest extends BlockStory {
    private static final long NOW = 1_767_268_800_000L;
    private static final long AHEAD = NOW + Duration.ofDays(900).toMillis();

    @Test
    void itUndoesNoUnlinkEvenIfItWasARepeat() {
        tenant.apply(link(NOW, LOGIN, TABLET), untimed(AHEAD, LOGIN, TABLET));
        tenant.apply(event(Op.UNLINK, "u", NOW + 1, LOGIN, TABLET));
        tenant = tenant.restoredCopy();

        assertThat(tenant.status(link(AHEAD, LOGIN, TABLET))).isEqualTo(Status.STALE);
    }

    @Test
    void itDoesNotConfirmAGiftAsAnotherDaysLink() {
        tenant.apply(link(NOW, LOGIN, EMAIL), untimed(AHEAD, LOGIN, FRIEND), link(NOW, LOGIN, FRIEND));

        assertThat(tenant.status(link(AHEAD, LOGIN, FRIEND))).isEqualTo(Status.HELD);
        assertThat(tenant.held(null, 10)).hasSize(1);
    }

    @Test
    void aRightClockStillUndoesTheUnlink() {
        tenant.apply(untimed(AHEAD, LOGIN, TABLET), event(Op.UNLINK, "u", NOW, LOGIN, TABLET));

        assertThat(tenant.status(link(NOW + 1, LOGIN, TABLET))).isEqualTo(Status.APPLIED);
    }

    @Test
    void soDoesAnotherPairsLinkWithThatTime() {
        tenant.apply(untimed(AHEAD, LOGIN, TABLET), event(Op.UNLINK, "u", NOW, LOGIN, PHONE));

        assertThat(tenant.status(link(AHEAD, LOGIN, PHONE))).isEqualTo(Status.APPLIED);
    }

    @Test
    void aBatchKeepsTheTime() {
        List<Event> events = List.of(untimed(AHEAD, LOGIN), event(Op.BLOCK, "b", NOW, LOGIN), untimed(-1, PHONE));
        EventBatch batch = EventBatch.of(events);

        batch.check();

        assertThat(batch.events()).isEqualTo(events);
    }
}
