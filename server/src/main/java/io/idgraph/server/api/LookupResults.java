package io.idgraph.server.api;

import static io.idgraph.server.api.JsonParts.number;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.server.http.BodySink;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.JsonFields;
import io.idgraph.server.http.Response;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answers to lookups. The usual ones, without members, go straight to bytes. */
final class LookupResults {
    private static final byte[] START = ascii("{\"as_of\":");
    private static final byte[] PROFILES = ascii(",\"profiles\":[");
    private static final byte[] NULL = ascii("null");
    private static final byte[] ID = ascii("{\"profile_id\":\"");
    private static final byte[] VERSION = ascii("\",\"version\":");
    private static final byte[] SIZE = ascii(",\"size\":");
    private static final byte[] IDENTIFIERS = ascii(",\"identifiers\":[");
    private static final byte[] AS_OF = ascii(",\"as_of\":");
    private static final byte[] INVALID = ascii("],\"invalid\":[");
    private static final byte[] END = ascii("]}\n");
    private static final byte[] UNKNOWN_IDENTIFIER = ascii(
            "{\"error\":\"unknown_identifier\","
                    + "\"code\":\"unknown_identifier\",\"message\":\"no profile has this identifier: it was never saved, or has expired or been erased\"");
    private static final int USUAL_PROFILE_BYTES = 84;

    /** The memory of a profile without members, or of an error. */
    private static final long RESULT_BYTES = 256;

    private LookupResults() {}

    /** What came of one lookup among those of many tenants. */
    sealed interface Result {}

    /** The profile is null if the identifier is unknown. */
    record Found(@Nullable ProfileView profile, long asOf) implements Result {}

    record Failed(HttpError error) implements Result {}

    /** It has no profile either, but a client that joins lookups must tell it from an unknown one. */
    record Invalid() implements Result {}

    /** Puts the profiles that batches find, a tenant at a time, in the order in which they were asked for. */
    static final class Rows {
        private final ByteWriter profiles = new ByteWriter();
        private final ByteWriter positions = new ByteWriter();
        private final IntList invalid = new IntArrayList();
        private final int[] placesInBatch;
        private final int[] starts;
        private final int[] ends;
        private int count;

        Rows(int countMax) {
            placesInBatch = new int[countMax];
            starts = new int[countMax];
            ends = new int[countMax];
        }

        void begin(int newCount) {
            count = newCount;
            invalid.clear();
            positions.resize(0);
            profiles.resize(0);
            profiles.raw(NULL);
            Arrays.fill(starts, 0, count, 0);
            Arrays.fill(ends, 0, count, NULL.length);
        }

        /** Adds the identifier for this place of the answer to the batch. */
        void add(int place, byte[] packed, LookupBatch batch) {
            placesInBatch[batch.count()] = place;
            batch.add(packed);
        }

        void addInvalid(int place) {
            invalid.add(place);
        }

        void take(LookupBatch found) {
            for (int i = 0; i < found.count(); i++) {
                if (found.isKnown(i)) {
                    starts[placesInBatch[i]] = profiles.size();
                    ends[placesInBatch[i]] = writePlain(found, i, profiles).size();
                }
            }
        }

        void take(String tenant, LookupBatch found) {
            writePosition(tenant, found.asOf(), positions);
            take(found);
        }

        void fail(IntList places, HttpError error) {
            int start = profiles.size();
            ByteWriter line = error.toResponse().body();
            profiles.raw(line.array(), 0, line.size() - 1);
            invalid.removeAll(places);
            places.forEach((int place) -> {
                starts[place] = start;
                ends[place] = profiles.size();
            });
        }

        Response ofTenant(long asOf, ByteWriter out) {
            return end(number(out.raw(START), asOf));
        }

        Response ofTenants(ByteWriter out) {
            return end(writePositions(positions, out.raw(START)));
        }

        private Response end(ByteWriter out) {
            out.raw(PROFILES);
            for (int place = 0; place < count; place++) {
                (place > 0 ? out.u8(',') : out).raw(profiles.array(), starts[place], ends[place] - starts[place]);
            }
            return Response.of(HttpHeaderValues.APPLICATION_JSON, writeEnd(invalid, out));
        }
    }

    /** Gives the same answers as for a {@link Resolution}, each in the place of the last. */
    static final class Single {
        private final ByteWriter out;
        private final Response known;
        private final Response unknown;

        Single(ByteWriter out) {
            this.out = out;
            known = Response.of(HttpHeaderValues.APPLICATION_JSON, out);
            unknown = known.withStatus(HttpResponseStatus.NOT_FOUND);
        }

        Response of(LookupBatch found) {
            out.resize(0);
            if (found.count() == 0 || !found.isKnown(0)) {
                writeUnknown(found.asOf(), out);
                return unknown;
            }
            writePlain(found, 0, out).u8('\n');
            return known;
        }
    }

    /** For a lookup of one identifier, or of none in place of a placeholder. */
    static Response ofOne(Resolution found) {
        ProfileView profile =
                found.profiles().isEmpty() ? null : found.profiles().getFirst();
        if (profile == null) {
            return unknownIdentifier(found.asOf());
        }
        if (profile.members() != null) {
            return Response.json(profile.heldBytes(), json -> JsonParts.profile(json, profile, found.asOf()));
        }
        ByteWriter out = new ByteWriter(2 * USUAL_PROFILE_BYTES);
        writePlain(profile, found.asOf(), out);
        return Response.of(HttpHeaderValues.APPLICATION_JSON, out.u8('\n'));
    }

