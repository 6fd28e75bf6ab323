package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.Utf8;
import io.idgraph.graph.profile.MemberFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The body of a call that resolves many identifiers.
 *
 * @param identifiers null in place of an invalid one, which has no profile and is no reason to fail the others
 * @param spellings the identifiers as they were sent, only if the call picks the strongest
 */
public record LookupRequest(
        List<@Nullable Identifier> identifiers,
        MemberFilter filter,
        OptionalLong atLeast,
        @Nullable List<String> spellings) {
    private static final int IDENTIFIERS_MAX = 1000;
    private static final String NEEDS_IDENTIFIERS = "identifiers must be an array of strings";
    private static final String NEEDS_PICK = "pick must be \"strongest\"";
    private static final byte[] IDENTIFIERS = "identifiers".getBytes(US_ASCII);
    private static final byte[] PICK = "pick".getBytes(US_ASCII);
    static final byte[] AT_LEAST = "at_least".getBytes(US_ASCII);

    /** Throws a {@link MalformedJsonException} or a {@link RequestTooLargeException}. */
    public static LookupRequest parse(byte[] body, int length, Normaliser normaliser) {
        return parse(body, length, normaliser, null);
    }

    /** Only a body that turns out to pick is read again for its spellings. */
    private static LookupRequest parse(
            byte[] body, int length, Normaliser normaliser, @Nullable List<String> spellings) {
        JsonScanner json = openObject(body, length);
        List<@Nullable Identifier> identifiers = null;
        var members = new MemberFields();
        boolean picks = false;
        OptionalLong atLeast = OptionalLong.empty();
        for (boolean more = json.enterObject(); more; more = json.nextField()) {
            if (json.textIs(IDENTIFIERS)) {
                identifiers = readIdentifiers(json, normaliser, spellings);
            } else if (json.textIs(PICK)) {
                picks = readPick(json);
            } else if (json.textIs(AT_LEAST)) {
                atLeast = readAtLeast(json);
            } else if (!members.read(json)) {
                throw unknownField(json, "this call takes [identifiers, members, types, limit, pick, at_least]");
            }
        }
        json.expectEnd();
        if (identifiers == null) {
            throw new MalformedJsonException(NEEDS_IDENTIFIERS);
        }
        return picks && spellings == null
                ? parse(body, length, normaliser, new ArrayList<>())
                : new LookupRequest(identifiers, members.filter(), atLeast, spellings);
    }

    public boolean members() {
        return filter.listsAny();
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

    private static List<@Nullable Identifier> readIdentifiers(
            JsonScanner json, Normaliser normaliser, @Nullable List<String> spellings) {
        if (spellings != null) {
            spellings.clear(); // The field may come twice.
        }
        require(json.peek() == '[', NEEDS_IDENTIFIERS);
        List<@Nullable Identifier> identifiers = new ArrayList<>();
        for (boolean more = json.enterArray(); more; more = json.nextElement()) {
            require(json.peek() == '"', NEEDS_IDENTIFIERS);
            requireRoom(identifiers);
            json.readString();
            if (spellings != null) {
                spellings.add(textOf(json));
            }
            boolean isValid = normaliser.normalise(json.text(), json.textStart(), json.textEnd()) == null;
            identifiers.add(isValid ? Identifier.at(normaliser.packed(), 0) : null);
        }
        return identifiers;
    }

    private static boolean readPick(JsonScanner json) {
        if (json.peek() == 'n') {
            json.skipValue();
            return false;
        }
        require(json.peek() == '"', NEEDS_PICK);
        json.readString();
        require(textOf(json).equals("strongest"), NEEDS_PICK);
        return true;
    }

    static OptionalLong readAtLeast(JsonScanner json) {
        return readNumber(json, 0, "at_least must be a whole number, 0 or more");
    }

    static OptionalLong readNumber(JsonScanner json, long least, String rule) {
        boolean isNull = json.peek() == 'n';
        json.readRaw();
        if (isNull) {
            return OptionalLong.empty();
        }
        long number;
        try {
            number = Long.parseLong(textOf(json));
        } catch (NumberFormatException notWhole) {
            number = -1;
        }
        require(number >= least, rule);
        return OptionalLong.of(number);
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
