package io.idgraph.backup.schedule;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** The bodies of the calls about the archive, each named after its {@code Method}. */
final class BackupMessages {
    private BackupMessages() {}

    /** The reply says why the node cannot read the cluster's claim, if so. */
    record CheckArchive(String url, long cluster) {
        static CheckArchive read(ByteReader in) {
            return new CheckArchive(in.string(), in.i64());
        }

        ByteWriter encode() {
            return new ByteWriter().string(url).i64(cluster);
        }
    }

    record SurveyLogs(int shard, long cluster) {
        static SurveyLogs read(ByteReader in) {
            return new SurveyLogs(in.smallVarint(), in.i64());
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).i64(cluster);
        }
    }

    /** The reply to {@link SurveyLogs}. */
    record SurveyedLogs(long objects, List<LogSurvey.Part> parts) {
        static SurveyedLogs read(ByteReader in) {
            return new SurveyedLogs(in.varint(), in.list(LogSurvey.Part::read));
        }

        ByteWriter encode() {
            return new ByteWriter().varint(objects).list(parts, LogSurvey.Part::writeTo);
        }
    }
}
