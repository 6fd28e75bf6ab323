package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.ProfileStore;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Holds.PairState;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.profile.Partners.Count;
import io.idgraph.graph.slice.PartnerPage;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.EarlyRetractions;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.table.OpHash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes what is known of an event's pairs. Each write also updates what the two ends know of each other, and
 * the tenant's count of held pairs.
 *
 * <p>A pair that stands again after a retraction has a second entry in the pair table, with that retraction. A block
 * could not carry it over from one record to the next, since an event reads only the records of its own pairs.
 */
final class Claims {
    private final Home home;
    private final Slice slice;
    private final ProfileStore profiles;
    private final Work work;

    Claims(Decision decision) {
        home = decision.home();
        slice = decision.slice();
        profiles = decision.profiles();
        work = decision.work();
    }

    /** Null unless the pair is linked or held. */
    @Nullable
    Claim of(End a, End b) {
        int edge = a.edgeTo(b);
        if (edge != Edges.ABSENT) {
            return Claim.of(a.profile().edges().mark(edge), a.profile().edges().flags(edge));
        }
        return knowEachOther(a, b) ? storedHold(a, b) : null;
    }

    /** The last retraction of a pair that has this claim, or {@link PairRecord#NEVER_SEEN}. */
    PairRecord retraction(End a, End b, @Nullable Claim claim) {
        // An end that has been removed since knows nothing of the pair.
        boolean hasFloor = claim == null && (hasFloor(a) || hasFloor(b));
        PairRecord stored = storedRetraction(
                a,
                b,
                claim,
                hasFloor
                        || horizonOf(a, b) != Marks.NONE
                        || mayHaveLeftWithItsAnchor(a)
                        || mayHaveLeftWithItsAnchor(b));
        byte[] concealed = hasFloor && !stored.isStored() ? read(a, b, nameOfPast(a, b)) : null;
        stored = concealed == null ? stored : Claim.pastIn(concealed);
        return stored.isStored() && hasLapsed(a, b, stored) ? PairRecord.NEVER_SEEN : stored;
    }

    private boolean mayHaveLeftWithItsAnchor(End end) {
        return home.limits().isOfAliasType(end.array, end.offset)
                && !home.horizons().isEmpty();
    }

    /** Frees the record of a retraction that counts for nothing any more. The pair must have no claim. */
    void dropLapsedRetraction(End a, End b) {
        PairRecord stored = storedRetraction(a, b, null, true);
        if (stored.isStored() && hasLapsed(a, b, stored)) {
            slice.deletePair(keyOf(a, b), nameOf(a, b));
        }
    }

    /** Stores anew the retractions that have this pair's key, so that none has an erased identifier's text. */
    void conceal(End one, End other) {
        End a = new End();
        End b = new End();
        slice.pairsAt(keyOf(one, other), (_, name, value) -> {
            PairRecord retraction = Claim.retractionIn(value);
            if (retraction != null) {
                ByteReader ends = new ByteReader(name);
                a.pointAt(Identifier.read(ends), home);
                b.pointAt(Identifier.read(ends), home);
                storeRetraction(a, b, retraction);
            }
        });
    }

    /** With an erased end it takes the name that it would have if the pair stood again, which is a hash. */
    private void storeRetraction(End a, End b, PairRecord retraction) {
        if (!hasFloor(a) && !hasFloor(b)) {
            write(a, b, nameOf(a, b), retraction.toBytes());
            return;
        }
        slice.deletePair(keyOf(a, b), nameOf(a, b));
        if (hasLapsed(a, b, retraction)) {
            slice.deletePair(keyOf(a, b), nameOfPast(a, b));
        } else if (home.edition().isAtLeast(Edition.FIFTH) && !isErased(a) && !isErased(b)) {
            // Who has returned must find the pair in an access request.
            slice.deletePair(keyOf(a, b), nameOfPast(a, b));
            write(a, b, nameOf(a, b), retraction.toBytes());
        } else {
            write(a, b, nameOfPast(a, b), Claim.pastEntryOf(retraction));
        }
    }

    private boolean isErased(End end) {
        return home.erasures().isErased(end.array, end.offset);
    }

    boolean hasFloor(End end) {
        return home.mayRemove() && home.erasures().floorOf(end.array, end.offset) != null;
    }

