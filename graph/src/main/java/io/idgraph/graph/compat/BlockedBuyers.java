package io.idgraph.graph.compat;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.UnlinkedPairs;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import java.util.List;

/**
 * Tells a gift when a block has parted the buyer's login from her email, so that her profile no longer shows it.
 * Strangers pass through blocked placeholders in the same way, so only what the block cut is kept from linking.
 */
final class BlockedBuyers {
    private final Home home;
    private final Workspace workspace;
    private final PairStore pairs;

    BlockedBuyers(Decision decision) {
        home = decision.home();
        workspace = decision.workspace();
        pairs = new PairStore(decision);
    }

    /** Whether the login has no email only because a block has cut another one from it. */
    boolean followsACutEmail(End email, End login) {
        if (!isEmailForLogin(email, login) || login.profile().count(Kind.EMAIL) > 0) {
            return false;
        }
        UnlinkedPairs unlinked = login.profile().holds().formerOf(login.member);
        return unlinked != null
                && unlinked.cut(Kind.EMAIL) > 0
                && !login.isBlockedIn(home)
                && !pairs.read(login, email).wasLinked();
    }

    /** A blocked login is alone in its profile, so only its held pairs show that this email is not its first. */
    boolean followsAHeldEmail(End email, End login) {
        if (!isEmailForLogin(email, login) || !login.isBlockedIn(home)) {
            return false;
        }
        UnlinkedPairs unlinked = login.profile().holds().formerOf(login.member);
        if (unlinked == null) {
            return false;
        }
        List<Identifier> held = unlinked.heldPartners();
        return held == null
                ? unlinked.partners(Kind.EMAIL) > 0
                : held.stream().anyMatch(partner -> home.edition().kindOf(partner.packed(), 0) == Kind.EMAIL);
    }

    /** Whether the email may be a gift's from a blocked login of the event, and the partner is that login's own. */
    boolean wouldJoinTheBuyer(End email, End partner) {
        for (int i = 0; partner.kind != Kind.LOGIN && i < workspace.endCount(); i++) {
            End login = workspace.end(i);
            if (isGift(email, login) && isOwn(partner, login)) {
                return true;
            }
        }
        return false;
    }

    /** Whether the partner may have linked to a gift's recipient, whom a rejoin of the login would bring with it. */
    boolean mayBringARecipient(End partner, End login) {
        for (int i = 0; partner.kind != Kind.LOGIN && partner.kind != Kind.EMAIL && i < workspace.endCount(); i++) {
            if (isGift(workspace.end(i), login)) {
                return true;
            }
        }
        return false;
    }

    private boolean isGift(End email, End login) {
        if (!isEmailForLogin(email, login) || !login.isBlockedIn(home)) {
            return false;
        }
        PairRecord pair = pairs.read(login, email);
        return pair.isHeld() && pair.isDoubted() && !pair.wasLinked();
    }

    private boolean isOwn(End partner, End login) {
        PairRecord pair = pairs.read(login, partner);
        return pair.wasLinked() || (partner.kind == Kind.EMAIL && pair.isHeld() && !pair.isDoubted());
    }

    private boolean isEmailForLogin(End email, End login) {
        return email.kind == Kind.EMAIL
                && login.kind == Kind.LOGIN
                && home.edition() == Edition.THIRD
                && home.limits().confirmsEmails();
    }
}
