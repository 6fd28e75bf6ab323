package io.idgraph.cluster.recovery;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.HoldTraits;
import io.idgraph.graph.rules.Statement;
import io.idgraph.graph.state.PairRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The pairs that the old log's end held, or linked before a block cut them. Without its hold, a link that is sent again
 * would be judged against what is left. They are stated after each page, when it is known which of them it left linked.
 */
final class TailHolds {
    /** What one page has done to a pair. */
    private static final class Story {
        final List<Identifier> pair;
        final List<UnaryOperator<PairRecord>> steps = new ArrayList<>();
        long mark = Marks.NONE;

        Story(List<Identifier> pair) {
            this.pair = pair;
        }
    }

    private final SalvagedHolds holds;
    private final SalvagedLog made;
    /** Whether no shard is further than the log, which then has every later unlink too. */
    private final boolean isLastWord;

    private final Map<Pair, Story> ofPage = new LinkedHashMap<>();

    TailHolds(SalvagedHolds holds, boolean isLastWord) {
        this.isLastWord = isLastWord;
        this.holds = holds;
        made = holds.made();
    }

    int countInPage() {
        return ofPage.size();
    }

    void note(Event event, long position, Map<Pair, HoldTraits> held) {
        if (held.isEmpty()) {
            return;
        }
        Pairs.among(event.identifiers()).forEach(pair -> {
            HoldTraits traits = held.get(Pairs.name(pair));
            if (traits != null) {
                add(pair, markOf(event), known -> afterHold(pair, known, traits, event, position));
            }
        });
    }

    /** Notes the pair and returns true if a block has cut it since the event left it linked. */
    boolean noteIfCut(Event event, long position, Fate fate, List<Identifier> pair) {
        var block = holds.blocks().thatCut(pair, position);
        if (block.isPresent()) {
            add(pair, markOf(event), known -> {
                long mark = markAfter(known, event);
                return staysRetracted(known, mark, fate.isExact())
                        ? known
                        : holds.afterCut(pair, known, mark, position, block.getAsLong());
            });
        }
        return block.isPresent();
    }

    /** For a hold that an earlier salvage has stated. */
    void noteStated(Event stated) {
        PairRecord record = Statement.OfHold.in(stated).record();
        add(stated.identifiers(), record.mark(), known -> staysRetracted(known, record.mark(), true) ? known : record);
    }

    /** What must precede an unlink of this pair, so that it keeps the mark of a hold that has not been made yet. */
    Stream<Event> beforeUnlinkOf(List<Identifier> pair) {
        return Stream.ofNullable(ofPage.remove(Pairs.name(pair)))
                .map(story -> SalvagedEvents.operation(Op.UNLINK, story.mark, pair));
    }

    /** Ends a page that has run. */
    List<Event> take() {
        List<Event> events = new ArrayList<>();
        for (Story story : ofPage.values()) {
            if (!made.isLinked(story.pair)) {
                PairRecord record = made.recordOf(story.pair);
                for (UnaryOperator<PairRecord> step : story.steps) {
                    record = step.apply(record);
                }
                holds.state(story.pair, record).forEach(events::add);
            }
        }
        ofPage.clear();
        return events;
    }

    private void add(List<Identifier> pair, long mark, UnaryOperator<PairRecord> step) {
        Story story = ofPage.computeIfAbsent(Pairs.name(pair), _ -> new Story(pair));
        story.mark = Math.max(story.mark, mark);
        story.steps.add(step);
    }

    private PairRecord afterHold(
            List<Identifier> pair, PairRecord known, HoldTraits traits, Event event, long position) {
        long mark = markAfter(known, event);
        if (staysRetracted(known, mark, true)) {
            return known;
        }
        long block = 0;
        if (traits.reason() == HoldReason.BLOCKED) {
            block = holds.blocks().inTheWay(pair, position, known.block());
        } else if (traits.wasLinked()) {
            block = known.wasLinked() ? known.block() : holds.blocks().lastBefore(pair, position);
        }
        return known.heldAs(traits, mark, block);
    }

    /** A retraction's mark may have been guessed too high, so it yields to an event that is known to have got past it. */
    private boolean staysRetracted(PairRecord known, long mark, boolean gotPast) {
        return !(gotPast && isLastWord) && SalvagedHolds.isRetractedSince(known, mark);
    }

    /** Where the mark is lost, even a retry's time is the best guess. */
    private static long markAfter(PairRecord known, Event event) {
        return known.isStored() ? Math.max(known.mark(), markOf(event)) : event.ts();
    }

    /** A retry raises no mark. */
    private static long markOf(Event event) {
        return event.op() == Op.RETRY ? Marks.NONE + 1 : event.ts();
    }
}
