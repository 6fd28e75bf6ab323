package io.idgraph.graph.answer;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Hold;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * All that a tenant keeps about one profile.
 *
 * @param linked its profile has members. It is truncated also if there are too many held pairs to list
 */
public record Subject(ProfileLinks linked, List<Hold> held, List<Identifier> blocked) {
    public static Subject read(ByteReader in) {
        return new Subject(ProfileLinks.read(in), in.list(Hold::read), in.list(Identifier::read));
    }

    public void writeTo(ByteWriter out) {
        linked.writeTo(out);
        out.list(held, Hold::writeTo).list(blocked, Identifier::writeTo);
    }
}
