package io.idgraph.cluster.epoch;

import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Outbox;
import io.idgraph.cluster.state.View;
import io.idgraph.graph.epoch.EpochDraft;
import io.idgraph.graph.epoch.KnownRepeats;
import io.idgraph.graph.epoch.ScreenedEvents;
import io.idgraph.graph.event.EventBatch;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a leader's {@link KnownRepeats} in step with the home. They are dropped when anything but epochs of events has run. */
final class RepeatScreen {
    private final Supplier<KnownRepeats> maker;

    /** Most tenants are whole, and never need one. */
    private @Nullable KnownRepeats known;

    /** The end of the last epoch that they have been shown. */
    private long epoch;

    private long position;

    RepeatScreen(Supplier<KnownRepeats> maker) {
        this.maker = maker;
    }

    ScreenedEvents screen(HomeReplica home, List<EventBatch> batches) {
        return inStepWith(home).screen(batches);
    }

    /** Learns from the slices' answers, which show this view or a later one, and adds what was known already. */
    Optional<EpochDraft> complete(HomeReplica home, View asked, ScreenedEvents events, EpochDraft answers) {
        if (answers.plan().settledRepeats() > 0 && endOf(asked.epoch(), home) != null) {
            int missed = Math.toIntExact(home.view().epoch() - asked.epoch());
            inStepWith(home).learn(answers.plan(), home.recent().last(missed));
        }
        return events.complete(answers);
    }

    /** Must be its last call. */
    void clear() {
        if (known != null) {
            known.clear();
        }
    }

    private KnownRepeats inStepWith(HomeReplica home) {
        KnownRepeats repeats = known == null ? maker.get() : known;
        known = repeats;
        View shown = endOf(epoch, home);
        if (shown == null || shown.position() != position) {
            repeats.clear();
        }
        for (Outbox outbox : home.recent().outboxes()) {
            if (outbox.epoch() > epoch && !outbox.overflows().isEmpty()) {
                repeats.clear();
            } else if (outbox.epoch() > epoch) {
                outbox.mutations().forEach(repeats::forgetReshaped);
            }
        }
        epoch = home.view().epoch();
        View now = endOf(epoch, home);
        position = now == null ? -1 : now.position();
        return repeats;
    }

    /** Null unless only epochs of events have followed it, of which the home still has the write sets. */
    private static @Nullable View endOf(long epoch, HomeReplica home) {
        View earlier = home.recent().viewAfter(epoch);
        return earlier == null && epoch == home.view().epoch() ? home.view() : earlier;
    }
}
