package io.idgraph.server.intake;

import static io.idgraph.server.intake.LookupRequest.require;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.wire.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The body of a call that resolves identifiers of many tenants. */
public record MultiTenantLookupRequest(List<Lookup> lookups, MemberFilter filter) {
    private static final String NEEDS_LOOKUPS =
            "lookups must be an array of objects, each with a tenant and an identifier";

    private static final byte[] LOOKUPS = "lookups".getBytes(US_ASCII);
    private static final byte[] TENANT = "tenant".getBytes(US_ASCII);
    private static final byte[] IDENTIFIER = "identifier".getBytes(US_ASCII);

    /** The identifier is UTF-8 as it was sent, since only its tenant's policy can normalise it. */
    public record Lookup(String tenant, ByteReader identifier, OptionalLong atLeast) {
        /** Null if it is invalid, which is no reason to fail the others. */
        public @Nullable Identifier normalised(Normaliser normaliser) {
            return normaliseIn(normaliser) ? Identifier.at(normaliser.packed(), 0) : null;
        }

        /** Says whether it is valid, and so now in {@link Normaliser#packed}. */
        public boolean normaliseIn(Normaliser normaliser) {
            int start = identifier.position();
            return normaliser.normalise(identifier.array(), start, start + identifier.remaining()) == null;
        }
    }

    /** Throws a {@link MalformedJsonException} or a {@link RequestTooLargeException}. */
    public static MultiTenantLookupRequest parse(byte[] body, int length) {
        JsonScanner json = LookupRequest.openObject(body, length);
        List<Lookup> lookups = null;
        var members = new MemberFields();
        for (boolean more = json.enterObject(); more; more = json.nextField()) {
            if (json.textIs(LOOKUPS)) {
                lookups = readLookups(json);
            } else if (!members.read(json)) {
                throw LookupRequest.unknownField(json, "this call takes [lookups, members, types, limit]");
            }
        }
        json.expectEnd();
        if (lookups == null) {
            throw new MalformedJsonException(NEEDS_LOOKUPS);
        }
        return new MultiTenantLookupRequest(lookups, members.filter());
    }

    public boolean members() {
        return filter.listsAny();
    }

    /** In the order in which the tenants first come. */
    public Map<String, IntArrayList> placesByTenant() {
        Map<String, IntArrayList> places = LinkedHashMap.newLinkedHashMap(lookups.size());
        for (int place = 0; place < lookups.size(); place++) {
            places.computeIfAbsent(lookups.get(place).tenant(), _ -> new IntArrayList(2))
                    .add(place);
        }
        return places;
    }

    /** The highest of these lookups', or none if one of them has none. */
    public OptionalLong leastPosition(IntArrayList places) {
        long least = 0;
        for (int i = 0; i < places.size(); i++) {
            OptionalLong atLeast = lookups.get(places.getInt(i)).atLeast();
            if (atLeast.isEmpty()) {
                return atLeast;
            }
            least = Math.max(least, atLeast.getAsLong());
        }
        return OptionalLong.of(least);
    }

    private static List<Lookup> readLookups(JsonScanner json) {
        require(json.peek() == '[', NEEDS_LOOKUPS);
        List<Lookup> lookups = new ArrayList<>();
        for (boolean more = json.enterArray(); more; more = json.nextElement()) {
            LookupRequest.requireRoom(lookups);
            lookups.add(readLookup(json));
        }
        return lookups;
    }

    private static Lookup readLookup(JsonScanner json) {
        require(json.peek() == '{', NEEDS_LOOKUPS);
        String tenant = null;
        byte[] identifier = null;
        OptionalLong atLeast = OptionalLong.empty();
        for (boolean more = json.enterObject(); more; more = json.nextField()) {
            if (json.textIs(TENANT)) {
                tenant = readString(json).textAsString();
            } else if (json.textIs(IDENTIFIER)) {
                identifier = Arrays.copyOfRange(readString(json).text(), json.textStart(), json.textEnd());
            } else if (json.textIs(LookupRequest.AT_LEAST)) {
                atLeast = LookupRequest.readAtLeast(json);
            } else {
                throw LookupRequest.unknownField(json, "a lookup takes [tenant, identifier, at_least]");
            }
        }
        if (tenant == null || identifier == null) {
            throw new MalformedJsonException(NEEDS_LOOKUPS);
        }
        return new Lookup(tenant, new ByteReader(identifier), atLeast);
    }

    private static JsonScanner readString(JsonScanner json) {
        require(json.peek() == '"', NEEDS_LOOKUPS);
        json.readString();
        return json;
    }
}
