package io.idgraph.cluster.cold;

import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** The bodies of the calls that copy cold files, each named after its {@code Method}. */
final class ColdMessages {
    private ColdMessages() {}

    record ListColdFiles(int shard, HistoryRequest.Feed feed) {
        static ListColdFiles read(ByteReader in) {
            return new ListColdFiles(in.smallVarint(), in.constant(HistoryRequest.Feed.values()));
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).constant(feed);
        }
    }

    record ReadColdFile(int shard, HistoryRequest.Feed feed, long number, int offset, int length) {
        static ReadColdFile read(ByteReader in) {
            return new ReadColdFile(
                    in.smallVarint(),
                    in.constant(HistoryRequest.Feed.values()),
                    in.varint(),
                    in.smallVarint(),
                    in.smallVarint());
        }

        ByteWriter encode() {
            return new ByteWriter()
                    .varint(shard)
                    .constant(feed)
                    .varint(number)
                    .varint(offset)
                    .varint(length);
        }
    }
}
