package io.idgraph.graph.rules;

import io.idgraph.graph.draft.IgnoredTimes;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.policy.Anchors;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.state.ErasureTombstone;
import io.idgraph.graph.state.Erasures;
import io.idgraph.graph.state.EventTimes;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Fingerprint;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What horizons, floors and suppressions do to an event. A set of its identifiers has a bit for the place of each. */
final class Barring {
    private Barring() {}

    /** Adds to {@link Home#leftOutOf} what only an identifier that is no member can be left out for. */
    static int screen(Home home, EventCursor event, int leftOut) {
        Erasures erasures = home.erasures();
        if (erasures.isEmpty()) {
            return leftOut;
        }
        if (!event.op().sees()) {
            noteRedelivery(home, event);
            for (int i = 0; i < event.identifierCount(); i++) {
                int offset = event.identifierOffset(i);
                if (!Fingerprint.isAt(event.array(), offset) && erasures.isErased(event.array(), offset)) {
                    erasures.noteMention();
                }
            }
            return leftOut;
        }
        if (event.op() == Op.RELEASE && home.edition().isAtLeast(Edition.FIFTH) && namesErased(erasures, event)) {
            noteRedelivery(home, event);
            return all(event); // An operator's decision is no sign that the person has returned.
        }
        // Aliases without an anchor count at no delivery, so their time must keep no other link out.
        boolean mayCount = Anchors.withUnanchored(home.limits(), event, leftOut) != all(event);
        boolean notesTimes =
                !home.edition().isAtLeast(Edition.SEVENTH) || Anchors.aliasesOf(home.limits(), event) != all(event);
        if (notesTimes
                && event.ignoredTs() != Event.NONE_IGNORED
                && home.edition().isAtLeast(Edition.FIFTH)) {
            noteIgnoredTime(home, event, event.ignoredTs());
        }
        if (mayCount
                && event.hasId()
                && namesErased(erasures, event)
                && home.recentLinks().isResent(event)) {
            noteIgnoredTime(home, event, event.ts());
        }
        if (notesTimes
                && leftOut != all(event)
                && home.edition().isAtLeast(Edition.FIFTH)
                && EventTimes.isFast(event)) {
            noteTimeInGaps(home, event);
        }
        int ignored = withCompany(event, ignoredBefore(home, event));
        // A suppressed person's new visits are no part of her erasure, which would else never count as purged.
        noteRedelivery(home, event, ignored | withoutNewVisits(home, event, leftOut));
        if (home.edition().isAtLeast(Edition.SEVENTH)) {
            // An alias without an anchor is no return, however new its link is.
            noteRedelivery(home, event, Anchors.withUnanchored(home.limits(), event, leftOut) & ~leftOut);
        }
        return suppress(home, event, leftOut | ignored);
    }

    /** Those that would be left out even if no refused link had raised a floor. */
    private static int withoutNewVisits(Home home, EventCursor event, int leftOut) {
        if (leftOut == 0) {
            return 0;
        }
        int erased = 0;
        for (int rest = leftOut; rest != 0; rest &= rest - 1) {
            ErasureTombstone floor = floorOfFirst(rest, home.erasures(), event);
            erased |= floor != null && event.ts() <= floor.erasedTs() ? Integer.lowestOneBit(rest) : 0;
        }
        return withCompany(event, erased) | home.horizons().leftOutOf(event);
    }

    /** The log has an event's values whatever its outcome. */
    static void noteRedelivery(Home home, EventCursor event) {
        noteRedelivery(home, event, all(event));
    }

    private static void noteRedelivery(Home home, EventCursor event, int set) {
        for (int rest = home.edition().isAtLeast(Edition.FIFTH) ? set : 0; rest != 0; rest &= rest - 1) {
            int offset = event.identifierOffset(Integer.numberOfTrailingZeros(rest));
            ErasureTombstone floor = Fingerprint.isAt(event.array(), offset)
                    ? null
                    : home.erasures().floorOf(event.array(), offset);
            if (floor != null && floor.state() != ErasureTombstone.State.RETURNED) {
                home.erasures().noteRedelivery(floor);
            }
        }
    }

    /** Notes the identifiers that are left out. Returns false, and gives the event its outcome, if that is all of them. */
    static boolean admit(Home home, EventCursor event, int leftOut, Outcomes.Builder outcomes) {
        // A fingerprint has no type, and so no horizon. The value that it stands for gets the same outcome.
        int covered =
                home.edition().isAtLeast(Edition.SEVENTH) ? home.erasures().coveredOf(event) : 0;
        int expired = home.horizons().leftOutOf(event) & ~covered;
        // The other aliases are left out only for want of their anchor.
        int aliases = leftOut & Anchors.aliasesOf(home.limits(), event);
        int barred = (leftOut & ~aliases) | (aliases & (expired | covered)) | erasedAmong(home, event, aliases);
        int erased = 0;
        for (int rest = barred; rest != 0; rest &= rest - 1) {
            int i = Integer.numberOfTrailingZeros(rest);
            if ((expired & 1 << i) == 0 || home.erasures().isErased(event.array(), event.identifierOffset(i))) {
                if (!Fingerprint.isAt(event.array(), event.identifierOffset(i))) {
                    home.erasures().noteMention();
                }
                erased |= 1 << i;
            } else {
                outcomes.noteLeftOut(event.array(), event.identifierOffset(i), event.identifierLength(i));
            }
        }
        boolean anyCounts = leftOut != all(event);
        if (!anyCounts) {
            outcomes.add(barred == 0 ? Status.ALIASES_ALONE : expired == barred ? Status.EXPIRED : Status.ERASED);
        } else if (event.op() == Op.LINK && home.edition().isAtLeast(Edition.SIXTH)) {
            outcomes.noteErased(erased);
        }
        return anyCounts;
    }

