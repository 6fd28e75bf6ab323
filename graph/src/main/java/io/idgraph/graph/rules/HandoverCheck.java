package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Work;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.FormerHolders;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Standing;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.ErasureTombstone;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.state.RecentLinks;
import io.idgraph.graph.table.Fingerprint;

/**
 * Tells whether the identifier at this place of a link, which is this member of a profile, has passed to another person
 * since the link happened. It has if it has left what stood for the person then, and is with somebody else.
 */
record HandoverCheck(Home home, Slice slice, Work work, EventCursor link, int place, Profile profile, int member) {

    boolean hasPassedOn() {
        return profile.size() > 1
                && standingOf(member) != Standing.LOGIN
                && (hasLeftItsOwner() || hasLeftItsPartner() || mayHaveReturned() || mayHavePassedOnUnnoted());
    }

    private boolean hasLeftItsOwner() {
        FormerHolders holders = profile.formerHolders();
        if (!holders.hasAny(member)) {
            return false;
        }
        work.addEdgesSeen(profile.size());
        if (!holders.hasLeftOneSince(profile, member, Marks.NONE)) {
            return false;
        }
        long since = hasNewTime() ? Marks.NONE : link.ts();
        return holders.hasLeftOneSince(profile, member, since)
                && (isWithAnotherPerson() || holders.hasMetNewcomerSince(profile, member, since));
    }

    /** Where it was the owner itself, only the link's other identifiers tell whose it was. An email stays its person's. */
    private boolean hasLeftItsPartner() {
        int inProfile = 1;
        boolean isAnyParted = false;
        for (int i = 0; i < link.identifierCount(); i++) {
            if (i != place && isInProfile(i)) {
                inProfile++;
            } else if (i != place) {
                isAnyParted = isAnyParted || isPartedSinceLink(i);
            }
        }
        if (!isAnyParted) {
            return false;
        }
        return cameToItsOwner()
                || (owner() == member
                        && profile.size() > inProfile
                        && (profile.members().countsAs(member) != Kind.EMAIL || isWithAnotherPerson()));
    }

    /** No floor or horizon keeps out a link with a new time, so the identifier may have been removed since it happened. */
    private boolean mayHaveReturned() {
        int offset = link.identifierOffset(place);
        return link.hasId()
                && home.mayRemove()
                && (home.horizons().of(link.array(), offset) != Marks.NONE
                        || home.erasures().floorOf(link.array(), offset) != null)
                && hasNewTime();
    }

    /** Earlier editions kept no holders, but a member that has changed hands mostly has a retracted or cut pair. */
    private boolean mayHavePassedOnUnnoted() {
        long notedSince = home.policy().editionSince();
        Partners partners = profile.holds().of(member);
        return notedSince != 0
                && link.ts() <= notedSince
                && (partners.partners() > partners.held() || partners.get(Partners.Count.CUTS) > 0)
                && cameToItsOwner();
    }

    /** A link that is resent under its ID with a new time may be of any time. */
    private boolean hasNewTime() {
        work.addEdgesSeen(link.hasId() ? RecentLinks.PER_LANE : 0);
        return home.recentLinks().isResentWithNewTime(link);
    }

    /** Whether it has had a profile without its present owner. That leaves a former ID, unless a browser's first person kept it. */
    private boolean cameToItsOwner() {
        int owner = owner();
        return owner != member
                && (profile.formerIds().of(member).length > 0
                        || (standingOf(member) == Standing.BROWSER && profile.age(member) < profile.age(owner)));
    }

    private boolean isInProfile(int other) {
        int found = profile.members().indexOf(link.array(), link.identifierOffset(other), link.identifierLength(other));
        return found != IdentifierList.ABSENT && profile.has(found);
    }

    /** Whether an erasure, a retraction or a cut has taken the other identifier from it since the link happened. */
    private boolean isPartedSinceLink(int other) {
        byte[] array = link.array();
        int offset = link.identifierOffset(other);
        // A fingerprint ranks as an alias does, but may stand for anything.
        if (!Fingerprint.isAt(array, offset) && home.limits().ranking().standingOf(array, offset) == Standing.ALIAS) {
            return false;
        }
        ErasureTombstone floor = home.mayRemove() ? home.erasures().floorOf(array, offset) : null;
        if (floor != null && isNoLaterThan(floor.erasedTs())) {
            return true;
        }
        byte[] pair = slice.pair(
                slice.keys().pair(keyOf(place), keyOf(other)),
                PairRecord.name(array, link.identifierOffset(place), array, offset));
        if (pair == null) {
            return false;
        }
        Claim held = Claim.read(pair, false);
        if (held != null) {
            return held.linkedUntil() != 0 && isNoLaterThan(held.markWhenHeld());
        }
        PairRecord retraction = Claim.retractionIn(pair);
        return retraction != null && isNoLaterThan(retraction.mark());
    }

    private boolean isNoLaterThan(long ts) {
        return link.ts() <= ts || hasNewTime();
    }

    /** Whether another member stands for a person, and at least as well. */
    private boolean isWithAnotherPerson() {
        Standing own = standingOf(member);
        Standing least = own == Standing.BROWSER ? Standing.WEAK : own;
        if (owner() != member && !least.isAbove(standingOf(owner()))) {
            return true;
        }
        work.addMembersMoved(profile.size());
        for (int other = 0; other < profile.members().slots(); other++) {
            if (other != member && profile.has(other) && !least.isAbove(standingOf(other))) {
                return true;
            }
        }
        return false;
    }

    private int owner() {
        return home.limits().ownerOf(profile);
    }

    private long keyOf(int at) {
        return slice.keys().identifier(link.array(), link.identifierOffset(at), link.identifierLength(at));
    }

    private Standing standingOf(int any) {
        return home.limits()
                .ranking()
                .standingOf(profile.members().array(), profile.members().offset(any));
    }
}
