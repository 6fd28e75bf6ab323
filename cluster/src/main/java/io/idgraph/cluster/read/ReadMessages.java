package io.idgraph.cluster.read;

import io.idgraph.cluster.history.FeedNews;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.state.Address;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** The bodies of the calls for feeds and exports, each named after its {@code Method}. */
public final class ReadMessages {
    private ReadMessages() {}

    public record AwaitFeedNews(int shard, FeedNews.Mark after) {
        public static AwaitFeedNews read(ByteReader in) {
            return new AwaitFeedNews(in.smallVarint(), FeedNews.Mark.read(in));
        }

        public ByteWriter encode() {
            return new ByteWriter().varint(shard).add(after::writeTo);
        }
    }

    /** The position is the last that the former home gave out. */
    public record ReadFormerHistory(Address address, HistoryRequest wanted, long throughPosition) {
        public static ReadFormerHistory read(ByteReader in) {
            return new ReadFormerHistory(Address.read(in), HistoryRequest.read(in), in.varint());
        }

        public ByteWriter encode() {
            return new ByteWriter().add(address::writeTo).add(wanted::writeTo).varint(throughPosition);
        }
    }

    record PinExport(Address address, long epoch, long position, long export) {
        static PinExport read(ByteReader in) {
            return new PinExport(Address.read(in), in.varint(), in.varint(), in.i64());
        }

        ByteWriter encode() {
            return new ByteWriter()
                    .add(address::writeTo)
                    .varint(epoch)
                    .varint(position)
                    .i64(export);
        }
    }

    public record KeepExport(List<Long> pins) {
        public static KeepExport read(ByteReader in) {
            return new KeepExport(in.list(ByteReader::i64));
        }

        public ByteWriter encode() {
            return new ByteWriter().list(pins, (id, out) -> out.i64(id));
        }
    }

    public record PullExport(long pin, int page) {
        public static PullExport read(ByteReader in) {
            return new PullExport(in.i64(), in.smallVarint());
        }

        public ByteWriter encode() {
            return new ByteWriter().i64(pin).varint(page);
        }
    }
}