    private static int erasedAmong(Home home, EventCursor event, int set) {
        int erased = 0;
        for (int rest = set; rest != 0; rest &= rest - 1) {
            int i = Integer.numberOfTrailingZeros(rest);
            erased |= home.erasures().isErased(event.array(), event.identifierOffset(i)) ? 1 << i : 0;
        }
        return erased;
    }

    /** The link is left out for its erased identifiers, so nothing else would note its time for them. */
    private static void noteIgnoredTime(Home home, EventCursor link, long ts) {
        for (int i = 0; i < link.identifierCount(); i++) {
            if (home.erasures().isErased(link.array(), link.identifierOffset(i))
                    && !home.erasures().coversAllUpTo(link.array(), link.identifierOffset(i), ts)) {
                new IgnoredTimes(home).note(ts, link.identifier(i));
            }
        }
    }

    /** A floor's gap is for her return, and not for the late events of her fast device. */
    private static void noteTimeInGaps(Home home, EventCursor link) {
        for (int i = 0; i < link.identifierCount(); i++) {
            ErasureTombstone floor = home.erasures().floorOf(link.array(), link.identifierOffset(i));
            if (floor != null
                    && floor.state() != ErasureTombstone.State.RETURNED
                    && link.ts() <= floor.ts()
                    && !floor.times().include(link.ts())) {
                new IgnoredTimes(home).note(link.ts(), link.identifier(i));
            }
        }
    }

    /** The erased ones for which the link has come before, when its time was too far ahead to count. */
    private static int ignoredBefore(Home home, EventCursor link) {
        IgnoredTimes ignored = new IgnoredTimes(home);
        int found = 0;
        for (int i = 0; !ignored.isEmpty() && i < link.identifierCount(); i++) {
            ErasureTombstone floor = home.erasures().floorOf(link.array(), link.identifierOffset(i));
            if (floor != null
                    && floor.state() != ErasureTombstone.State.RETURNED
                    && (floor.ignored().include(link.ts(), link.ts())
                            || ignored.include(link.ts(), link.identifier(i)))) {
                found |= 1 << i;
            }
        }
        return found;
    }

    private static boolean namesErased(Erasures erasures, EventCursor event) {
        return IntStream.range(0, event.identifierCount())
                .anyMatch(i -> erasures.isErased(event.array(), event.identifierOffset(i)));
    }

    private static int suppress(Home home, EventCursor event, int leftOut) {
        Erasures erasures = home.erasures();
        int suppressed = 0;
        for (int rest = erasures.suppressesAny() ? all(event) & ~leftOut : 0; rest != 0; rest &= rest - 1) {
            ErasureTombstone floor = floorOfFirst(rest, erasures, event);
            suppressed |= floor != null && floor.state() == ErasureTombstone.State.SUPPRESSED
                    ? Integer.lowestOneBit(rest)
                    : 0;
        }
        int people = peopleAmong(event, suppressed);
        for (int rest = people == 0 ? suppressed : people; rest != 0; rest &= rest - 1) {
            erasures.raise(
                    Objects.requireNonNull(floorOfFirst(rest, erasures, event)),
                    EventTimes.timesOf(event),
                    home.edition());
        }
        return leftOut | withCompany(event, suppressed);
    }

    private static @Nullable ErasureTombstone floorOfFirst(int set, Erasures erasures, EventCursor event) {
        return erasures.floorOf(event.array(), event.identifierOffset(Integer.numberOfTrailingZeros(set)));
    }

    /** A login or an email takes the whole link with it. */
    private static int withCompany(EventCursor event, int set) {
        return peopleAmong(event, set) != 0 || (set != 0 && event.is(Flags.OF_ERASED_PERSON)) ? all(event) : set;
    }

    static int peopleAmong(EventCursor event, int set) {
        int people = 0;
        for (int rest = set; rest != 0; rest &= rest - 1) {
            int i = Integer.numberOfTrailingZeros(rest);
            people |= PackedIdentifier.countsAs(event.array(), event.identifierOffset(i))
                            .isPerson()
                    ? 1 << i
                    : 0;
        }
        return people;
    }

    static int all(EventCursor event) {
        return (1 << event.identifierCount()) - 1;
    }
}
