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
        if (order == 0) {
            order = typeOf(a).compareTo(typeOf(b));
        }
        return order != 0 ? order : Arrays.compareUnsigned(a.getBytes(UTF_8), b.getBytes(UTF_8));
    }

    private static int rank(String identifier) {
        if (identifier.startsWith("login:")) {
            return 0;
        }
        if (identifier.startsWith("email:")) {
            return 1;
        }
        if (identifier.startsWith("phone:")) {
            return PHONE;
        }
        if (identifier.startsWith("device:")) {
            return OTHER + 1;
        }
        return identifier.startsWith("cookie:") ? OTHER + 2 : OTHER;
    }
}