    private boolean hasLapsed(End a, End b, PairRecord retraction) {
        return retraction.mark() < horizonOf(a, b)
                || home.erasures().coversAllUpTo(a.array, a.offset, retraction.mark())
                || home.erasures().coversAllUpTo(b.array, b.offset, retraction.mark());
    }

    /** Forgets a pair whose mark a horizon or a floor covers. If it was linked, the caller removes its edge. */
    void drop(End a, End b, Claim claim) {
        if (claim.isHeld()) {
            slice.deletePair(keyOf(a, b), nameOf(a, b));
            tellEnds(a, b, claim, null, -1, claim.mark());
        }
        if (claim.is(LinkFlags.ONCE_RETRACTED)) {
            slice.deletePair(keyOf(a, b), nameOfPast(a, b));
        }
    }

    /** The same for a held pair that has outlived a member. Each age is that of the member which the end was then. */
    void dropOrphan(End a, long ageOfA, End b, long ageOfB, Claim held) {
        slice.deletePair(keyOf(a, b), nameOf(a, b));
        if (held.is(LinkFlags.ONCE_RETRACTED)) {
            slice.deletePair(keyOf(a, b), nameOfPast(a, b));
        }
        release(a, ageOfA, b, held, ageOfA < ageOfB ? held.pageOfOlder() : held.pageOfYounger());
        release(b, ageOfB, a, held, ageOfB < ageOfA ? held.pageOfOlder() : held.pageOfYounger());
        home.counters().heldPairs--;
    }

    private void release(End end, long age, End partner, Claim held, long page) {
        if (end.exists() && end.age() == age) {
            tell(end, partner, new Passage(held, null, -1, held.mark()), page);
        } else if (page != Partners.NOT_FILED) {
            new PartnerPage(end.key, age, page).remove(slice, partner.identifier());
        }
    }

    /** The pair's record if it is held, whatever its ends know of each other. */
    @Nullable
    Claim storedHold(End a, End b) {
        byte[] value = read(a, b, nameOf(a, b));
        return value == null ? null : Claim.read(value, a.kind == Kind.EMAIL || b.kind == Kind.EMAIL);
    }

    boolean wasLeaver(End end) {
        return !home.erasures().leaversOf(end.array, end.offset).isEmpty();
    }

    private long horizonOf(End a, End b) {
        return Math.max(home.horizons().of(a.array, a.offset), home.horizons().of(b.array, b.offset));
    }

    private PairRecord storedRetraction(End a, End b, @Nullable Claim claim, boolean endsMayNotKnow) {
        if (claim != null && claim.is(LinkFlags.ONCE_RETRACTED)) {
            return Claim.pastIn(Objects.requireNonNull(read(a, b, nameOfPast(a, b))));
        }
        EarlyRetractions early = home.earlyRetractions();
        boolean mayExist = claim != null
                ? claim.is(Claim.FORMER_FORM)
                : endsMayNotKnow || knowEachOther(a, b) || (!early.isEmpty() && early.mayContain(keyOf(a, b)));
        byte[] value = mayExist ? read(a, b, nameOf(a, b)) : null;
        return value == null ? PairRecord.NEVER_SEEN : PairRecord.of(value);
    }

    /** Makes way for a claim to a pair that has none, and returns that claim. It must then be held or linked. */
    Claim open(End a, End b, PairRecord retraction, long mark, int flags) {
        if (!retraction.isStored()) {
            return Claim.of(mark, flags);
        }
        slice.deletePair(keyOf(a, b), nameOf(a, b));
        write(a, b, nameOfPast(a, b), Claim.pastEntryOf(retraction));
        if (retraction.state() == PairState.FORMER) {
            tellEnds(a, b, null, null, -1, mark);
        }
        return Claim.of(mark, flags | LinkFlags.ONCE_RETRACTED);
    }

