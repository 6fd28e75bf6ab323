package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The identifiers of a row that a link would use, in a spelling that can be compared, and in a fixed order. */
public final class Person {
    /** The digits that every spelling of one number ends in. */
    private static final int PHONE_DIGITS = 7;

    private static final Pattern NOT_A_DIGIT = Pattern.compile("[^0-9]");

    /** @param text as {@code type:value} */
    record LinkedId(String type, String text) {
        String value() {
            return text.substring(type.length() + 1);
        }

        /** A hash is of the sort of what it hashes. */
        String sort() {
            return switch (type) {
                case "email_sha256" -> "email";
                case "phone_sha256" -> "phone";
                default -> type;
            };
        }

        boolean isIssued() {
            return KnownColumns.isIssued(type);
        }
    }

    private final List<LinkedId> ids = new ArrayList<>();

    private Person() {}

    static Person among(List<String> identifiers, Normaliser normaliser) {
        var person = new Person();
        for (String text : identifiers) {
            LinkedId id = linkable(text, normaliser);
            if (id != null && !person.ids.contains(id)) {
                person.ids.add(id);
            }
        }
        person.ids.sort(Comparator.comparing(LinkedId::text));
        return person;
    }

    static String typeOf(String identifier) {
        return identifier.substring(0, identifier.indexOf(':'));
    }

    List<LinkedId> ids() {
        return ids;
    }

    List<LinkedId> all(String sort) {
        List<LinkedId> found = new ArrayList<>(ids);
        found.removeIf(id -> !id.sort().equals(sort));
        return found;
    }

    /** What best tells whose row this is, apart from the ID: its emails, or else its phones, or else its other IDs. */
    List<LinkedId> besides(LinkedId id) {
        for (String sort : List.of("email", "phone")) {
            List<LinkedId> contacts = all(sort);
            if (!contacts.isEmpty() && !sort.equals(id.sort())) {
                return contacts;
            }
        }
        return ids.stream()
                .filter(other -> other.isIssued()
                        && !other.type().equals(id.type())
                        && !KnownColumns.namesOccasions(other.type()))
                .toList();
    }

    private static @Nullable LinkedId linkable(String text, Normaliser normaliser) {
        // Only the tenant knows the region that a whole number needs.
        if (text.startsWith("phone:")) {
            String digits = NOT_A_DIGIT.matcher(text).replaceAll("");
            return digits.length() < PHONE_DIGITS
                    ? null
                    : new LinkedId("phone", "phone:" + digits.substring(digits.length() - PHONE_DIGITS));
        }
        byte[] bytes = text.getBytes(UTF_8);
        if (normaliser.normalise(bytes, 0, bytes.length) != null || normaliser.linkFlaw() != null) {
            return null;
        }
        Identifier identifier = Identifier.at(normaliser.packed(), 0);
        // A listed model still shows that its column has unlisted ones.
        if (normaliser.strictLinkFlaw() != null && !KnownColumns.isDevice(identifier.type())) {
            return null;
        }
        return new LinkedId(identifier.type(), identifier.toString());
    }
}
