package io.idgraph.cluster.epoch;

import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.state.View;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** What a home says to its lanes, after the lane's address. */
public final class LaneCalls {
    private LaneCalls() {}

    /** The reply to a write, from a home or a lane. It ends with the lanes that the gateway should use, if any. */
    public static ByteWriter reply(Outcomes outcomes, List<Integer> lanes) {
        var out = new ByteWriter().add(outcomes::writeTo);
        lanes.forEach(out::varint);
        return out;
    }

    /**
     * Asks for a draft of whatever waits at the lane.
     *
     * @param puller differs for each term of the home, so that a lane stops waiting for the answers of the last
     */
    public record Pull(TenantRef tenant, long puller, View view, String spelling, List<Integer> lanes) {
        public static Pull read(ByteReader in) {
            return new Pull(
                    TenantRef.read(in), in.i64(), View.read(in, null), in.string(), in.list(ByteReader::smallVarint));
        }

        public void writeTo(ByteWriter out) {
            view.writeTo(tenant.writeTo(out).i64(puller), View.NO_PLACEMENT_KNOWN);
            out.string(spelling).list(lanes, (lane, to) -> to.varint(lane));
        }
    }

    /** Asks for a draft's settled repeats in these profiles. */
    public record Recall(long ticket, List<Long> profileKeys) {
        public static Recall read(ByteReader in) {
            return new Recall(in.i64(), in.list(ByteReader::varint));
        }

        public void writeTo(ByteWriter out) {
            out.i64(ticket).list(profileKeys, (key, to) -> to.varint(key));
        }
    }

    /** The outcomes of each of a draft's requests, or none if the draft may not be in the log. */
    public record Verdict(long ticket, List<Outcomes> outcomes) {
        public static Verdict read(ByteReader in) {
            return new Verdict(in.i64(), in.list(Outcomes::read));
        }

        public void writeTo(ByteWriter out) {
            out.i64(ticket).list(outcomes, Outcomes::writeTo);
        }
    }
}
