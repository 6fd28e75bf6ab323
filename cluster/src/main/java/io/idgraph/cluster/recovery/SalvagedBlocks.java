package io.idgraph.cluster.recovery;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes a salvaged tenant's blocks again. What a block keeps follows from the links that it cuts, and only a block holds a
 * pair so that no repair tries it. So those that were lifted are made too, and lifted once their pairs are held.
 */
final class SalvagedBlocks {
    private final SalvagedLog made;
    /** Each identifier's last block or unblock, by its canonical spelling. */
    private final Map<Identifier, Event> listed = new HashMap<>();

    private final List<Event> releases = new ArrayList<>();

    SalvagedBlocks(SalvagedLog made) {
        this.made = made;
    }

    void add(List<Event> blocksAndUnblocks) {
        blocksAndUnblocks.forEach(
                event -> listed.put(event.identifiers().getFirst().canonical(), event));
    }

    boolean stands(Identifier identifier) {
        Event last = listed.get(identifier.canonical());
        return last != null && last.op() == Op.BLOCK;
    }

    /** To be called when the profiles are made, and no cut pair has been linked yet. */
    void rememberLinksOfLifted() {
        releases.clear();
        for (Event unblock : lifted()) {
            Identifier end = unblock.identifiers().getFirst();
            made.forEachLink(
                    end,
                    (other, mark) -> releases.add(SalvagedEvents.operation(Op.RELEASE, mark, List.of(end, other))));
        }
    }

    /** The pair of a block that the home has lost would stay linked, so it is retracted unless it has been linked since. */
    Event linkIfListed(Event link) {
        return link.identifiers().stream().map(Identifier::canonical).anyMatch(listed::containsKey)
                        || made.markOfLink(
                                        link.identifiers().getFirst(),
                                        link.identifiers().getLast())
                                .isPresent()
                ? link
                : SalvagedEvents.inPlaceOfHold(link.ts(), link.identifiers());
    }

    /** Logins and emails go first, while they still have the profiles that are to wait for them. */
    List<Event> blocks() {
        return inOrder().stream()
                .map(last -> SalvagedEvents.operation(Op.BLOCK, last.ts(), last.identifiers()))
                .toList();
    }

    List<Event> lifts() {
        var events = new ArrayList<>(lifted());
        events.addAll(releases);
        return events;
    }

    private List<Event> lifted() {
        return inOrder().stream().filter(last -> last.op() == Op.UNBLOCK).toList();
    }

    private List<Event> inOrder() {
        return listed.values().stream()
                .sorted(Comparator.comparing(last -> last.identifiers().getFirst()))
                .toList();
    }
}
