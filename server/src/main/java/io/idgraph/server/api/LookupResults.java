package io.idgraph.server.api;

import static io.idgraph.server.api.JsonParts.number;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.server.http.BodySink;
import io.idgraph.server.http.JsonFields;
import io.idgraph.server.http.Response;
import io.idgraph.wire.ByteWriter;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one profile for each identifier of a request. The usual one, without members, goes straight to bytes. */
final class LookupResults {
    private static final byte[] START = ascii("{\"as_of\":");
    private static final byte[] PROFILES = ascii(",\"profiles\":[");
    private static final byte[] UNKNOWN = ascii("null");
    private static final byte[] ID = ascii("{\"profile_id\":\"");
    private static final byte[] VERSION = ascii("\",\"version\":");
    private static final byte[] SIZE = ascii(",\"size\":");
    private static final byte[] AS_OF = ascii(",\"as_of\":");
    private static final byte[] END = ascii("]}\n");
    private static final int USUAL_PROFILE_BYTES = 84;

    private LookupResults() {}

    /** {@code found} has a profile or null for each identifier asked that is not null. */
    static Response of(List<@Nullable Identifier> asked, Resolution found, boolean withMembers) {
        long heldBytes = withMembers ? JsonParts.heldBytes(found.profiles()) : 0;
        return Response.written(HttpHeaderValues.APPLICATION_JSON, heldBytes, sink -> {
            ByteWriter out = sink.bytes();
            out.reserve(64 + USUAL_PROFILE_BYTES * asked.size());
            number(out.raw(START), found.asOf()).raw(PROFILES);
            Iterator<@Nullable ProfileView> profiles = found.profiles().iterator();
            for (int i = 0; i < asked.size(); i++) {
                if (i > 0) {
                    out.u8(',');
                }
                write(asked.get(i) == null ? null : profiles.next(), found.asOf(), sink);
            }
            out.raw(END);
        });
    }

    private static void write(@Nullable ProfileView profile, long asOf, BodySink sink) throws IOException {
        ByteWriter out = sink.bytes();
        if (profile == null) {
            out.raw(UNKNOWN);
        } else if (profile.members() == null) {
            number(out.raw(ID).raw(ascii(profile.id())).raw(VERSION), profile.version());
            number(out.raw(SIZE), profile.size());
            number(out.raw(AS_OF), asOf).u8('}');
        } else {
            JsonFields fields = json -> JsonParts.profile(json, profile, asOf);
            fields.writeTo(sink);
        }
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
