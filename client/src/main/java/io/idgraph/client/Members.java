package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of a profile's identifiers a lookup lists.
 *
 * @param types null for all that the key may see. {@code email_sha256} gives the hash of every email
 * @param limit the most of each type, the most recently seen first. Null for no limit
 */
public record Members(
        boolean members,
        @Nullable List<String> types,
        @Nullable Integer limit) {
    public static final Members NONE = new Members(false, null, null);
    public static final Members ALL = new Members(true, null, null);

    static Members of(boolean members) {
        return members ? ALL : NONE;
    }

    public static Members ofTypes(String... types) {
        if (types.length == 0) {
            throw new IllegalArgumentException("give at least one type");
        }
        return new Members(true, List.of(types), null);
    }

    public Members limitedTo(int most) {
        return new Members(true, types, most);
    }

    Request addTo(Request request) {
        return request.with("members", members)
                .with("types", types == null ? null : String.join(",", types))
                .with("limit", limit);
    }
}
