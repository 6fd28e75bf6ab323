package io.idgraph.replication;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * What one disk has of a group.
 *
 * @param term that of the last entry that the group could go on from
 * @param index that of the same entry, or 0 if this disk has no whole copy
 * @param generationToPass a restart must have a higher one to outrank all that this replica has seen
 */
public record Holding(int group, int term, long index, List<String> members, long generationToPass) {
    public static Holding read(ByteReader in) {
        return new Holding(in.smallVarint(), in.smallVarint(), in.varint(), in.list(ByteReader::string), in.varint());
    }

    public void write(ByteWriter out) {
        out.varint(group).varint(term).varint(index).strings(members).varint(generationToPass);
    }
}
