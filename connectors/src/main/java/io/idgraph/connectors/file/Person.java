package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.PackedIdentifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The identifiers of a row that a link would use, in a spelling that can be compared, and in a fixed order. */
public final class Person {
    /** The digits that every spelling of one number ends in. */
    private static final int PHONE_DIGITS = 7;

    private static final IdType PHONE = IdType.of("phone");

    /** Most are only ever hashed, so the text is unpacked when it is first asked for. */
    static final class LinkedId {
        private final IdType of;
        private final long hash;
        private final byte[] packed;
        private @Nullable String text;

        LinkedId(IdType of, byte[] packed) {
            this.of = of;
            this.packed = packed;
            hash = Distinct.hash(packed);
        }

        /** @param text as {@code type:value} */
        LinkedId(IdType of, String text) {
            this(of, text.getBytes(UTF_8));
            this.text = text;
        }

        IdType of() {
            return of;
        }

        long hash() {
            return hash;
        }

        String text() {
            if (text == null) {
                text = PackedIdentifier.text(packed, 0);
            }
            return text;
        }

        String type() {
            return of.name();
        }

        String value() {
            return text().substring(type().length() + 1);
        }

        String sort() {
            return of.sort();
        }

        boolean isIssued() {
            return of.isIssued();
        }

        /** By type, and then by value. */
        boolean precedes(LinkedId other) {
            return type().equals(other.type())
                    ? text().compareTo(other.text()) < 0
                    : type().compareTo(other.type()) < 0;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof LinkedId that && hash == that.hash && Arrays.equals(packed, that.packed);
        }

        @Override
        public int hashCode() {
            return Long.hashCode(hash);
        }
    }

    private final List<LinkedId> ids = new ArrayList<>(4);
    private final List<LinkedId> logins = new ArrayList<>(1);
    private final List<LinkedId> emails = new ArrayList<>(1);
    private final List<LinkedId> phones = new ArrayList<>(1);

    private Person() {}

    static Person among(List<String> identifiers, Normaliser normaliser) {
        var person = new Person();
        for (int i = 0; i < identifiers.size(); i++) {
            LinkedId id = linkable(identifiers.get(i), normaliser);
            if (id != null) {
                insert(id, person.ids);
                switch (id.sort()) {
                    case "login" -> insert(id, person.logins);
                    case "email" -> insert(id, person.emails);
                    case "phone" -> insert(id, person.phones);
                    default -> {}
                }
            }
        }
        return person;
    }

    /** The same for any order. */
    static long hashOf(List<LinkedId> ids) {
        long sum = 0;
        for (int i = 0; i < ids.size(); i++) {
            sum += ids.get(i).hash;
        }
        return Distinct.mix(sum);
    }

    private static void insert(LinkedId id, List<LinkedId> sorted) {
        int place = 0;
        while (place < sorted.size() && sorted.get(place).precedes(id)) {
            place++;
        }
        if (place == sorted.size() || !sorted.get(place).equals(id)) {
            sorted.add(place, id);
        }
    }

    static String typeOf(String identifier) {
        return identifier.substring(0, identifier.indexOf(':'));
    }

    List<LinkedId> ids() {
        return ids;
    }

    List<LinkedId> logins() {
        return logins;
    }

    List<LinkedId> emails() {
        return emails;
    }

    /** What best tells whose row this is, apart from the ID: its emails, or else its phones, or else its other IDs. */
    List<LinkedId> besides(LinkedId id) {
        if (!emails.isEmpty() && !id.sort().equals("email")) {
            return emails;
        }
        if (!phones.isEmpty() && !id.sort().equals("phone")) {
            return phones;
        }
        List<LinkedId> others = new ArrayList<>(0);
        for (LinkedId other : ids) {
            if (other.isIssued() && !other.type().equals(id.type()) && !other.of.namesOccasions()) {
                others.add(other);
            }
        }
        return others;
    }

    private static @Nullable LinkedId lastDigitsOf(String phone) {
        char[] digits = new char[PHONE_DIGITS];
        int left = PHONE_DIGITS;
        for (int i = phone.length() - 1; i >= 0 && left > 0; i--) {
            if (SpreadsheetCells.isDigit(phone, i)) {
                digits[--left] = phone.charAt(i);
            }
        }
        return left > 0 ? null : new LinkedId(PHONE, "phone:".concat(new String(digits)));
    }

    private static @Nullable LinkedId linkable(String text, Normaliser normaliser) {
        // Only the tenant knows the region that a whole number needs.
        if (text.startsWith("phone:")) {
            return lastDigitsOf(text);
        }
        byte[] bytes = text.getBytes(UTF_8);
        if (normaliser.normalise(bytes, 0, bytes.length) != null || normaliser.linkFlaw() != null) {
            return null;
        }
        IdType type = IdType.of(PackedIdentifier.type(normaliser.packed(), 0));
        // A listed model still shows that its column has unlisted ones.
        if (normaliser.strictLinkFlaw() != null && !type.isDevice()) {
            return null;
        }
        return new LinkedId(type, Arrays.copyOf(normaliser.packed(), PackedIdentifier.length(normaliser.packed(), 0)));
    }
}
