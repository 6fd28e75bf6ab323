package io.idgraph.testkit.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;

/** The types and the order of identifiers, which are strings of the form {@code type:value}. */
public final class Identifiers {
    public static final Comparator<String> STRONGEST_FIRST = strongestFirst(false);

    private static final int PHONE = 2;
    private static final int OTHER = 3;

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

    /** The type that it counts as. Under the first rules, that is its own. */
    static String kindOf(String identifier, boolean firstRules) {
        String type = typeOf(identifier);
        return switch (firstRules ? "" : type) {
            case "email_sha256" -> "email";
            case "phone_sha256" -> "phone";
            default -> type;
        };
    }

    /** Whether it is a login or an email, which stand for a person. */
    static boolean isPersonal(String identifier) {
        return rank(identifier, false) < PHONE;
    }

    /** Phones, devices and cookies own a profile only when it has nothing else, whatever the policy. */
    static boolean ownsOnlyAsLastResort(String identifier, boolean firstRules) {
        int rank = rank(identifier, firstRules);
        return rank == PHONE || rank > OTHER;
    }

    static Comparator<String> strongestFirst(boolean firstRules) {
        return Comparator.comparingInt((String identifier) -> rank(identifier, firstRules))
                .thenComparing(Identifiers::typeOf)
                .thenComparing((a, b) -> Arrays.compareUnsigned(a.getBytes(UTF_8), b.getBytes(UTF_8)));
    }

    private static int rank(String identifier, boolean firstRules) {
        return switch (kindOf(identifier, firstRules)) {
            case "login" -> 0;
            case "email" -> 1;
            case "phone" -> PHONE;
            case "device" -> OTHER + 1;
            case "cookie" -> OTHER + 2;
            default -> OTHER;
        };
    }
}
