package io.idgraph.server.intake;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Outcomes;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * One request's events, parsed.
 *
 * @param batch the events that were not refused, in order
 * @param eventCount all the events, refused ones too
 * @param remarks in order of index
 * @param doubts the links whose time cannot outrank any retraction
 * @param askers one for each link, if profiles were asked for
 * @param decisions the events that are not links
 */
public record Submission(
        EventBatch batch,
        int eventCount,
        List<Remark> remarks,
        List<Doubt> doubts,
        List<Asker> askers,
        List<Decision> decisions) {
    private static final int OBJECT_OVERHEAD = 96;

    /** What to say of a link if it turns out to be stale, since its sender may be right and would never know. */
    public record Doubt(int indexInBatch, Remark ifStale) {}

    /** An event that is no link. Its index in the batch is negative if it was refused. */
    public record Decision(int index, int indexInBatch, Op op, boolean isForbidden) {}

    /** About how much memory this holds while it waits to be saved. */
    public long bytes() {
        long bytes = batch.byteSize() + (long) OBJECT_OVERHEAD * decisions.size();
        for (Asker link : askers) {
            bytes += OBJECT_OVERHEAD;
            for (Asker.Named named : link.named()) {
                bytes += OBJECT_OVERHEAD
                        + named.identifier().packed().length
                        + 2L * named.asSent().length();
            }
        }
        for (Remark remark : remarks) {
            bytes += bytesOf(remark);
        }
        for (Doubt doubt : doubts) {
            bytes += bytesOf(doubt.ifStale());
        }
        return bytes;
    }

    public static Submission refusing(int eventCount, RefusalReason reason) {
        List<Remark> remarks = IntStream.range(0, eventCount)
                .mapToObj(index -> new Remark(index, null, reason, List.of()))
                .toList();
        return new Submission(EventBatch.of(List.of()), eventCount, remarks, List.of(), List.of(), List.of());
    }

    /**
     * For events that were read with no region and with hashes apart, for want of their tenant's policy. A region can only
     * make more values valid, and hashes that are their addresses only make fewer identifiers.
     */
    public Submission withCertainRefusals(boolean isClockSure) {
        List<Remark> certain = remarks.stream()
                .filter(remark -> remark.ignored().isEmpty() && remark.refusal() != RefusalReason.TOO_MANY_IDENTIFIERS)
                .filter(remark -> isClockSure || remark.refusal() != RefusalReason.FUTURE_TS)
                .toList();
        return new Submission(EventBatch.of(List.of()), eventCount, certain, List.of(), List.of(), List.of());
    }

    /** For events of which any might be valid. */
    public static Submission unjudged(int eventCount) {
        return new Submission(EventBatch.of(List.of()), eventCount, List.of(), List.of(), List.of(), List.of());
    }

    /**
     * Adds the remarks that the batch's outcomes call for.
     *
     * @param places gives each of the batch's events' place among the outcomes, which is negative if it has none
     * @param tellsOfErasures whether the sender may learn that a value is erased or suppressed
     */
    public Submission after(Outcomes outcomes, IntUnaryOperator places, boolean tellsOfErasures) {
        if (doubts.isEmpty() && !outcomes.hasLeftOut()) {
            return this;
        }
        SortedMap<Integer, Remark> all = new TreeMap<>();
        remarks.forEach(remark -> all.put(remark.index(), remark));
        for (Doubt doubt : doubts) {
            int place = places.applyAsInt(doubt.indexInBatch());
            if (place >= 0 && outcomes.metRetraction(place)) {
                all.put(doubt.ifStale().index(), doubt.ifStale());
            }
        }
        if (outcomes.hasLeftOut()) {
            addLeftOut(outcomes, places, tellsOfErasures, all);
        }
        return new Submission(batch, eventCount, List.copyOf(all.values()), List.of(), askers, decisions);
    }

    private void addLeftOut(
            Outcomes outcomes, IntUnaryOperator places, boolean tellsOfErasures, SortedMap<Integer, Remark> all) {
        EventCursor event = batch.cursor();
        for (int index = 0, inBatch = 0; index < eventCount; index++) {
            Remark earlier = all.get(index);
            if (earlier != null && earlier.isRefused()) {
                continue;
            }
            event.next();
            int place = places.applyAsInt(inBatch++);
            List<Identifier> leftOut = place < 0 ? List.of() : outcomes.leftOut(place);
            int erased = place < 0 || !tellsOfErasures ? 0 : outcomes.erasedPlaces(place);
            if (!leftOut.isEmpty() || erased != 0) {
                Remark remark = earlier != null
                        ? earlier
                        : new Remark(index, event.event().id(), null, List.of());
                List<Remark.Ignored> ignored = new ArrayList<>(remark.ignored());
                leftOut.forEach(identifier -> ignored.add(new Remark.Ignored(identifier.toString(), Flaw.EXPIRED)));
                for (int rest = erased; rest != 0; rest &= rest - 1) {
                    Identifier sent = event.identifier(Integer.numberOfTrailingZeros(rest));
                    ignored.add(new Remark.Ignored(sent.toString(), Flaw.ERASED));
                }
                all.put(index, new Remark(index, remark.eventId(), remark.refusal(), ignored));
            }
        }
    }

    private static long bytesOf(Remark remark) {
        long bytes = OBJECT_OVERHEAD
                + (remark.eventId() == null ? 0 : 2L * remark.eventId().length());
        for (Remark.Ignored ignored : remark.ignored()) {
            bytes += OBJECT_OVERHEAD + 2L * ignored.text().length();
        }
        return bytes;
    }
}
