package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.PairRecord;
import java.util.function.IntPredicate;

/** Tells whether a plain link may be giving somebody a friend's email or phone. */
final class Doubts {
    private final Home home;
    private final Workspace workspace;
    private final Claims claims;
    private final Work work;

    Doubts(Decision decision, Claims claims) {
        this.claims = claims;
        home = decision.home();
        workspace = decision.workspace();
        work = decision.work();
    }

    /** For a new pair. One that a revert has retracted keeps the doubt that it had. */
    boolean include(End a, End b, PairRecord past) {
        return (past.isDoubted() && home.edition().isAtLeast(Edition.FIFTH))
                || bringsAStranger(a, b)
                || (home.edition().isAtLeast(Edition.SEVENTH)
                        && (goesToACardsHolder(a, b) || goesToACardsHolder(b, a)));
    }

    /** An email or a phone that is held from the link's subject must not go to somebody else who has her card. */
    private boolean goesToACardsHolder(End contact, End card) {
        End subject = workspace.end(0);
        if (!contact.kind.isContact()
                || card.kind != Kind.OTHER
                || !subject.kind.isPerson()
                || !home.limits().confirmsEmails()
                || contact.equals(subject)
                || card.sharesProfileWith(subject)
                || card.sharesProfileWith(contact)
                || card.profile().count(Kind.LOGIN) + card.profile().count(Kind.EMAIL) == 0) {
            return false;
        }
        Claim claim = claims.of(subject, contact);
        return claim != null && claim.reason() == HoldReason.UNCONFIRMED;
    }

    /** The <i>subject</i> is the link's first identifier, whose own pairs have been handled first. */
    private boolean bringsAStranger(End a, End b) {
        End subject = workspace.end(0);
        if (!home.limits().confirmsEmails()
                || !subject.kind.isPerson()
                || !(b.kind.isContact() || (a.kind.isContact() && !a.equals(subject)))) {
            return false;
        }
        boolean knowsA = knows(subject, a);
        End stranger = knowsA ? b : a;
        if (knowsA == knows(subject, b) || !stranger.kind.isContact()) {
            return false;
        }
        return (knowsOneOf(subject, stranger.kind) && !isKnownByOtherSpelling(subject, stranger))
                || (stranger.kind == Kind.EMAIL
                        && (isIntroducedToAnother(subject, stranger) || isIntroducedToAnother(stranger, subject)));
    }

    private boolean knows(End subject, End end) {
        if (end.equals(subject)) {
            return true;
        }
        Claim claim = claims.of(subject, end);
        return claim != null && (!claim.isHeld() || claim.is(Claim.CUT));
    }

    private boolean knowsOneOf(End subject, Kind kind) {
        return subject.kind == kind
                || subject.partners().get(Partners.Count.cut(kind)) > 0
                || isLinkedWith(subject, kind, _ -> true);
    }

    /** Where an address and its hash are two identifiers, they are still one email. */
    private boolean isKnownByOtherSpelling(End subject, End stranger) {
        if (!home.limits().matchesHashes() || stranger.kind != Kind.EMAIL) {
            return false;
        }
        Identifier hash = HashedEmails.hashOfAny(stranger.array, stranger.offset);
        IdentifierList members = subject.profile().members();
        IntPredicate isSame = member ->
                HashedEmails.hashOfAny(members.array(), members.offset(member)).equals(hash);
        return (subject.kind == Kind.EMAIL && isSame.test(subject.member)) || isLinkedWith(subject, Kind.EMAIL, isSame);
    }

    /** The history cannot tell: it starts again after an erasure, and a pair retracted before that is not counted twice. */
    private boolean isLinkedWith(End subject, Kind kind, IntPredicate such) {
        Profile profile = subject.profile();
        if (profile.count(kind) == 0) {
            return false;
        }
        Neighbours neighbours = profile.edges().neighbours();
        int degree = neighbours.degree(subject.member);
        int i = 0;
        while (i < degree
                && !(profile.members().countsAs(neighbours.neighbour(subject.member, i)) == kind
                        && such.test(neighbours.neighbour(subject.member, i)))) {
            i++;
        }
        work.addEdgesSeen(i);
        return i < degree;
    }

    private static boolean isIntroducedToAnother(End end, End other) {
        return History.is(end.history(), History.INTRODUCED) && !History.isMatchOf(end.history(), other.age());
    }
}