    /** Returns the claim as it is stored. If the pair was linked, the caller removes its edge. */
    Claim hold(End a, End b, @Nullable Claim before, Claim after) {
        Claim held = before != null && before.isHeld() ? before : null;
        Claim stored = inCurrentForm(a, b, after);
        if (held != null && home.edition().isAtLeast(Edition.FIFTH)) {
            stored = stored.withMarkWhenHeld(held.markWhenHeld());
        }
        if (home.edition().isAtLeast(Edition.SEVENTH)) {
            boolean isRecent = held == null && (stored.is(LinkFlags.CONFIRMED) || Places.mayClaim(a, b));
            stored = isRecent ? stored.with(Claim.RECENT, true) : stored;
            stored = Places.inLine(a, b, stored, home);
            long heldAt = held != null ? held.heldAt() : wasLeaver(a) || wasLeaver(b) ? home.position() : 0;
            stored = heldAt == stored.heldAt() ? stored : stored.withHeldAt(heldAt);
        }
        if (held == null || held.flags() != stored.flags() || held.claimant() != stored.claimant()) {
            stored = Objects.requireNonNull(tellEnds(a, b, held, stored, held == null ? 1 : 0, stored.mark()));
        }
        write(a, b, nameOf(a, b), stored.toBytes());
        return stored;
    }

    /**
     * For a pair whose confirmation is about to be withdrawn or doubted. Its past takes its mark, so that the links which it
     * has had cannot confirm it again. The result must then be held or updated.
     */
    Claim withConfirmationDated(End a, End b, Claim claim) {
        if (!claim.is(LinkFlags.CONFIRMED) || !home.edition().isAtLeast(Edition.SEVENTH)) {
            return claim;
        }
        Claim current = inCurrentForm(a, b, claim);
        PairRecord past = retraction(a, b, current);
        PairState state = past.isHeld() ? PairState.FORMER : past.state();
        PairRecord dated = PairRecord.retracted(state, claim.mark(), past.isDoubted());
        write(a, b, nameOfPast(a, b), Claim.pastEntryOf(dated.withRetractionAt(past.retractedAt())));
        return current.with(LinkFlags.ONCE_RETRACTED, true);
    }

    /** Links a pair whose ends are in one profile by now. */
    Claim link(End a, End b, @Nullable Claim before, Claim after) {
        Claim linked = Claim.of(after.mark(), inCurrentForm(a, b, after).flags() & LinkFlags.ALL);
        if (before != null) {
            slice.deletePair(keyOf(a, b), nameOf(a, b));
            tellEnds(a, b, before, null, -1, before.mark());
        }
        profiles.willChange(a.draft());
        a.profile().link(a.member, b.member, linked.mark(), linked.flags());
        return linked;
    }

    /** For a pair that stays linked. */
    Claim update(End a, End b, Claim before, Claim after) {
        if (!after.equals(before)) {
            profiles.willChange(a.draft());
            int edge = a.edgeTo(b);
            a.profile().edges().raiseMark(edge, after.mark());
            a.profile().edges().setFlags(edge, after.flags());
        }
        return after;
    }

    /** If the pair was linked, the caller removes its edge. */
    void retract(End a, End b, @Nullable Claim before, PairRecord retraction) {
        if (retraction.state() == PairState.NONE) {
            home.earlyRetractions().add(keyOf(a, b));
        }
        if (before != null) {
            tellEnds(a, b, before.isHeld() ? before : null, null, before.isHeld() ? 0 : 1, retraction.mark());
            if (before.is(LinkFlags.ONCE_RETRACTED)) {
                slice.deletePair(keyOf(a, b), nameOfPast(a, b));
            }
        }
        storeRetraction(a, b, retraction);
    }

    /** An earlier edition kept a held pair's retraction in its very record. */
    private Claim inCurrentForm(End a, End b, Claim claim) {
        if (!claim.is(Claim.FORMER_FORM)) {
            return claim;
        }
        PairRecord former = retraction(a, b, claim);
        boolean matters = former.linksCountAbove() != Marks.NONE;
        if (matters) {
            write(a, b, nameOfPast(a, b), Claim.pastEntryOf(former));
        }
        return claim.with(Claim.FORMER_FORM | Claim.PARTED_A_PERSON, false).with(LinkFlags.ONCE_RETRACTED, matters);
    }

    /** Each claim is null unless the pair was, or is, held. Returns the second with its pages. */
    private @Nullable Claim tellEnds(
            End a, End b, @Nullable Claim from, @Nullable Claim to, int morePartners, long mark) {
        End older = a.age() < b.age() ? a : b;
        End younger = older.equals(a) ? b : a;
        var change = new Passage(from, to, morePartners, mark);
        long pageOfOlder = tell(older, younger, change, from == null ? Partners.NOT_FILED : from.pageOfOlder());
        long pageOfYounger = tell(younger, older, change, from == null ? Partners.NOT_FILED : from.pageOfYounger());
        home.counters().heldPairs += (to == null ? 0 : 1) - (from == null ? 0 : 1);
        return to == null ? null : to.filedIn(pageOfOlder, pageOfYounger);
    }

