package io.idgraph.graph.compat;

import io.idgraph.graph.draft.End;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.UnlinkedPairs;
import io.idgraph.graph.result.EmailTrust;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a block from handing a person to whoever shares her tablet. What the block has parted from her <i>waits</i>.
 * A pair that would have linked but for the block <i>reserves</i> its ends, so that no later claim takes its place.
 */
final class Waits {
    /** Room for an email, a phone and a card. If it is a placeholder after all, this many visitors are kept apart. */
    private static final int RESERVATIONS_OF_A_BLOCKED_MAX = 3;

    private final Home home;

    Waits(Home home) {
        this.home = home;
    }

    /** Whether they hold a pair that has a weak end and is within the limits. */
    boolean hold(EventCursor event, End a, End b, PairRecord before) {
        if (before.wasLinked()) {
            return bringsARival(Kind.LOGIN, a, b, before) || bringsARival(Kind.EMAIL, a, b, before);
        }
        boolean isRejoin = event.op() == Op.RETRY && before.reason() == HoldReason.BLOCKED;
        return keepApart(a.profile(), b.profile())
                || (!before.reserves() && !isRejoin && meetsAReservation(a.profile(), b.profile()));
    }

    /** Whether a wait holds every weak pair between these profiles that no block has cut. */
    private static boolean keepApart(Profile a, Profile b) {
        return takesAWaitingPiece(a, b) || takesAWaitingPiece(b, a);
    }

    /** Whether the piece has waited for this end, and is just as her block left it. One block may name others too. */
    boolean bringsBackAPiece(EventCursor event, End person, End other, PairRecord before) {
        if (event.op() != Op.RETRY || !before.partedAPerson()) {
            return false;
        }
        // An email can have gone to somebody else since.
        boolean isStillHers = person.kind == Kind.LOGIN
                || (person.kind == Kind.EMAIL && person.profile().size() == 1);
        // A version is raised only at the end of an event.
        return isStillHers
                && other.draft().lineage.gainedCount == 0
                && other.profile().version() == home.blocklist().lastBlockOf(person.identifier());
    }

    /** Whether a pair that {@link #hold} has held is the first to offer a waiting piece what its person lacks. */
    boolean isFirstClaim(End a, End b) {
        return !meetsAReservation(a.profile(), b.profile())
                && (bringsWhatSheLacks(a.profile(), b.profile()) || bringsWhatSheLacks(b.profile(), a.profile()));
    }

    /** Whether a new pair with a blocked end gives a customer something personal, which no login has yet. */
    boolean isGivenByACustomer(End blocked, End given, EmailTrust trust) {
        if (trust == EmailTrust.DOUBTED
                || !PersonalTies.isPersonalType(given.kind, given.array, given.offset, home.limits())
                || given.profile().count(Kind.LOGIN) > 0
                || given.isBlockedIn(home)) {
            return false;
        }
        UnlinkedPairs unlinked = blocked.profile().holds().formerOf(blocked.member);
        return (unlinked == null || unlinked.reservations() < RESERVATIONS_OF_A_BLOCKED_MAX)
                && home.blocklist().mayBeACustomers(blocked.identifier());
    }

    /** While her login and email come back one by one, the first must not bring somebody else's for the second. */
    private static boolean bringsARival(Kind kind, End a, End b, PairRecord cut) {
        // Such a piece is hers, even if it also waits for a placeholder that will never come back.
        boolean isHers = cut.partedAPerson() || (b.profile().size() == 1 && !isBare(b.profile()));
        return a.kind != kind
                && b.kind != kind
                && ((!isHers && hasARival(kind, a.profile(), b.profile()))
                        || hasARival(kind, b.profile(), a.profile()));
    }

    private static boolean takesAWaitingPiece(Profile taker, Profile piece) {
        return waits(piece) && (hasLoginOrEmail(taker) || waits(taker));
    }

    private static boolean meetsAReservation(Profile a, Profile b) {
        return (isReserved(a) && isSomebodys(b)) || (isReserved(b) && isSomebodys(a));
    }

    private static boolean bringsWhatSheLacks(Profile taker, Profile piece) {
        return waits(piece)
                && hasLoginOrEmail(taker)
                && !(taker.count(Kind.LOGIN) > 0 && isCutFrom(piece, Kind.LOGIN))
                && !(taker.count(Kind.EMAIL) > 0 && isCutFrom(piece, Kind.EMAIL));
    }

    private static boolean isSomebodys(Profile profile) {
        return hasLoginOrEmail(profile) || waits(profile) || isReserved(profile);
    }

    private static boolean hasARival(Kind kind, Profile taker, Profile piece) {
        return taker.count(kind) > 0 && isCutFrom(piece, kind) && waits(piece) && !isCutFrom(piece, kind, taker);
    }

    /** Bare browsers have nothing to hand over, unless they are where her login and her email meet. */
    private static boolean waits(Profile piece) {
        return isBare(piece)
                ? isCutFrom(piece, Kind.LOGIN) && isCutFrom(piece, Kind.EMAIL)
                : isCutFrom(piece, Kind.LOGIN) || isCutFrom(piece, Kind.EMAIL);
    }

    private static boolean isReserved(Profile profile) {
        return !isBare(profile) && hasReservation(profile);
    }

    private static boolean isBare(Profile profile) {
        return profile.size() == profile.count(Kind.COOKIE) + profile.count(Kind.DEVICE);
    }

    private static boolean hasLoginOrEmail(Profile profile) {
        return profile.count(Kind.LOGIN) > 0 || profile.count(Kind.EMAIL) > 0;
    }

    /** Whether a block has parted the piece from a person's login, or from her email. */
    private static boolean isCutFrom(Profile piece, Kind kind) {
        return piece.holds().mayWait() && any(piece, pairs -> pairs.cut(kind) > 0);
    }

    /** Whether the other profile has that very login, or email, as far as they are listed. */
    private static boolean isCutFrom(Profile piece, Kind kind, Profile other) {
        Predicate<Identifier> isOthers = partner ->
                has(other, partner) && other.members().countsAs(other.members().indexOf(partner)) == kind;
        return any(
                piece,
                pairs -> pairs.cuts() > 0
                        && anyOf(pairs.heldPartners(pairs.reservations(), pairs.cuts()), isOthers, false));
    }

    /** A reserved member with too many held partners to list may be reserved for anybody. */
    private static boolean hasReservation(Profile profile) {
        return profile.holds().mayWait()
                && any(
                        profile,
                        pairs -> pairs.reservations() > 0
                                && anyOf(
                                        pairs.heldPartners(0, pairs.reservations()),
                                        partner -> !has(profile, partner),
                                        true));
    }

    private static boolean anyOf(@Nullable List<Identifier> partners, Predicate<Identifier> such, boolean ifUnlisted) {
        return partners == null ? ifUnlisted : partners.stream().anyMatch(such);
    }

    private static boolean any(Profile profile, Predicate<UnlinkedPairs> such) {
        for (int member = 0; member < profile.members().slots(); member++) {
            UnlinkedPairs pairs = profile.holds().formerOf(member);
            if (pairs != null && such.test(pairs) && profile.has(member)) {
                return true;
            }
        }
        return false;
    }

    private static boolean has(Profile profile, Identifier identifier) {
        int member = profile.members().indexOf(identifier);
        return member != IdentifierList.ABSENT && profile.has(member);
    }
}
