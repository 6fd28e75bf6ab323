package io.idgraph.graph.rules;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.slice.Recording;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * All that the rules did with the events at some consecutive positions. Another replica reaches the same state by
 * copying it, for a third of the work. This is never stored: the log holds the events.
 *
 * <pre>
 * content  the work; the outcomes; the changes; the home's counters and the edits of its two top lists; mutations
 * </pre>
 *
 * @param content empty if the events did something rare that is not described, so that each replica must run them
 */
public record Effects(long firstPosition, long lastPosition, byte[] content) {
    public static Effects read(ByteReader in) {
        return new Effects(in.varint(), in.varint(), in.blob());
    }

    public void writeTo(ByteWriter out) {
        out.varint(firstPosition).varint(lastPosition).blob(content);
    }

    /** Whether {@link #copyTo} may be called. */
    public boolean follow(Home home) {
        return content.length > 0 && firstPosition == home.position() + 1 && !home.isMidEvent();
    }

    /** Takes the place of {@link Rules#decide}. */
    public Decided copyTo(Home home, Slice slice) {
        ByteReader in = new ByteReader(content);
        long work = in.varint();
        Outcomes outcomes = Outcomes.read(in);
        byte[] changes = in.blob();
        home.counters().restore(in);
        home.largestProfiles().edit(in.nested());
        home.busiestHubs().edit(in.nested());
        Recording.apply(in, slice);
        return new Decided(firstPosition, outcomes.count(), work, outcomes, changes);
    }

    /** What the rules did, for the replica that ran them and for the others. */
    public record Recorded(Decided decided, Effects effects) {}

    /** Runs the rules and notes their effects. One serves all the tenants of a thread. */
    public static final class Recorder {
        /** Profiles with many held pairs take kilobytes. Sending them whole would cost more than it saves. */
        private static final int BYTES_PER_EVENT_MAX = 1024;

        private final Recording mutations = new Recording();
        private final Recording ofGiants = new Recording();

        /** Like {@link Rules#decide}. Effects without content reach to the end of the batch. */
        public Recorded decide(Home home, Slice slice, EventBatch batch, int firstEvent, long workBudget) {
            boolean resumes = home.isMidEvent();
            long rareEdits = home.rareEdits();
            mutations.start(slice);
            ofGiants.start(home.giants());
            home.largestProfiles().startNotingEdits();
            home.busiestHubs().startNotingEdits();

            Decided decided = Rules.decide(home, slice, batch, firstEvent, null, workBudget);

            mutations.stop(slice);
            ofGiants.stop(home.giants());
            byte[] profileEdits = home.largestProfiles().takeEdits();
            byte[] hubEdits = home.busiestHubs().takeEdits();
            long first = decided.firstPosition();
            if (resumes || home.isMidEvent() || home.rareEdits() != rareEdits || !mutationsSuffice(decided)) {
                return new Recorded(decided, new Effects(first, first + batch.count() - firstEvent - 1, new byte[0]));
            }
            ByteWriter head = new ByteWriter(decided.changes().length + decided.eventCount() + 256);
            decided.outcomes().writeTo(head.varint(decided.work()));
            home.counters().writeTo(head.blob(decided.changes()));
            head.blob(profileEdits).blob(hubEdits);
            ByteWriter content = new ByteWriter(head.size() + mutations.byteSize()).raw(head.array(), 0, head.size());
            mutations.writeTo(content);
            return new Recorded(decided, new Effects(first, home.position(), content.array()));
        }

        private boolean mutationsSuffice(Decided decided) {
            return mutations.isComplete()
                    && mutations.byteSize() <= (long) BYTES_PER_EVENT_MAX * decided.eventCount()
                    && ofGiants.isEmpty();
        }
    }
}