    private record Passage(@Nullable Claim from, @Nullable Claim to, int morePartners, long mark) {}

    /** Returns the page in which the partner is filed now. */
    private long tell(End end, End partner, Passage change, long pageBefore) {
        profiles.willChange(end.draft());
        Partners before = end.partners();
        Partners.Editor after = before.edit().add(Count.PARTNERS, change.morePartners);
        // Without a time, the lone holds that a blocked hub leaves on its partners are all alike.
        if (before.partners() > 0 || change.to == null) {
            after.noteArrivals(change.mark, change.morePartners);
        }
        long page = pageBefore;
        if (change.from == null && change.to != null) {
            page = after.hold(partner.array, partner.offset, partner.length);
            if (page != Partners.NOT_FILED) {
                new PartnerPage(end.key, end.age(), page).add(slice, partner.identifier());
                work.addRecordWritten();
            }
        } else if (change.from != null && change.to == null) {
            after.unhold(partner.array, partner.offset, page);
            if (page != Partners.NOT_FILED) {
                new PartnerPage(end.key, end.age(), page).remove(slice, partner.identifier());
            }
        }
        // An identifier that has expired and come back has not counted its earlier retractions.
        after.set(Count.PARTNERS, Math.max(after.get(Count.PARTNERS), after.get(Count.HELD)));
        count(after, partner.kind, change.from, -1);
        count(after, partner.kind, change.to, 1);
        Places.count(end, after, change.from, change.to);
        if (after.get(Count.CUTS) == 0) {
            after.set(Count.INTACT_SINCE, 0);
        } else if (change.from == null && change.to != null && after.get(Count.INTACT_SINCE) == 0) {
            after.set(Count.INTACT_SINCE, change.to.cutAt());
        }
        if (after.get(Count.HELD) == 0) {
            after.setSplitAt(0, 0);
        } else if (before.held() == 0) {
            after.setSplitAt(0, end.profile().splitAt());
        }
        end.profile().holds().set(end.member, after.done());
        return page;
    }

    private static void count(Partners.Editor partners, Kind kind, @Nullable Claim held, int sign) {
        if (held == null) {
            return;
        }
        if (held.is(Claim.FORMER_FORM)) {
            boolean wasCounted = held.is(Claim.PARTED_A_PERSON) && kind == Kind.EMAIL;
            partners.set(Count.CUT_EMAILS, Math.max(0, partners.get(Count.CUT_EMAILS) + (wasCounted ? sign : 0)));
            return;
        }
        partners.add(Count.CUTS, held.cutAt() == 0 ? 0 : sign);
        if (held.is(Claim.CUT) && kind.isContact()) {
            partners.set(Count.cut(kind), Math.max(0, partners.get(Count.cut(kind)) + sign));
        }
        if (held.is(LinkFlags.CONFIRMED) && kind.isPersonal()) {
            partners.add(Count.confirmed(kind), sign);
        }
    }

    private byte @Nullable [] read(End a, End b, byte[] name) {
        home.pairsUsed++;
        return slice.pair(keyOf(a, b), name);
    }

    private void write(End a, End b, byte[] name, byte[] value) {
        slice.putPair(keyOf(a, b), name, value);
        work.addRecordWritten();
        home.pairsUsed++;
    }

    /** False only if the pair is not held, and has not been retracted after it stood. */
    private static boolean knowEachOther(End a, End b) {
        return a.exists()
                && b.exists()
                && a.partners().partners() > 0
                && b.partners().partners() > 0;
    }

    private static byte[] nameOf(End a, End b) {
        return PairRecord.name(a.array, a.offset, b.array, b.offset);
    }

    /** No identifier starts with a byte so high. */
    private byte[] nameOfPast(End a, End b) {
        byte[] name = nameOf(a, b);
        OpHash hash = slice.keys().op(name, 0, name.length);
        return new ByteWriter().u8(0xFF).i64(hash.high()).i64(hash.low()).toBytes();
    }

    private long keyOf(End a, End b) {
        return slice.keys().pair(a.key, b.key);
    }
}
