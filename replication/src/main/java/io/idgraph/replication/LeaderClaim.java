package io.idgraph.replication;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** A replica's word that it leads in this term, and has applied all that it knows to be committed. A {@link TermSurvey} checks it. */
public record LeaderClaim(int group, String leader, int term, long commitIndex, List<String> voters) {
    public static LeaderClaim read(ByteReader in) {
        return new LeaderClaim(
                in.smallVarint(), in.string(), in.smallVarint(), in.varint(), in.list(ByteReader::string));
    }

    public void writeTo(ByteWriter out) {
        out.varint(group).string(leader).varint(term).varint(commitIndex).strings(voters);
    }
}
