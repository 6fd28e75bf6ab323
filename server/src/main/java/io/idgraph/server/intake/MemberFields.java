package io.idgraph.server.intake;

import static io.idgraph.server.intake.LookupRequest.require;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.profile.MemberFilter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields with which a lookup asks for members. */
public final class MemberFields {
    private static final byte[] MEMBERS = "members".getBytes(US_ASCII);
    private static final byte[] TYPES = "types".getBytes(US_ASCII);
    private static final byte[] LIMIT = "limit".getBytes(US_ASCII);
    private static final String NEEDS_TYPES = "types must be an array of strings";

    private boolean members;
    private @Nullable List<String> types;
    private long limit;

    /** Gives them without repeats. Throws a {@link MalformedJsonException}. */
    public static List<String> checkedTypes(List<String> types) {
        require(
                MemberFilter.areTypes(types),
                "types must list 1 to " + MemberFilter.TYPES_MAX
                        + " types in lower case, such as device and email_sha256");
        return types.size() == 1 ? types : types.stream().distinct().toList();
    }

    /** Returns false unless the scanner has just read the name of one of them. */
    boolean read(JsonScanner json) {
        if (json.textIs(MEMBERS)) {
            int first = json.peek();
            require(first == 't' || first == 'f' || first == 'n', "members must be true or false");
            json.skipValue();
            members = first == 't';
        } else if (json.textIs(TYPES)) {
            types = readTypes(json);
        } else if (json.textIs(LIMIT)) {
            limit = LookupRequest.readNumber(json, 1, "limit must be a whole number, 1 or more")
                    .orElse(0);
        } else {
            return false;
        }
        return true;
    }

    MemberFilter filter() {
        return MemberFilter.of(members, types, limit);
    }

    private static @Nullable List<String> readTypes(JsonScanner json) {
        if (json.peek() == 'n') {
            json.skipValue();
            return null;
        }
        require(json.peek() == '[', NEEDS_TYPES);
        List<String> types = new ArrayList<>(2);
        for (boolean more = json.enterArray();
                more && types.size() <= MemberFilter.TYPES_MAX;
                more = json.nextElement()) {
            require(json.peek() == '"', NEEDS_TYPES);
            json.readString();
            types.add(json.textAsString());
        }
        return checkedTypes(types);
    }
}
