package io.idgraph.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.PackedText;
import io.idgraph.replication.log.FrameFile;
import io.idgraph.simulated.Drive;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Searches a disk for a value in every form that it can have there. */
final class Remains {
    private static final Set<String> UNFRAMED = Set.of("directory", "identity");

    private Remains() {}

    /** The kinds of file that have the value, in their raw bytes or once decoded. */
    static Set<String> of(String identifier, Drive drive) {
        Set<String> kinds = new TreeSet<>();
        for (String name : drive.fileNames()) {
            byte[] raw = drive.contentOf(name);
            String kind = name.split("[-.]", 2)[0];
            String searched = text(raw) + (UNFRAMED.contains(kind) || name.endsWith(".draft") ? "" : decode(kind, raw));
            if (formsOf(identifier).stream().anyMatch(searched::contains)) {
                kinds.add(kind);
            }
        }
        return kinds;
    }

    /** Plain and packed, without the type. An address may also be stored as its hash. */
    private static List<String> formsOf(String identifier) {
        byte[] value = identifier.substring(identifier.indexOf(':') + 1).getBytes(UTF_8);
        var packed = new ByteWriter();
        PackedText.write(value, 0, value.length, packed);
        List<String> forms =
                new ArrayList<>(List.of(text(value), text(packed.toBytes()).substring(1)));
        if (identifier.startsWith("email:")) {
            byte[] hash = sha256(value);
            forms.addAll(List.of(text(hash), HexFormat.of().formatHex(hash)));
        }
        return forms;
    }

    /** The content of all frames, joined, up to any that a power loss has torn. A file of an unknown kind fails. */
    private static String decode(String kind, byte[] file) {
        assertThat(kind).isIn("log", "checkpoint", "attached");
        var in = new ByteReader(file);
        var content = new StringBuilder();
        in.skip(Math.min(file.length, FrameFile.HEADER_BYTES));
        while (in.remaining() >= FrameFile.FRAME_HEADER_BYTES && in.i64() != 0) {
            int length = in.i32();
            int checksum = in.i32();
            byte[] frame = in.raw(Math.clamp(length, 0, in.remaining()));
            if (Checksum.of(frame, 0, frame.length) != checksum) {
                assertThat(kind).isEqualTo("log");
                break;
            }
            content.append(text(frame));
        }
        return content.toString();
    }

    private static byte[] sha256(byte[] value) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(value);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    private static String text(byte[] bytes) {
        return new String(bytes, ISO_8859_1);
    }
}
