package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Tally;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Enough of a profile on another shard to tell whether a pair could link. It counts only the types asked for, and has
 * the emails only if they were asked for.
 */
public record ProfileTally(
        long id,
        long splitAt,
        int size,
        int linkedPairs,
        int hashedEmails,
        @Nullable Set<Identifier> emailHashes,
        Map<String, Integer> countsByType)
        implements Tally {
    public static byte[] question(List<String> types, boolean withEmails) {
        return new ByteWriter().bool(withEmails).strings(types).toBytes();
    }

    static void write(Profile profile, ByteReader question, ByteWriter out) {
        out.varint(profile.id())
                .varint(profile.splitAt())
                .varint(profile.size())
                .varint(profile.linkedPairs())
                .varint(profile.countHashes(Kind.EMAIL));
        out.optional(
                question.bool() ? profile.emailHashes() : null,
                (hashes, to) -> to.list(List.copyOf(hashes), Identifier::writeTo));
        for (String type : question.list(ByteReader::string)) {
            Kind kind = Kind.of(type);
            out.varint(kind == Kind.OTHER ? profile.countOwnType(type) : profile.count(kind));
        }
    }

    public static ProfileTally read(ByteReader in, List<String> types) {
        ProfileTally tally = new ProfileTally(
                in.varint(),
                in.varint(),
                in.smallVarint(),
                in.smallVarint(),
                in.smallVarint(),
                in.optional(from -> Set.copyOf(from.list(Identifier::read))),
                new HashMap<>());
        types.forEach(type -> tally.countsByType.put(type, in.smallVarint()));
        return tally;
    }

    @Override
    public int count(Kind kind) {
        return countOwnType(kind.type());
    }

    /** Repairs are made only under the current rules, which do not ask about phones. */
    @Override
    public int countHashes(Kind kind) {
        return kind == Kind.EMAIL ? hashedEmails : 0;
    }

    @Override
    public int countOwnType(String type) {
        return countsByType.getOrDefault(type, 0);
    }
}
