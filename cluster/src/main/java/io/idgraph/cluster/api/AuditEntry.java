package io.idgraph.cluster.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit. An entry is written again when its outcome is known or its count rises.
 *
 * @param id not negative
 * @param tenant a valid name, if any
 * @param details the other fields, as JSON without the braces
 */
public record AuditEntry(long at, long id, @Nullable String tenant, long count, String status, String details) {
    public static final String UNKNOWN = "unknown";

    private static final int CHECKSUM_BYTES = checksumOf(new byte[0], 0, 0).length();
    private static final Pattern HEAD = Pattern.compile("""
            \\{"at":([0-9]{1,18}),"id":"([0-7][0-9a-f]{15})","tenant":(?:null|"([^"]+)"),\
            "count":([0-9]{1,18}),"status":"([a-z]+)",""");

    /** Entries are kept apart by kind, so that a flood of one pushes out no other. The ordinals travel between nodes. */
    public enum Kind {
        CHANGES,
        READS,
        FORBIDDEN
    }

    /** The order of entries, oldest first. */
    public record Place(long at, long id) implements Comparable<Place> {
        public static final Place END = after(Long.MAX_VALUE);

        /** Past all entries of that time. */
        public static Place after(long at) {
            return new Place(at, Long.MAX_VALUE);
        }

        @Override
        public int compareTo(Place other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(id, other.id);
        }
    }

    /** Null if the line, which includes its line break, is torn or damaged. */
    public static @Nullable AuditEntry parse(byte[] bytes, int start, int end) {
        int length = end - start - CHECKSUM_BYTES;
        if (length < 0
                || !checksumOf(bytes, start, length).equals(new String(bytes, start + length, CHECKSUM_BYTES, UTF_8))) {
            return null;
        }
        String text = new String(bytes, start, length, UTF_8);
        Matcher head = HEAD.matcher(text);
        return head.lookingAt()
                ? new AuditEntry(
                        Long.parseLong(head.group(1)),
                        HexFormat.fromHexDigitsToLong(head.group(2)),
                        head.group(3),
                        Long.parseLong(head.group(4)),
                        head.group(5),
                        text.substring(head.end()))
                : null;
    }

    public ByteWriter writeLine(ByteWriter out) {
        byte[] fields = unclosedJson().getBytes(UTF_8);
        return out.raw(fields).raw(checksumOf(fields, 0, fields.length).getBytes(UTF_8));
    }

    public String toJson() {
        return unclosedJson() + "}";
    }

    public Place place() {
        return new Place(at, id);
    }

    public AuditEntry with(long newCount, String newStatus) {
        return new AuditEntry(at, id, tenant, newCount, newStatus, details);
    }

    /** Of two lines of one entry. */
    public AuditEntry orLater(AuditEntry other) {
        return other.count > count || status.equals(UNKNOWN) ? other : this;
    }

    private String unclosedJson() {
        return "{\"at\":" + at + ",\"id\":\"" + HexFormat.of().toHexDigits(id) + "\",\"tenant\":"
                + (tenant == null ? "null" : '"' + tenant + '"') + ",\"count\":" + count + ",\"status\":\"" + status
                + "\"," + details;
    }

    private static String checksumOf(byte[] bytes, int start, int length) {
        return ",\"crc\":\"" + HexFormat.of().toHexDigits(Checksum.of(bytes, start, length)) + "\"}\n";
    }
}
