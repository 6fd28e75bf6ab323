package io.idgraph.testkit.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** The types and the order of identifiers, which are strings of the form {@code type:value}. */
public final class Identifiers {
    static final int OWN_TYPES = 3;

    static final Comparator<String> BY_BYTES = (a, b) -> Arrays.compareUnsigned(a.getBytes(UTF_8), b.getBytes(UTF_8));

    public static final Comparator<String> STRONGEST_FIRST = Comparator.comparingInt(Identifiers::rank)
            .thenComparing(Identifiers::typeOf)
            .thenComparing(BY_BYTES);

    private Identifiers() {}

    public static String typeOf(String identifier) {
        return identifier.substring(0, identifier.indexOf(':'));
    }

    /** An email or a phone as its SHA-256, under the type for that. */
    public static String hashed(String identifier) {
        String type = typeOf(identifier);
        try {
            byte[] value = identifier.substring(type.length() + 1).getBytes(UTF_8);
            return type + "_sha256:"
                    + HexFormat.of()
                            .formatHex(MessageDigest.getInstance("SHA-256").digest(value));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The type that it counts as. Of the vendors' types that the system knows, these are the ones that tests use. */
    static String kindOfType(String type) {
        return switch (type) {
            case "email_sha256" -> "email";
            case "phone_sha256" -> "phone";
            case "ga_client_id" -> "cookie";
            case "idfa" -> "device";
            default -> type;
        };
    }

    /** Whether a policy's weak types can decide which of the two is the better anchor. */
    static boolean areRankedByPolicy(String one, String other) {
        List<String> kinds =
                Stream.of(one, other).map(each -> kindOfType(typeOf(each))).toList();
        return Collections.disjoint(kinds, List.of("login", "device", "cookie"))
                && !List.of("email", "phone").containsAll(kinds);
    }

    static int rank(String identifier) {
        return switch (typeOf(identifier)) {
            case "login" -> 0;
            case "email", "email_sha256" -> 1;
            case "phone", "phone_sha256" -> 2;
            case "device" -> 4;
            case "cookie" -> 5;
            default -> OWN_TYPES;
        };
    }
}
