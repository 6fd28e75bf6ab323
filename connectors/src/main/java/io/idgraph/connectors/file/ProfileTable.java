package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.Export;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import org.apache.commons.csv.CSVFormat;

/** Writes an export as CSV, with a row for each identifier. */
public final class ProfileTable {
    private static final CSVFormat FORMAT =
            CSVFormat.RFC4180.builder().setRecordSeparator('\n').get();

    private ProfileTable() {}

    /** An identifier starts with its type, so no spreadsheet takes one for a formula or a number. */
    public static void write(Export export, OutputStream out) throws IOException {
        var text = new BufferedWriter(new OutputStreamWriter(out, UTF_8));
        FORMAT.printRecord(text, "identifier", "profile_id", "version");
        export.forEach(profile -> {
            try {
                for (String identifier : profile.identifiers()) {
                    FORMAT.printRecord(text, identifier, profile.profileId(), profile.version());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        text.flush();
    }
}
