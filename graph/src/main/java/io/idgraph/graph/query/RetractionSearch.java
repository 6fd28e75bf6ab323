package io.idgraph.graph.query;

import io.idgraph.graph.answer.RetractionPage;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Gathers a {@link RetractionPage}. No member lists its retracted pairs, so only a walk finds them. */
final class RetractionSearch {
    private final Rounds rounds;
    private final Map<Identifier, Identifier> spellings = new TreeMap<>();
    private final List<List<Identifier>> pairs = new ArrayList<>();

    /** Their pairs lose their text within minutes, and are not shown meanwhile. */
    private final Set<Identifier> erased = new HashSet<>();

    private long nextKey;

    RetractionSearch(Rounds rounds, List<Identifier> ends, long fromKey) {
        if (fromKey < 0 || fromKey >= Keys.END) {
            throw new IllegalArgumentException("no page starts at " + fromKey);
        }
        this.rounds = rounds;
        ends.forEach(end -> spellings.put(end.canonical(), end));
        rounds.askOwnerOf(fromKey, ReadOp.RETRACTIONS_OF, (in, _) -> take(in))
                .list(spellings.keySet(), Identifier::writeTo)
                .varint(fromKey)
                .varint(rounds.endOfRange(fromKey));
    }

    static void answer(Slice slice, ByteReader in, ByteWriter out) {
        Set<Identifier> ends = new HashSet<>(in.list(Identifier::read));
        RetractedPairs.answer(
                slice,
                in.varint(),
                in.varint(),
                (name, value) -> Claim.retractionIn(value) != null
                        && readPair(new ByteReader(name)).stream().anyMatch(ends::contains),
                out);
    }

    RetractionPage result() {
        return new RetractionPage(
                pairs.stream()
                        .filter(pair -> pair.stream().noneMatch(erased::contains))
                        .map(pair -> pair.stream()
                                .map(end -> spellings.getOrDefault(end, end))
                                .sorted(Identifier.STRONGEST_FIRST)
                                .toList())
                        .toList(),
                nextKey);
    }

    private void take(ByteReader page) {
        pairs.addAll(page.list(RetractionSearch::readPair));
        nextKey = page.varint();
        pairs.stream().flatMap(List::stream).distinct().forEach(this::askIfErased);
    }

    private void askIfErased(Identifier end) {
        end.writeTo(rounds.ask(Placement.HOME, ReadOp.IS_ERASED, (in, _) -> {
            if (in.bool()) {
                erased.add(end);
            }
        }));
    }

    private static List<Identifier> readPair(ByteReader in) {
        return List.of(Identifier.read(in), Identifier.read(in));
    }
}
