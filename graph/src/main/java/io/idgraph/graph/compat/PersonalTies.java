package io.idgraph.graph.compat;

import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.UnlinkedPairs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * The pairs by which a login or an email that is about to be blocked holds somebody's personal identifiers. Whatever
 * lies behind them must not go to the next person on the same browser.
 *
 * <p>Nothing tells a customer from a placeholder. But a placeholder's visitors are mostly bare browsers, with nothing to
 * hand over, and only a few of each type count as personal. So few visitors are kept from their own logins.
 */
final class PersonalTies {
    /** More than this are a crowd's. The default limits allow as many emails and phones. */
    private static final int MOST_OF_A_TYPE = 5;

    private static final int LINKS_OF_A_CUSTOMER_MAX = 64;

    private final End blocked;
    private final Profile profile;
    private final Limits limits;
    private final int links;
    private final BitSet reached = new BitSet();

    PersonalTies(End blocked, Limits limits, Work work) {
        this.blocked = blocked;
        this.limits = limits;
        profile = blocked.profile();
        links = profile.edges().neighbours().degree(blocked.member);
        // A giant is no person, and a search of one would hold up the loop.
        if (isLoginOrEmail(blocked.kind) && !profile.isGiant()) {
            work.addEdgesSeen(profile.linkedPairs());
            search();
        }
    }

    /** Whether the blocked identifier's pair with this neighbour is one of them. */
    boolean include(End neighbour) {
        boolean areLoginAndEmail =
                isLoginOrEmail(blocked.kind) && isLoginOrEmail(neighbour.kind) && blocked.kind != neighbour.kind;
        return areLoginAndEmail || reached.get(neighbour.member);
    }

    /** One that is blocked in advance, or with a crowd's browsers, is a placeholder. */
    boolean mayBeOnePersons() {
        return isLoginOrEmail(blocked.kind) && links > 0 && links <= LINKS_OF_A_CUSTOMER_MAX;
    }

    /**
     * A path ends at the first member that is linked with the blocked identifier, since that pair keeps its piece. So a
     * placeholder login's browsers stay free, though all of them have its placeholder email or its kiosk too.
     */
    private void search() {
        IntArrayList open = new IntArrayList();
        for (int member = 0; member < profile.members().slots(); member++) {
            if (member != blocked.member && profile.has(member) && (isPersonal(member) || standsForHer(member))) {
                reach(member, open);
            }
        }
        Neighbours neighbours = profile.edges().neighbours();
        while (!open.isEmpty()) {
            int member = open.popInt();
            for (int i = 0; i < neighbours.degree(member); i++) {
                int next = neighbours.neighbour(member, i);
                if (next != blocked.member && !reached.get(next)) {
                    reach(next, open);
                }
            }
        }
    }

    private void reach(int member, IntArrayList open) {
        reached.set(member);
        if (profile.edges().find(blocked.member, member) == Edges.ABSENT) {
            open.push(member);
        }
    }

    /** Her login and email may meet only on a browser, which then is all that is left of the one blocked first. */
    private boolean standsForHer(int member) {
        UnlinkedPairs unlinked = profile.holds().formerOf(member);
        Kind counterpart = blocked.kind == Kind.LOGIN ? Kind.EMAIL : Kind.LOGIN;
        return unlinked != null && unlinked.cut(counterpart) > 0 && links <= MOST_OF_A_TYPE;
    }

    private boolean isPersonal(int member) {
        byte[] array = profile.members().array();
        int offset = profile.members().offset(member);
        Kind kind = profile.members().countsAs(member);
        return isPersonalType(kind, array, offset, limits)
                && (kind == Kind.OTHER
                                ? profile.countOwnType(PackedIdentifier.type(array, offset))
                                : profile.count(kind))
                        <= MOST_OF_A_TYPE;
    }

    static boolean isPersonalType(Kind kind, byte[] array, int offset, Limits limits) {
        return switch (kind) {
            case DEVICE, COOKIE -> false;
            case LOGIN, EMAIL, PHONE -> true;
            case OTHER -> !limits.isWeak(array, offset);
        };
    }

    private static boolean isLoginOrEmail(Kind kind) {
        return kind == Kind.LOGIN || kind == Kind.EMAIL;
    }
}
