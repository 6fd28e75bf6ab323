package io.idgraph.replication;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Comparator;
import java.util.List;

/**
 * Where a node's copy of the directory has a group. It only says whom to ask: the logs decide who is a member.
 *
 * @param generation the highest {@linkplain Group#generation generation} that the group is known to have reached
 * @param version that of the directory when a leader last reported the voters, or 0 if none has
 * @param voters a replica that is in doubt waits for a majority of these
 * @param others nodes that are asked too, and not waited for
 */
public record Hint(long generation, long version, List<String> voters, List<String> others) {
    public static final Hint NONE = new Hint(0, 0, List.of(), List.of());

    public static final Comparator<Hint> OLDEST_FIRST =
            Comparator.comparingLong(Hint::generation).thenComparingLong(Hint::version);

    /** Whether it shows that the group has got beyond any log of this generation. */
    public boolean supersedes(long otherGeneration) {
        return generation > otherGeneration;
    }

    public static Hint read(ByteReader in) {
        return new Hint(in.smallVarint(), in.varint(), in.list(ByteReader::string), in.list(ByteReader::string));
    }

    public void write(ByteWriter out) {
        out.varint(generation).varint(version).strings(voters).strings(others);
    }
}
