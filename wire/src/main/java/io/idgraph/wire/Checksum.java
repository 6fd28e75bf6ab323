package io.idgraph.wire;

import java.util.zip.CRC32C;

/** The checksum of every stored file: CRC-32C. */
public final class Checksum {
    private Checksum() {}

    public static int of(byte[] bytes, int offset, int length) {
        var crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
