package io.idgraph.testkit.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;

/** The types and the order of identifiers, which are strings of the form {@code type:value}. */
public final class Identifiers {
    public static final Comparator<String> STRONGEST_FIRST = Identifiers::compare;

    private static final int PHONE = 2;
    private static final int OTHER = 3;

    private Identifiers() {}

    public static String typeOf(String identifier) {
        return identifier.substring(0, identifier.indexOf(':'));
    }

    /** Phones, devices and cookies own a profile only when it has nothing else, whatever the policy. */
    static boolean ownsOnlyAsLastResort(String identifier) {
        int rank = rank(identifier);
        return rank == PHONE || rank > OTHER;
    }

    private static int compare(String a, String b) {
        int order = Integer.compare(rank(a), rank(b));
        if (order == 0) order = typeOf(a).compareTo(typeOf(b));
        return order != 0 ? order : Arrays.compareUnsigned(a.getBytes(UTF_8), b.getBytes(UTF_8));
    }

    private static int rank(String identifier) {
        return switch (typeOf(identifier)) {
            case "login" -> 0;
            case "email" -> 1;
            case "phone" -> PHONE;
            case "device" -> 4;
            case "cookie" -> 5;
            default -> OTHER;
        };
    }
}
