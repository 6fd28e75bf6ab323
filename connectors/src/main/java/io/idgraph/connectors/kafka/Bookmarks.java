package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * What a committed offset cannot say: that most tenants are further on than it. It travels in the offset's metadata, and
 * only spares the next owner work. Without it, that one reads everything again from the offset. It names tenants as one
 * way of finding them does, its <em>naming</em>, and says nothing to a source that finds them in another.
 *
 * @param ahead every record before it is finished, but for those of the tenants that are behind
 * @param behind for each of those, the offset before which its records are finished
 */
record Bookmarks(long ahead, Map<String, Long> behind) {
    /** Brokers take 4,096 characters of metadata by default. */
    private static final int CHARS_MAX = 3_900;

    /** Null if they are of another naming, or of release 0.6.0, which stored none. */
    static @Nullable Bookmarks parse(String text, String naming) {
        try (var in = new DataInputStream(new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(text))))) {
            long ahead = in.readLong();
            Map<String, Long> behind = new HashMap<>();
            long offset = 0;
            for (int left = in.readInt(); left > 0; left--) {
                offset += in.readLong();
                behind.put(in.readUTF(), offset);
            }
            return Arrays.equals(in.readAllBytes(), digestOf(naming)) ? new Bookmarks(ahead, behind) : null;
        } catch (IOException e) {
            throw new KafkaException("the metadata of the group's offset is damaged", e);
        }
    }

    /** If they are too many, only those furthest behind are named, and all others go back to the next of them. */
    String toText(String naming) {
        List<Map.Entry<String, Long>> all =
                behind.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
        String text = textOf(ahead, all, naming);
        for (int named = all.size() / 2; text.length() > CHARS_MAX; named /= 2) {
            text = textOf(all.get(named).getValue(), all.subList(0, named), naming);
        }
        return text;
    }

    private static String textOf(long ahead, List<Map.Entry<String, Long>> behind, String naming) {
        var bytes = new ByteArrayOutputStream();
        try (var out = new DataOutputStream(new BufferedOutputStream(new DeflaterOutputStream(bytes)))) {
            out.writeLong(ahead);
            out.writeInt(behind.size());
            long offset = 0;
            for (var tenant : behind) {
                out.writeLong(tenant.getValue() - offset);
                out.writeUTF(tenant.getKey());
                offset = tenant.getValue();
            }
            out.write(digestOf(naming));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }

    private static byte[] digestOf(String naming) {
        return UUID.nameUUIDFromBytes(naming.getBytes(UTF_8)).toString().getBytes(UTF_8);
    }
}
