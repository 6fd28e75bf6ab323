package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.Export;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.commons.csv.CSVFormat;

/** Writes an export as CSV, with a row for each identifier. */
public final class ProfileTable {
    private static final CSVFormat FORMAT =
            CSVFormat.RFC4180.builder().setRecordSeparator('\n').get();

    private static final int CHARACTERS_PER_WRITE = 64 << 10;

    private ProfileTable() {}

    /** An identifier starts with its type, so no spreadsheet takes one for a formula or a number. */
    public static void write(Export export, OutputStream out) throws IOException {
        var rows = new StringBuilder("identifier,profile_id,version\n");
        export.forEach(profile -> {
            for (String identifier : profile.identifiers()) {
                rows.append(isPlain(identifier) ? identifier : FORMAT.format(identifier));
                rows.append(',')
                        .append(profile.profileId())
                        .append(',')
                        .append(profile.version())
                        .append('\n');
            }
            if (rows.length() >= CHARACTERS_PER_WRITE) {
                flush(rows, out);
            }
        });
        flush(rows, out);
        out.flush();
    }

    private static void flush(StringBuilder rows, OutputStream out) {
        try {
            out.write(rows.toString().getBytes(UTF_8));
            rows.setLength(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Nearly all are, and the library would take most of an export's time to find that out. */
    private static boolean isPlain(String identifier) {
        return identifier.indexOf(',') < 0
                && identifier.indexOf('"') < 0
                && identifier.indexOf('\n') < 0
                && identifier.indexOf('\r') < 0
                && identifier.charAt(identifier.length() - 1) > ' ';
    }
}
