package io.idgraph.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.codec.DateFormatter;
import java.time.Instant;
import java.util.Date;

/** The header that dates an answer. Formatting costs more than a lookup, so it is done once a second. */
record DateHeader(long second, byte[] line) {
    private static volatile DateHeader latest = new DateHeader(-1, new byte[0]);

    static byte[] now() {
        long second = System.currentTimeMillis() / 1_000;
        DateHeader header = latest;
        if (header.second != second) {
            String date = DateFormatter.format(Date.from(Instant.ofEpochSecond(second)));
            header = new DateHeader(second, ("date: " + date + "\r\n").getBytes(US_ASCII));
            latest = header;
        }
        return header.line;
    }
}
