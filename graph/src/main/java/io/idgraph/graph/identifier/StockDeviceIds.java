package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.stream.Stream;

/** What firmware, emulators and scripts give in place of a browser's or a device's own ID. A login could be such a word. */
final class StockDeviceIds {
    private static final byte[][] VALUES = Stream.of(
                    "default",
                    "disabled",
                    "blocked",
                    "expired",
                    "error",
                    "unsupported",
                    "not_supported",
                    "simulator",
                    "emulator",
                    "default string",
                    "to be filled by o.e.m.",
                    "ff:ff:ff:ff:ff:ff",
                    "004999010640000",
                    "xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx")
            .map(value -> value.getBytes(US_ASCII))
            .toArray(byte[][]::new);

    private StockDeviceIds() {}

    static boolean include(byte[] text, int start, int end) {
        for (byte[] value : VALUES) {
            if (value.length == end - start && Ascii.startsWithIgnoringCase(text, start, value)) {
                return true;
            }
        }
        return false;
    }
}
