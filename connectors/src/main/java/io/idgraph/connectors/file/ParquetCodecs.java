package io.idgraph.connectors.file;

import io.airlift.compress.Decompressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.lz4.Lz4HadoopStreams;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.brotli.BrotliCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdCompressorInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Names the library that unpacks each codec's pages. Parquet's own choice needs all of Hadoop, and fails on fastparquet's LZ4. */
final class ParquetCodecs implements CompressionCodecFactory {
    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
        return new BytesInputDecompressor() {
            @Override
            public BytesInput decompress(BytesInput page, int size) throws IOException {
                if (codec == CompressionCodecName.UNCOMPRESSED) {
                    return page;
                }
                // The second version of pages has no bytes to unpack where all values are null.
                return size == 0
                        ? BytesInput.empty()
                        : BytesInput.from(unpack(codec, page.toInputStream().readAllBytes(), size));
            }

            @Override
            public void decompress(ByteBuffer page, int packedSize, ByteBuffer output, int size) {
                throw new UnsupportedOperationException("pages are read on the heap");
            }

            @Override
            public void release() {}
        };
    }

    @Override
    public BytesInputCompressor getCompressor(CompressionCodecName codec) {
        throw new UnsupportedOperationException("Parquet is only read");
    }

    @Override
    public void release() {}

    private static byte[] unpack(CompressionCodecName codec, byte[] page, int size) throws IOException {
        var stream = new ByteArrayInputStream(page);
        return switch (codec) {
            case GZIP -> readAll(new GZIPInputStream(stream), size);
            case ZSTD -> readAll(new ZstdCompressorInputStream(stream), size);
            case BROTLI -> readAll(new BrotliCompressorInputStream(stream), size);
            case SNAPPY -> readBlock(new SnappyDecompressor(), page, size);
            case LZ4_RAW -> readBlock(new Lz4Decompressor(), page, size);
            case LZ4 ->
                hasHadoopsFraming(page)
                        ? readAll(new Lz4HadoopStreams().createInputStream(stream), size)
                        : readBlock(new Lz4Decompressor(), page, size);
            default -> throw new IOException("it is compressed with " + codec + ". Export it with snappy or zstd");
        };
    }

    /**
     * Writers disagree about what the codec LZ4 is. Hadoop's framing starts with a length, whose first four bits are 0 below
     * 256 MiB. In a bare block they count the first literals, of which there is at least one.
     */
    private static boolean hasHadoopsFraming(byte[] page) {
        return (page[0] & 0xF0) == 0;
    }

    private static byte[] readAll(InputStream unpacked, int size) throws IOException {
        try (unpacked) {
            byte[] bytes = new byte[size];
            // Reading past the end also has the codec check its checksum.
            return ifWhole(bytes, unpacked.readNBytes(bytes, 0, size) == size && unpacked.read() < 0);
        }
    }

    private static byte[] readBlock(Decompressor decompressor, byte[] page, int size) throws IOException {
        byte[] bytes = new byte[size];
        return ifWhole(bytes, decompressor.decompress(page, 0, page.length, bytes, 0, size) == size);
    }

    private static byte[] ifWhole(byte[] bytes, boolean isWhole) throws IOException {
        if (!isWhole) {
            throw new IOException("a page has another size than its header says");
        }
        return bytes;
    }
}
