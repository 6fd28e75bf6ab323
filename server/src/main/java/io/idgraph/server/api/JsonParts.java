package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.idgraph.graph.answer.Link;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Erasure;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Hold;
import io.idgraph.server.intake.Remark;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The pieces of JSON that several answers share. */
final class JsonParts {
    private static final int LONG_CHARS_MAX = 20;

    private static final int LINK_BYTES = 160;

    private JsonParts() {}

    /** For answers that are written without a generator. */
    static ByteWriter number(ByteWriter out, long value) {
        out.reserve(LONG_CHARS_MAX);
        out.resize(NumberOutput.outputLong(value, out.array(), out.size()));
        return out;
    }

    /** The same for a packed identifier's text, in quotes. */
    static void identifier(ByteWriter out, byte[] packed, int offset) {
        out.u8('"');
        if (PackedIdentifier.isKnownLowerCase(packed, offset)) {
            PackedIdentifier.writeText(packed, offset, out);
        } else {
            out.raw(JsonStringEncoder.getInstance().quoteAsUTF8(PackedIdentifier.text(packed, offset)));
        }
        out.u8('"');
    }

    /** Writes the fields of one item's object. */
    interface Item<T> {
        void write(T item) throws IOException;
    }

    /** About the memory of these profiles. One that is there several times counts once. */
    static long heldBytes(List<? extends @Nullable ProfileView> profiles) {
        Set<ProfileView> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        long bytes = 0;
        for (ProfileView profile : profiles) {
            bytes += profile != null && seen.add(profile) ? profile.heldBytes() : 0;
        }
        return bytes;
    }

    /** About the memory of these links, and of a path along them. */
    static long linkBytes(List<Link> links) {
        return links.stream()
                .mapToLong(link -> LINK_BYTES + 3L * link.b().packed().length)
                .sum();
    }

    /** An array of objects. */
    static <T> void objects(JsonGenerator json, String name, Collection<T> items, Item<T> fields) throws IOException {
        json.writeArrayFieldStart(name);
        for (T item : items) {
            if (item == null) {
                json.writeNull();
            } else {
                json.writeStartObject();
                fields.write(item);
                json.writeEndObject();
            }
        }
        json.writeEndArray();
    }

    /** An array of strings, or null. */
    static void texts(JsonGenerator json, String name, @Nullable Collection<?> items) throws IOException {
        if (items == null) {
            json.writeNullField(name);
            return;
        }
        json.writeArrayFieldStart(name);
        for (Object item : items) {
            json.writeString(item.toString());
        }
        json.writeEndArray();
    }

    static void numbers(JsonGenerator json, String name, Map<String, ? extends Number> numbers) throws IOException {
        json.writeObjectFieldStart(name);
        for (var number : numbers.entrySet()) {
            json.writeNumberField(number.getKey(), number.getValue().longValue());
        }
        json.writeEndObject();
    }

    static void profile(JsonGenerator json, ProfileView profile, long asOf) throws IOException {
        json.writeStringField("profile_id", profile.id());
        json.writeNumberField("version", profile.version());
        json.writeNumberField("size", profile.size());
        if (profile.members() != null) {
            texts(json, "identifiers", profile.members());
        }
        json.writeNumberField("as_of", asOf);
    }

    static void held(JsonGenerator json, List<HeldPair> pairs) throws IOException {
        objects(json, "held", pairs, pair -> heldPair(json, pair));
    }

    static void holds(JsonGenerator json, List<Hold> held, @Nullable Long lastBlock, boolean details)
            throws IOException {
        objects(json, "held", held, hold -> {
            heldPair(json, hold.pair());
            if (details) {
                json.writeObjectField("ts", hold.ts());
                json.writeBooleanField("was_linked", hold.wasLinked());

                if (lastBlock != null) {
                    json.writeBooleanField("by_last_block", hold.isDueToBlock(lastBlock));
                }
            }
        });
    }

    private static void heldPair(JsonGenerator json, HeldPair pair) throws IOException {
        texts(json, "pair", List.of(pair.a(), pair.b()));
        json.writeStringField("reason", pair.reason().text());
    }

    static void links(JsonGenerator json, List<Link> links) throws IOException {
        objects(json, "links", links, link -> {
            texts(json, "pair", List.of(link.a(), link.b()));
            json.writeObjectField("ts", link.ts());
        });
    }

    static void erasure(JsonGenerator json, Erasure erasure) throws IOException {
        json.writeNumberField("removed", erasure.removed());
        texts(json, "held_partners", erasure.heldPartners());
        if (erasure.truncated()) {
            json.writeBooleanField("truncated", true);
        }
    }

    static void remark(JsonGenerator json, Remark remark) throws IOException {
        if (remark.refusal() != null) {
            json.writeStringField("reason", remark.refusal().code());
            json.writeStringField("message", remark.refusal().explanation());
        }
        if (!remark.ignored().isEmpty()) {
            objects(json, "ignored", remark.ignored(), ignored -> {
                json.writeStringField("identifier", ignored.text());
                json.writeStringField("reason", ignored.flaw().code());
            });
        }
    }
}
