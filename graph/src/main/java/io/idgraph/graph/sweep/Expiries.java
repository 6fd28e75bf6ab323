package io.idgraph.graph.sweep;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.query.HeldPartners;
import io.idgraph.graph.state.Horizons;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Packs identifiers into the {@code expire} events of one step. */
final class Expiries {
    /** An epoch looks up every pair of an event, so unrelated identifiers share one only up to this many. */
    private static final int USUAL_IDENTIFIERS = 8;

    private final Horizons horizons;
    private final EventBatch.Builder events = new EventBatch.Builder();
    private final SortedMap<String, Set<Identifier>> open = new TreeMap<>();

    Expiries(Horizons horizons) {
        this.horizons = horizons;
    }

    /** A profile's members of one type go together where they fit, so that it does not split between two of them. */
    void addProfile(List<HeldPartners> due) {
        for (String type : horizons.byType().keySet()) {
            List<HeldPartners> ofType = due.stream()
                    .filter(each -> typeOf(each.member()).equals(type))
                    .toList();
            int named =
                    ofType.stream().mapToInt(each -> 1 + each.listed().size()).sum();
            if (named > 0) {
                makeRoom(type, named, USUAL_IDENTIFIERS);
                ofType.forEach(each -> addMember(type, each.member(), each.listed()));
            }
        }
    }

    /** An event removes whatever it names that is due and of its type, and so perhaps a member of another profile. */
    static boolean mayTakePartner(HeldPartners due) {
        String type = typeOf(due.member());
        return due.listed().stream().anyMatch(partner -> typeOf(partner).equals(type));
    }

    /** Names them in one event, of the first one's type. */
    void add(Identifier... named) {
        makeRoom(typeOf(named[0]), named.length, USUAL_IDENTIFIERS).addAll(List.of(named));
    }

    EventBatch build() {
        open.keySet().forEach(type -> makeRoom(type, 1, 0));
        return events.build();
    }

    private void addMember(String type, Identifier member, List<Identifier> heldPartners) {
        int from = 0;
        do {
            int to = Math.min(heldPartners.size(), from + Event.IDENTIFIERS_MAX - 1);
            Set<Identifier> named = makeRoom(type, 1 + to - from, Event.IDENTIFIERS_MAX);
            named.add(member);
            named.addAll(heldPartners.subList(from, to));
            from = to;
        } while (from < heldPartners.size());
    }

    /** Returns the identifiers of the type's open event, which is a new one unless that many more fit. */
    private Set<Identifier> makeRoom(String type, int more, int most) {
        Set<Identifier> named = open.computeIfAbsent(type, _ -> new LinkedHashSet<>());
        if (!named.isEmpty() && named.size() + more > most) {
            events.add(Op.EXPIRE, type, Objects.requireNonNull(horizons.byType().get(type)), List.copyOf(named));
            named.clear();
        }
        return named;
    }

    private static String typeOf(Identifier identifier) {
        return PackedIdentifier.typeCountedAs(identifier.packed(), 0);
    }
}
