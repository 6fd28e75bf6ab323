package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The body of a call that resolves many identifiers.
 *
 * @param identifiers null in place of an invalid one, which has no profile and is no reason to fail the others
 */
public record LookupRequest(List<@Nullable Identifier> identifiers, boolean members, OptionalLong atLeast) {
    private static final int IDENTIFIERS_MAX = 1000;
    private static final String NEEDS_IDENTIFIERS = "identifiers must be an array of strings";
    private static final byte[] IDENTIFIERS = "identifiers".getBytes(US_ASCII);
    static final byte[] MEMBERS = "members".getBytes(US_ASCII);
    static final byte[] AT_LEAST = "at_least".getBytes(US_ASCII);

    /** Throws a {@link MalformedJsonException} or a {@link RequestTooLargeException}. */
    public static LookupRequest parse(byte[] body, int length, Normaliser normaliser) {
        JsonScanner json = openObject(body, length);
        List<@Nullable Identifier> identifiers = null;
        boolean members = false;
        OptionalLong atLeast = OptionalLong.empty();
        for (boolean more = json.enterObject(); more; more = json.nextField()) {
            if (json.textIs(IDENTIFIERS)) {
                identifiers = readIdentifiers(json, normaliser);
            } else if (json.textIs(MEMBERS)) {
                members = readMembers(json);
            } else if (json.textIs(AT_LEAST)) {
                atLeast = readAtLeast(json);
            } else {
                throw unknownField(json, "this call takes [identifiers, members, at_least]");
            }
        }
        json.expectEnd();
        if (identifiers == null) {
            throw new MalformedJsonException(NEEDS_IDENTIFIERS);
        }
        return new LookupRequest(identifiers, members, atLeast);
    }

    public static List<Identifier> valid(List<@Nullable Identifier> identifiers) {
        List<Identifier> valid = new ArrayList<>(identifiers.size());
        for (Identifier identifier : identifiers) {
            if (identifier != null) {
                valid.add(identifier);
            }
        }
        return valid;
    }

    static JsonScanner openObject(byte[] body, int length) {
        require(Utf8.isValid(body, 0, length), "the body is not valid UTF-8");
        JsonScanner json = new JsonScanner(body, length);
        require(json.peek() == '{', "the body must be a JSON object");
        return json;
    }

    static MalformedJsonException unknownField(JsonScanner json, String known) {
        return new MalformedJsonException("unknown field " + textOf(json) + "; " + known);
    }

    static void requireRoom(List<? extends @Nullable Object> lookups) {
        if (lookups.size() == IDENTIFIERS_MAX) {
            throw new RequestTooLargeException("a request resolves at most " + IDENTIFIERS_MAX + " identifiers");
        }
    }

    private static List<@Nullable Identifier> readIdentifiers(JsonScanner json, Normaliser normaliser) {
        require(json.peek() == '[', NEEDS_IDENTIFIERS);
        List<@Nullable Identifier> identifiers = new ArrayList<>();
        for (boolean more = json.enterArray(); more; more = json.nextElement()) {
            require(json.peek() == '"', NEEDS_IDENTIFIERS);
            requireRoom(identifiers);
            json.readString();
            boolean isValid = normaliser.normalise(json.text(), json.textStart(), json.textEnd()) == null;
            identifiers.add(isValid ? Identifier.at(normaliser.packed(), 0) : null);
        }
        return identifiers;
    }

    static boolean readMembers(JsonScanner json) {
        int first = json.peek();
        require(first == 't' || first == 'f' || first == 'n', "members must be true or false");
        json.skipValue();
        return first == 't';
    }

    static OptionalLong readAtLeast(JsonScanner json) {
        boolean isNull = json.peek() == 'n';
        json.readRaw();
        if (isNull) {
            return OptionalLong.empty();
        }
        long position;
        try {
            position = Long.parseLong(textOf(json));
        } catch (NumberFormatException notWhole) {
            position = -1;
        }
        require(position >= 0, "at_least must be a whole number, 0 or more");
        return OptionalLong.of(position);
    }

    private static String textOf(JsonScanner json) {
        return new String(json.text(), json.textStart(), json.textLength(), UTF_8);
    }

    static void require(boolean valid, String message) {
        if (!valid) {
            throw new MalformedJsonException(message);
        }
    }
}
