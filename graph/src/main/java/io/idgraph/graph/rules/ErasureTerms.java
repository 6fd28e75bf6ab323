package io.idgraph.graph.rules;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Shown;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.OpHash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells whether an erasure has met what its sender meant. */
public final class ErasureTerms {
    /** An erasure that leaves its held pairs reads so many pages of partners for each identifier that it names, to list them. */
    public static final int PAGES_LISTED_MAX = 128;

    private ErasureTerms() {}

    /**
     * What an erasure is remembered by once it has met several people, so that its redelivery erases nobody after a split.
     * Its own hash stays free for the same request, confirmed. The two have one key, and so travel together.
     */
    public static OpHash hashOfRefused(OpHash erasure) {
        return new OpHash(erasure.high(), ~erasure.low());
    }

    public static boolean leavesHeldPairs(Home home, EventCursor erasure) {
        return erasure.is(Flags.LEAVES_HELD_PAIRS) && home.edition().isAtLeast(Edition.SEVENTH);
    }

    /**
     * Null if it may go on.
     *
     * @param met the profile of each of its identifiers that has one
     */
    public static @Nullable Status refusalOf(Home home, Event erasure, List<Profile> met, boolean wasRefused) {
        Shown shown = erasure.shown();
        if (shown != null) {
            var ids = new ProfileIds(home.keys());
            if (met.size() < erasure.identifiers().size()
                    || !met.stream().allMatch(now -> shown.equals(new Shown(ids.scrambled(now.id()), now.version())))) {
                return Status.PROFILE_CHANGED;
            }
        }
        return erasure.is(Flags.IF_ONE_PERSON)
                        && (wasRefused || met.stream().anyMatch(home.limits()::mayBeSeveralPeople))
                ? Status.SEVERAL_PEOPLE
                : null;
    }
}
