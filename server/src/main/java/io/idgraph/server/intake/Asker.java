package io.idgraph.server.intake;

import io.idgraph.graph.event.IdentifierSet;
import io.idgraph.graph.identifier.Identifier;
import java.util.ArrayList;
import java.util.List;

/**
 * A link that asks for its stamp. Its batch has the identifiers sorted and normalised, so this keeps how they were named.
 *
 * @param named its valid identifiers, in the sender's order
 */
public record Asker(int index, int indexInBatch, List<Named> named) {
    /** The place is among the link's identifiers in the batch. */
    public record Named(Identifier identifier, String asSent, int place) {}

    /** Gathers those of one event after another. */
    static final class Builder {
        private final List<Identifier> identifiers = new ArrayList<>();
        private final List<String> spellings = new ArrayList<>();

        void clear() {
            identifiers.clear();
            spellings.clear();
        }

        void add(byte[] packed, String asSent) {
            identifiers.add(Identifier.at(packed, 0));
            spellings.add(asSent);
        }

        Asker build(int index, int indexInBatch, IdentifierSet sorted) {
            Named[] named = new Named[identifiers.size()];
            for (int i = 0; i < named.length; i++) {
                Identifier identifier = identifiers.get(i);
                named[i] = new Named(identifier, spellings.get(i), sorted.placeOf(identifier.packed(), 0));
            }
            return new Asker(index, indexInBatch, List.of(named));
        }
    }
}
