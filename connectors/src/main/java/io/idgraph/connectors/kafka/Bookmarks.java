package io.idgraph.connectors.kafka;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.kafka.common.KafkaException;

/**
 * What a committed offset cannot say: that most tenants are further on than it. It travels in the offset's metadata, and
 * only spares the next owner work. Without it, that one reads everything again from the offset.
 *
 * @param ahead every record before it is finished, but for those of the tenants that are behind
 * @param behind for each of those, the offset before which its records are finished
 */
record Bookmarks(long ahead, Map<String, Long> behind) {
    /** Brokers take 4,096 characters of metadata by default. */
    private static final int CHARS_MAX = 3_900;

    static Bookmarks parse(String text) {
        try (var in = new DataInputStream(new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(text))))) {
            long ahead = in.readLong();
            Map<String, Long> behind = new HashMap<>();
            long offset = 0;
            for (int left = in.readInt(); left > 0; left--) {
                offset += in.readLong();
                behind.put(in.readUTF(), offset);
            }
            return new Bookmarks(ahead, behind);
        } catch (IOException e) {
            throw new KafkaException("the metadata of the group's offset is damaged", e);
        }
    }

    /** If they are too many, only those furthest behind are named, and all others go back to the next of them. */
    String toText() {
        List<Map.Entry<String, Long>> all =
                behind.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
        String text = textOf(ahead, all);
        for (int named = all.size() / 2; text.length() > CHARS_MAX; named /= 2) {
            text = textOf(all.get(named).getValue(), all.subList(0, named));
        }
        return text;
    }

    private static String textOf(long ahead, List<Map.Entry<String, Long>> behind) {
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
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }
}
