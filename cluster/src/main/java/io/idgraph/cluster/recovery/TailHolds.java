package io.idgraph.cluster.recovery;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.Trust;
import io.idgraph.graph.state.PairRecord;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The pairs that the old log's end held, or freed. Without its hold, a link that is sent again would be judged against
 * what is left. Holds are made after each page, since they need a policy of their own.
 */
final class TailHolds {
    /** The log does not say which pairs were in doubt, only which may have been. */
    private record Hold(Event link, HoldReason reason, boolean mayBeInDoubt) {
        /** The higher mark counts, and so does a confirmation by either. */
        Hold and(Hold later) {
            Hold newest = later.link.ts() < link.ts() ? this : later;
            var both =
                    new Event(Op.LINK, null, newest.link.ts(), link.identifiers(), link.flags() | later.link.flags());
            return new Hold(both, newest.reason, newest.mayBeInDoubt);
        }
    }

    private final SalvagedLog made;
    private final Map<Pair, Hold> ofPage = new LinkedHashMap<>();
    /** Those that were retracted in place of a hold, and then in earnest. */
    private final Set<Pair> denied = new HashSet<>();

    TailHolds(SalvagedLog made) {
        this.made = made;
    }

    int countInPage() {
        return ofPage.size();
    }

    void note(Event event, Map<Pair, HoldReason> held) {
        if (held.isEmpty() || event.op() == Op.RETRY) {
            return; // A retry's pairs were held before, and its time is not their mark.
        }
        boolean mayBeAGift =
                !event.is(Flags.CONFIRMED) && held.keySet().stream().anyMatch(TailHolds::hasEmail);
        Pairs.among(event.identifiers()).forEach(pair -> {
            Pair name = Pairs.name(pair);
            HoldReason reason = held.get(name);
            if (reason != null) {
                boolean mayBeInDoubt = mayBeAGift && (hasEmail(name) || reason == HoldReason.BLOCKED);
                var link = new Event(Op.LINK, null, event.ts(), pair, event.flags() & Flags.CONFIRMED);
                ofPage.merge(name, new Hold(link, reason, mayBeInDoubt), Hold::and);
            }
        });
    }

    /** What must precede an unlink of this pair, so that it keeps the mark of a hold that has not been made yet. */
    Stream<Event> beforeUnlinkOf(List<Identifier> pair) {
        if (made.isRetractedInPlaceOfHold(pair)) {
            denied.add(Pairs.name(pair));
        }
        return Stream.ofNullable(ofPage.remove(Pairs.name(pair)))
                .map(hold -> SalvagedEvents.operation(Op.UNLINK, hold.link().ts(), pair));
    }

    /** What must follow a link that is known to have freed this pair. It need not have been newer than the hold. */
    Stream<Event> afterLinkOf(List<Identifier> pair) {
        return made.isRetractedInPlaceOfHold(pair) && !denied.contains(Pairs.name(pair))
                ? Stream.of(
                        SalvagedEvents.operation(Op.RELEASE, made.recordOf(pair).mark(), pair))
                : Stream.empty();
    }

    /** Ends a page that has run. The events need a policy that lets no profile grow. */
    List<Event> take() {
        List<Event> events = ofPage.values().stream()
                .filter(this::isLacking)
                .map(this::eventFor)
                .toList();
        ofPage.clear();
        return events;
    }

    private boolean isLacking(Hold hold) {
        List<Identifier> pair = hold.link().identifiers();
        PairRecord record = made.recordOf(pair);
        boolean lacksConfirmation =
                hold.link().is(Flags.CONFIRMED) && record.isHeld() && record.trust() != Trust.CONFIRMED;
        return !made.isLinked(pair) && (record.mark() < hold.link().ts() || lacksConfirmation);
    }

    /** No repair may try a pair that is in doubt or that a block has held, and no event brings those states back. */
    private Event eventFor(Hold hold) {
        List<Identifier> pair = hold.link().identifiers();
        PairRecord record = made.recordOf(pair);
        boolean outlivedItsBlock =
                hold.reason() == HoldReason.BLOCKED && pair.stream().noneMatch(made::isBlocked);
        return hold.reason() == HoldReason.UNCONFIRMED
                        || (!record.isHeld() && (hold.mayBeInDoubt() || outlivedItsBlock))
                ? SalvagedEvents.inPlaceOfHold(hold.link().ts(), pair)
                : made.holdOrRetract(hold.link());
    }

    private static boolean hasEmail(Pair pair) {
        return pair.a().countsAs() == Kind.EMAIL || pair.b().countsAs() == Kind.EMAIL;
    }
}
