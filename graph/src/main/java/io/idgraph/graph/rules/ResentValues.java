package io.idgraph.graph.rules;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Anchors;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Ranking;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Fingerprint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps erased values out of the log, by putting fingerprints in their place in the links that their floors cover. A floor
 * only grows, so the rules leave those out whatever is logged first. See journal/concealing-before-the-log.md.
 */
public final class ResentValues {
    private ResentValues() {}

    /** If not, no batch needs a look. */
    public static boolean arePossible(Home home) {
        return !home.erasures().isEmpty() && home.edition().isAtLeast(Edition.SEVENTH);
    }

    /** The batch itself if it has no such value. */
    public static EventBatch conceal(Home home, EventBatch batch) {
        return arePossible(home) && batch.hasLinks() ? batch.edited(event -> editOf(home, event)) : batch;
    }

    private static EventBatch.@Nullable Edit editOf(Home home, EventCursor link) {
        // An ignored time is remembered by the identifiers' text.
        int covered = link.op() == Op.LINK && link.ignoredTs() == Event.NONE_IGNORED && !link.hasSentHash()
                ? home.erasures().coveredOf(link)
                : 0;
        if (covered == 0) {
            return null;
        }
        boolean isOfPerson = Barring.peopleAmong(link, covered) != 0;
        if (!isOfPerson && changesWhichIsStrongest(home, link, covered)) {
            return null;
        }
        List<Identifier> identifiers = new ArrayList<>();
        for (int i = 0; i < link.identifierCount(); i++) {
            Identifier sent = link.identifier(i);
            identifiers.add(
                    (covered & 1 << i) == 0
                            ? sent
                            : Fingerprint.of(home.keys(), sent).asIdentifier());
        }
        return new EventBatch.Edit(
                isOfPerson ? Flags.OF_ERASED_PERSON : Flags.NONE, identifiers, renamingOf(home, link));
    }

    /** People name an event after its subject. */
    private static EventBatch.@Nullable Renaming renamingOf(Home home, EventCursor link) {
        String id = link.id();
        return id == null
                ? null
                : new EventBatch.Renaming(
                        Fingerprint.ofText(home.keys(), id).toString(),
                        home.recentLinks().hashOf(link));
    }

    /** A fingerprint has no type, so a weaker identifier would get the link's stamp or its aliases. */
    private static boolean changesWhichIsStrongest(Home home, EventCursor link, int covered) {
        return covered != Barring.all(link)
                && (Anchors.withUnanchored(home.limits(), link, covered) != covered
                        || (link.asksForStamp()
                                && (Stamper.strongestOf(Ranking.of(home.policy()), link) & covered) != 0));
    }
}
