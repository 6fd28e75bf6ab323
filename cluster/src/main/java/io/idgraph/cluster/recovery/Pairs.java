package io.idgraph.cluster.recovery;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.query.Pair;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Pairs as events name them: two identifiers, in any spelling. */
final class Pairs {
    private Pairs() {}

    static Stream<List<Identifier>> among(List<Identifier> all) {
        return IntStream.range(0, all.size())
                .boxed()
                .flatMap(i -> all.subList(i + 1, all.size()).stream().map(other -> List.of(all.get(i), other)));
    }

    static Pair name(List<Identifier> pair) {
        return Pair.canonical(pair.getFirst(), pair.getLast());
    }
}