    static Response unknownIdentifier(long asOf) {
        return Response.of(
                        HttpHeaderValues.APPLICATION_JSON, writeUnknown(asOf, new ByteWriter(2 * USUAL_PROFILE_BYTES)))
                .withStatus(HttpResponseStatus.NOT_FOUND);
    }

    private static ByteWriter writeUnknown(long asOf, ByteWriter out) {
        return number(out.raw(UNKNOWN_IDENTIFIER).raw(AS_OF), asOf).u8('}').u8('\n');
    }

    /** {@code found} has a profile or null for each identifier asked that is not null. */
    static Response of(List<@Nullable Identifier> asked, Resolution found, boolean withMembers) {
        Iterator<@Nullable ProfileView> profiles = found.profiles().iterator();
        List<Result> results = new ArrayList<>(asked.size());
        for (Identifier identifier : asked) {
            results.add(new Found(identifier == null ? null : profiles.next(), found.asOf()));
        }
        return ofAll(results, withMembers, sink -> number(sink.bytes(), found.asOf()));
    }

    static Response ofTenants(List<Result> results, Map<String, Long> positions, boolean withMembers) {
        ByteWriter fields = new ByteWriter();
        positions.forEach((tenant, asOf) -> writePosition(tenant, asOf, fields));
        return ofAll(results, withMembers, sink -> writePositions(fields, sink.bytes()));
    }

    /** Only a name that needs no escaping can be a tenant's. */
    private static void writePosition(String tenant, long asOf, ByteWriter fields) {
        (fields.size() > 0 ? fields.u8(',') : fields).u8('"');
        number(fields.raw(ascii(tenant)).u8('"').u8(':'), asOf);
    }

    private static ByteWriter writePositions(ByteWriter fields, ByteWriter out) {
        return out.u8('{').raw(fields.array(), 0, fields.size()).u8('}');
    }

    private static Response ofAll(List<Result> results, boolean withMembers, BodySink.Writer asOf) {
        return Response.written(
                HttpHeaderValues.APPLICATION_JSON,
                RESULT_BYTES * results.size() + (withMembers ? heldBytes(results) : 0),
                sink -> {
                    ByteWriter out = sink.bytes();
                    out.reserve(64 + USUAL_PROFILE_BYTES * results.size());
                    out.raw(START);
                    asOf.writeTo(sink);
                    out.raw(PROFILES);
                    IntList invalid = new IntArrayList();
                    for (int i = 0; i < results.size(); i++) {
                        if (i > 0) {
                            out.u8(',');
                        }
                        write(results.get(i), sink);
                        if (results.get(i) instanceof Invalid) {
                            invalid.add(i);
                        }
                    }
                    writeEnd(invalid, out);
                });
    }

    private static ByteWriter writeEnd(IntList invalid, ByteWriter out) {
        if (invalid.size() > 1) {
            invalid.unstableSort(null);
        }
        for (int i = 0; i < invalid.size(); i++) {
            number(i == 0 ? out.raw(INVALID) : out.u8(','), invalid.getInt(i));
        }
        return out.raw(END);
    }

    private static void write(Result result, BodySink sink) throws IOException {
        switch (result) {
            case Invalid _ -> sink.bytes().raw(NULL);
            case Failed(HttpError error) -> error.fields().writeTo(sink);
            case Found(ProfileView profile, long asOf) -> {
                if (profile == null) {
                    sink.bytes().raw(NULL);
                } else if (profile.members() == null) {
                    writePlain(profile, asOf, sink.bytes());
                } else {
                    JsonFields fields = json -> JsonParts.profile(json, profile, asOf);
                    fields.writeTo(sink);
                }
            }
        }
    }

    private static void writePlain(ProfileView profile, long asOf, ByteWriter out) {
        writeAfterId(profile.version(), profile.size(), null, asOf, out.raw(ID).raw(ascii(profile.id())));
    }

    private static ByteWriter writePlain(LookupBatch found, int place, ByteWriter out) {
        ProfileIds.writeText(found.id(place), out.raw(ID));
        return writeAfterId(found.version(place), found.size(place), found.packedMembers(place), found.asOf(), out);
    }

    private static ByteWriter writeAfterId(
            long version, int size, @Nullable ByteReader members, long asOf, ByteWriter out) {
        number(out.raw(VERSION), version);
        number(out.raw(SIZE), size);
        if (members != null) {
            out.raw(IDENTIFIERS);
            for (boolean isFirst = true; members.hasMore(); isFirst = false) {
                int start = members.skip(PackedIdentifier.length(members.array(), members.position()));
                JsonParts.identifier(isFirst ? out : out.u8(','), members.array(), start);
            }
            out.u8(']');
        }
        return number(out.raw(AS_OF), asOf).u8('}');
    }

    private static long heldBytes(List<Result> results) {
        List<@Nullable ProfileView> profiles = new ArrayList<>();
        results.forEach(result -> profiles.add(result instanceof Found found ? found.profile() : null));
        return JsonParts.heldBytes(profiles);
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
