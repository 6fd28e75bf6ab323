package io.idgraph.connectors.file;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;

/** Lends an open file to the Parquet library, whose own way needs a path. The copy of a pipe has none. */
record ParquetInput(FileChannel channel, String name) implements InputFile {
    @Override
    public long getLength() throws IOException {
        return channel.size();
    }

    @Override
    public SeekableInputStream newStream() {
        return new DelegatingSeekableInputStream(CloseShieldInputStream.wrap(Channels.newInputStream(channel))) {
            @Override
            public long getPos() throws IOException {
                return channel.position();
            }

            @Override
            public void seek(long position) throws IOException {
                channel.position(position);
            }
        };
    }

    /** The library's messages begin with it. */
    @Override
    public String toString() {
        return name;
    }
}
