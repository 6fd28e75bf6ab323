package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Tally;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Enough of a profile on another shard to tell whether a pair could link. It counts only the types asked for. */
public record ProfileTally(long id, long splitAt, int size, int linkedPairs, Map<String, Integer> countsByType)
        implements Tally {

    static void write(Profile profile, List<String> types, ByteWriter out) {
        out.varint(profile.id())
                .varint(profile.splitAt())
                .varint(profile.size())
                .varint(profile.linkedPairs());
        for (String type : types) {
            Kind kind = Kind.of(type);
            out.varint(kind == Kind.OTHER ? profile.countOwnType(type) : profile.count(kind));
        }
    }

    public static ProfileTally read(ByteReader in, List<String> types) {
        ProfileTally tally =
                new ProfileTally(in.varint(), in.varint(), in.smallVarint(), in.smallVarint(), new HashMap<>());
        types.forEach(type -> tally.countsByType.put(type, in.smallVarint()));
        return tally;
    }

    @Override
    public int count(Kind kind) {
        return countOwnType(kind.type());
    }

    /** Repairs are made only under the current rules, which do not ask. */
    @Override
    public int countHashes(Kind kind) {
        return 0;
    }

    @Override
    public int countOwnType(String type) {
        return countsByType.getOrDefault(type, 0);
    }
}
