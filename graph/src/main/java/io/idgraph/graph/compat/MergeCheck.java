package io.idgraph.graph.compat;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.IgnoredTimes;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.UnlinkedPairs;
import io.idgraph.graph.result.EmailTrust;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Judges a pair that is not linked: whether an event tries it, why it is held, and what it then remembers. */
final class MergeCheck {
    private final Home home;
    private final Workspace workspace;
    private final Work work;
    private final BlockedBuyers blockedBuyers;
    private final Waits waits;
    private final IgnoredTimes ignoredTimes;

    MergeCheck(Decision decision) {
        home = decision.home();
        workspace = decision.workspace();
        work = decision.work();
        blockedBuyers = new BlockedBuyers(decision);
        waits = new Waits(home);
        ignoredTimes = new IgnoredTimes(home);
    }

    /** Whether the event tries the pair. Nothing that is older than a retraction does, and no link does so twice. */
    boolean isDue(EventCursor event, End a, End b, PairRecord pair) {
        return switch (event.op()) {
            case RETRY -> pair.isHeld();
            case RELEASE ->
                !isThird()
                        || event.ts()
                                >= pair.releasableFrom(
                                        home.policy().timeOfUndatedState(event.ts(), event.is(Flags.RECEIVED)));
            default -> bringsNews(event, pair) && !(pair.isStored() && ignoredTimes.include(event.ts(), a, b));
        };
    }

    private boolean bringsNews(EventCursor link, PairRecord pair) {
        return link.ts() > pair.mark()
                ? !link.is(Flags.UNSURE) || pair.isHeld() || !pair.isStored()
                : isLateConfirmation(link, pair);
    }

    @Nullable
    HoldReason reasonToHold(EventCursor event, End a, End b, PairRecord before) {
        if (isBlocked(a) || isBlocked(b)) {
            return HoldReason.BLOCKED;
        }
        Limits limits = home.limits();
        if (a.sharesProfileWith(b)) {
            return limits.reasonWithin(a.profile());
        }
        if (event.op() == Op.RELEASE) {
            return limits.capBetween(a.profile(), b.profile());
        }
        if (limits.matchesHashes()
                && a.profile().count(Kind.EMAIL) > 0
                && b.profile().count(Kind.EMAIL) > 0) {
            work.addEdgesSeen(a.profile().size() + b.profile().size());
        }
        boolean weakEnd = (isWeak(a) || isWeak(b)) && !waits.bringsBackAPiece(event, a, b, before);
        HoldReason reason = reasonBetween(a.profile(), b.profile(), weakEnd);
        if (reason == null && weakEnd && waits.hold(event, a, b, before)) {
            return HoldReason.SHARED;
        }
        return reason == null && lacksConfirmation(event, a, b, before) ? HoldReason.UNCONFIRMED : reason;
    }

    /** The record of a pair that the event has tried and held. */
    PairRecord held(EventCursor event, End a, End b, PairRecord before, HoldReason reason, long mark) {
        if (!isThird()) {
            return PairRecord.held(reason, mark, before.wasLinked());
        }
        long block =
                reason == HoldReason.BLOCKED ? blockInTheWay(a, b, before) : before.wasLinked() ? before.block() : 0;
        EmailTrust trust = trustAfter(event, a, b, before, reason);
        return before.heldAgain(reason, mark, trust, block, reserves(a, b, before, reason, trust));
    }

    /** A pair reserves its ends from its first try, for as long as nothing but a block or a wait holds it. */
    private boolean reserves(End a, End b, PairRecord before, HoldReason reason, EmailTrust trust) {
        if (before.isHeld() && !before.reserves()) {
            return false;
        }
        if (reason == HoldReason.BLOCKED) {
            return before.reserves() || waits.isGivenByACustomer(a, b, trust) || waits.isGivenByACustomer(b, a, trust);
        }
        return reason == HoldReason.SHARED
                && (before.reserves() || (trust != EmailTrust.DOUBTED && waits.isFirstClaim(a, b)))
                && reasonBetween(a.profile(), b.profile(), true) == null;
    }

    /** A confirmed link counts even if a plain one with the same time, or a later one, has come before it. */
    private boolean isLateConfirmation(EventCursor link, PairRecord pair) {
        return isThird()
                && link.is(Flags.CONFIRMED)
                && pair.isHeld()
                && pair.trust() != EmailTrust.CONFIRMED
                // The link may be the very one that a block has undone.
                && !pair.wasLinked()
                && link.ts() > pair.retractedAt();
    }

    private boolean lacksConfirmation(EventCursor event, End a, End b, PairRecord before) {
        boolean isRetry = event.op() == Op.RETRY && isThird();
        // A retry brings no news, so a doubt stands even if the first email has gone meanwhile.
        boolean inDoubt = isSecondEmail(a, b)
                || isSecondEmail(b, a)
                || (event.op() == Op.LINK && isThird() && (isKeptFromALogin(a, b) || isKeptFromALogin(b, a)))
                || (isRetry && wasInDoubt(before) && home.limits().confirmsEmails());
        return inDoubt && !isConfirmed(event, before) && !(isRetry && before.wasLinked());
    }

