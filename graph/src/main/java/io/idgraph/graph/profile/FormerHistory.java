package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import java.util.List;

/** Works out a {@link History} from what the earlier editions kept. They did not count retracted phones. */
public final class FormerHistory {
    private FormerHistory() {}

    public static long of(Profile profile, int member, boolean isWeak) {
        int[] linked = new int[Kind.values().length];
        Neighbours neighbours = profile.edges().neighbours();
        for (int i = 0; i < neighbours.degree(member); i++) {
            linked[profile.members().countsAs(neighbours.neighbour(member, i)).ordinal()]++;
        }
        UnlinkedPairs unlinked = profile.holds().formerOf(member);
        long history = History.BLANK;
        for (Kind kind : Kind.PERSONAL) {
            long partners = linked[kind.ordinal()] + (unlinked == null ? 0 : unlinkedPartners(unlinked, kind));
            long doubted = unlinked != null && kind == Kind.EMAIL ? unlinked.doubtedEmails() : 0;
            history = History.withPartners(history, kind, partners)
                    | (isWeak && partners - doubted > 1 ? History.CONTESTED : 0);
        }
        Kind kind = profile.members().countsAs(member);
        int match = !kind.isPerson()
                ? IdentifierList.ABSENT
                : profile.holderOf(member)
                        .seniors()
                        .oldest(kind == Kind.LOGIN ? Seniors.Role.EMAIL : Seniors.Role.LOGIN);
        return match == IdentifierList.ABSENT ? history : History.withMatch(history, profile.age(match));
    }

    /** The first edition did not count hashes as emails, but it listed those that it held. */
    private static long unlinkedPartners(UnlinkedPairs unlinked, Kind kind) {
        List<Identifier> held = unlinked.heldPartners();
        long listed = held == null
                ? 0
                : held.stream().filter(partner -> partner.countsAs() == kind).count();
        return kind == Kind.PHONE ? listed : Math.max(listed, unlinked.partners(kind));
    }
}
