package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of a profile's members a lookup lists.
 *
 * @param types none stands for all
 * @param limit the most of each type
 */
public record MemberFilter(List<String> types, int limit) {
    public static final int NO_LIMIT = Integer.MAX_VALUE;
    public static final MemberFilter NONE = new MemberFilter(List.of(), 0);
    public static final MemberFilter ALL = new MemberFilter(List.of(), NO_LIMIT);

    public static final int TYPES_MAX = 32;

    /** After the two codes that level 2 has, as a boolean. */
    private static final int SOME = 2;

    public static MemberFilter of(boolean members) {
        return members ? ALL : NONE;
    }

    /** Either of the last two implies the first. A limit of 0 stands for none. */
    public static MemberFilter of(boolean members, @Nullable List<String> types, long limit) {
        return types == null && limit == 0
                ? of(members)
                : new MemberFilter(
                        types == null ? List.of() : types, limit == 0 ? NO_LIMIT : (int) Math.min(limit, NO_LIMIT - 1));
    }

    public static boolean areTypes(List<String> types) {
        return !types.isEmpty() && types.size() <= TYPES_MAX && types.stream().allMatch(Identifier::isType);
    }

    public static MemberFilter read(ByteReader in) {
        return in.skipIf(SOME) ? new MemberFilter(in.list(ByteReader::string), in.smallVarint()) : of(in.bool());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return listsSome()
                ? out.u8(SOME).list(types, (type, to) -> to.string(type)).varint(limit)
                : out.bool(listsAny());
    }

    public boolean listsAny() {
        return limit > 0;
    }

    /** Whether it is neither all nor none, which needs level 3. */
    public boolean listsSome() {
        return listsAny() && (!types.isEmpty() || limit != NO_LIMIT);
    }

    public boolean listsAll() {
        return listsAny() && !listsSome();
    }

    /** If so, the answer can change while the profile's version does not. */
    public boolean readsSeenTimes() {
        return listsAny() && limit != NO_LIMIT;
    }
}
