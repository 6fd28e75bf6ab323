package io.idgraph.server.api;

import static io.idgraph.server.api.JsonParts.number;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.server.http.BodySink;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.JsonFields;
import io.idgraph.server.http.Response;
import io.idgraph.wire.ByteWriter;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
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
    private static final byte[] AS_OF = ascii(",\"as_of\":");
    private static final byte[] END = ascii("]}\n");
    private static final byte[] UNKNOWN_IDENTIFIER = ascii("{\"error\":\"unknown_identifier\","
            + "\"code\":\"unknown_identifier\",\"message\":\"no saved event has created this identifier\"");
    private static final int USUAL_PROFILE_BYTES = 84;

    /** The memory of a profile without members, or of an error. */
    private static final long RESULT_BYTES = 256;

    private LookupResults() {}

    /** What came of one lookup among those of many tenants. */
    sealed interface Result {}

    /** The profile is null if the identifier is unknown. */
    record Found(@Nullable ProfileView profile, long asOf) implements Result {}

    record Failed(HttpError error) implements Result {}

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
        ByteWriter out = new ByteWriter(2 * USUAL_PROFILE_BYTES).raw(UNKNOWN_IDENTIFIER);
        number(out.raw(AS_OF), asOf).u8('}').u8('\n');
        return Response.of(HttpHeaderValues.APPLICATION_JSON, out).withStatus(HttpResponseStatus.NOT_FOUND);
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
        return ofAll(results, withMembers, sink -> {
            // Only a name that needs no escaping can be a tenant's.
            ByteWriter out = sink.bytes().u8('{');
            int start = out.size();
            positions.forEach((tenant, asOf) -> {
                if (out.size() > start) {
                    out.u8(',');
                }
                number(out.u8('"').raw(ascii(tenant)).u8('"').u8(':'), asOf);
            });
            out.u8('}');
        });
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
                    for (int i = 0; i < results.size(); i++) {
                        if (i > 0) {
                            out.u8(',');
                        }
                        write(results.get(i), sink);
                    }
                    out.raw(END);
                });
    }

    private static void write(Result result, BodySink sink) throws IOException {
        switch (result) {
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
        number(out.raw(ID).raw(ascii(profile.id())).raw(VERSION), profile.version());
        number(out.raw(SIZE), profile.size());
        number(out.raw(AS_OF), asOf).u8('}');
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
