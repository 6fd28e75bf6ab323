package io.idgraph.connectors.file;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.VendorTypes;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the checks ask about a type for every row, worked out once.
 *
 * @param sort a hash is of the sort of what it hashes
 */
record IdType(
        String name,
        String sort,
        Evidence evidence,
        boolean isCustom,
        boolean isIssued,
        boolean namesOccasions,
        boolean isDevice,
        boolean isBrowser) {
    private static final Map<String, IdType> KNOWN = new ConcurrentHashMap<>();

    static IdType of(String name) {
        IdType known = KNOWN.get(name);
        return known != null ? known : KNOWN.computeIfAbsent(name, IdType::describe);
    }

    private static IdType describe(String name) {
        String sort = switch (name) {
            case Kind.EMAIL_HASH -> "email";
            case Kind.PHONE_HASH -> "phone";
            default -> name;
        };
        return new IdType(
                name,
                sort,
                Evidence.of(name),
                KnownColumns.isCustomType(name),
                KnownColumns.isIssued(name),
                KnownColumns.namesOccasions(name),
                KnownColumns.isDevice(name),
                name.equals("cookie") || VendorTypes.kindOf(name) == Kind.COOKIE);
    }
}