    private EmailTrust trustAfter(EventCursor event, End a, End b, PairRecord before, HoldReason reason) {
        if (isConfirmed(event, before)) {
            return EmailTrust.CONFIRMED;
        }
        if (reason == HoldReason.UNCONFIRMED || wasInDoubt(before)) {
            return EmailTrust.DOUBTED;
        }
        if (event.op() == Op.RETRY) {
            return before.trust();
        }
        boolean followsAnEmail = !before.isHeld() && blockedBuyers.followsAHeldEmail(b, a);
        boolean comesWithAGift = !before.wasLinked() && blockedBuyers.mayBringARecipient(b, a);
        return followsAnEmail || comesWithAGift || mayBeAFriends(a) || mayBeAFriends(b)
                ? EmailTrust.DOUBTED
                : EmailTrust.PLAIN;
    }

    /** Whether the event offers this end as a second email. Its pair with the buyer's browser is then no better. */
    private boolean mayBeAFriends(End end) {
        for (int i = 0; end.kind == Kind.EMAIL && i < workspace.endCount(); i++) {
            End other = workspace.end(i);
            if (!other.sharesProfileWith(end) && !isWeak(other) && isSecondEmail(end, other)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Whether the end is a second email for one of the event's logins. Then it is not the partner's either, as when
     * the buyer uses somebody else's browser.
     */
    private boolean isKeptFromALogin(End end, End partner) {
        for (int i = 0; end.kind == Kind.EMAIL && partner.kind != Kind.LOGIN && i < workspace.endCount(); i++) {
            End other = workspace.end(i);
            if (other.kind == Kind.LOGIN && !other.sharesProfileWith(end) && isSecondEmail(end, other)) {
                return true;
            }
        }
        return blockedBuyers.wouldJoinTheBuyer(end, partner);
    }

    private static boolean wasInDoubt(PairRecord pair) {
        return pair.isHeld() && (pair.isDoubted() || pair.reason() == HoldReason.UNCONFIRMED);
    }

    private boolean isConfirmed(EventCursor event, PairRecord before) {
        return before.trust() == EmailTrust.CONFIRMED
                || event.op() == Op.RELEASE
                || (event.op() == Op.LINK && (event.is(Flags.CONFIRMED) || comesAnotherDay(event, before)));
    }

    /** A gift is sent once, but a person's own address comes again another day. */
    private boolean comesAnotherDay(EventCursor link, PairRecord before) {
        boolean daysAreKnown = !isThird() || (Marks.isDate(before.mark()) && !link.is(Flags.UNSURE));
        return before.isHeld() && daysAreKnown && day(before.mark()) < day(link.ts()) && !namesACrowd();
    }

    /** Among many strangers' emails, as at a till, some come again another day too. */
    private boolean namesACrowd() {
        for (int i = 0; isThird() && i < workspace.endCount(); i++) {
            End end = workspace.end(i);
            UnlinkedPairs unlinked = end.profile().holds().formerOf(end.member);
            long doubted = unlinked == null ? 0 : unlinked.doubtedEmails();
            if (doubted > 0 && doubted + end.profile().count(Kind.EMAIL) >= HubWatch.KNOWN_PEOPLE_PER_HUB) {
                return true;
            }
        }
        return false;
    }

    private static long day(long ts) {
        return Math.floorDiv(ts, TimeUnit.DAYS.toMillis(1));
    }

    /** A pair stays with its block while that lasts, and then passes to the other end's, whose rejoin will try it. */
    private long blockInTheWay(End a, End b, PairRecord before) {
        long ofB = home.blocklist().lastBlockOf(b.identifier());
        return !isBlocked(a) || (isBlocked(b) && ofB == before.block())
                ? ofB
                : home.blocklist().lastBlockOf(a.identifier());
    }

    private boolean isSecondEmail(End end, End other) {
        return end.kind == Kind.EMAIL
                && (hasAnotherEmail(other.profile(), end) || blockedBuyers.followsACutEmail(end, other));
    }

    private boolean hasAnotherEmail(Profile profile, End email) {
        if (!home.limits().confirmsEmails() || profile.count(Kind.LOGIN) == 0 || profile.count(Kind.EMAIL) == 0) {
            return false;
        }
        Set<Identifier> known = home.limits().matchesHashes() ? profile.emailHashes() : null;
        return known == null || !known.contains(HashedEmails.hashOfAny(email.array, email.offset));
    }

    private @Nullable HoldReason reasonBetween(Profile a, Profile b, boolean weakEnd) {
        Limits limits = home.limits();
        HoldReason cap = limits.capBetween(a, b);
        if (cap != null) {
            return cap;
        }
        if (limits.passTypeLimit(a, b)) {
            return HoldReason.TYPE_LIMIT;
        }
        return weakEnd && (limits.bothBring(a, b, Kind.LOGIN) || limits.bothBring(a, b, Kind.EMAIL))
                ? HoldReason.SHARED
                : null;
    }

    private boolean isWeak(End end) {
        return home.limits().isWeak(end.array, end.offset);
    }

    private boolean isBlocked(End end) {
        return end.isBlockedIn(home);
    }

    private boolean isThird() {
        return home.edition() == Edition.THIRD;
    }
}
