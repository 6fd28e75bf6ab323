package io.idgraph.cluster.quota;

import io.idgraph.cluster.state.CountedLookups;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The bodies of the calls about quotas and usage, each named after its {@code Method}. */
final class QuotaMessages {
    private QuotaMessages() {}

    /** The reply has a grant for each request. */
    record LeaseQuota(int shard, List<HomeBuckets.Request> requests) {
        static LeaseQuota read(ByteReader in) {
            return new LeaseQuota(in.smallVarint(), in.list(HomeBuckets.Request::read));
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).list(requests, HomeBuckets.Request::writeTo);
        }
    }

    /** With no tenant named, it is of all. */
    record SurveyUsage(int shard, List<Integer> tenants) {
        static SurveyUsage read(ByteReader in) {
            return new SurveyUsage(in.smallVarint(), in.list(ByteReader::smallVarint));
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).list(tenants, (id, out) -> out.varint(id));
        }
    }

    /** The reply says of each range how many of its lookups are counted. */
    record ReportLookupRanges(int shard, List<TenantRange> ranges) {
        static ReportLookupRanges read(ByteReader in) {
            return new ReportLookupRanges(
                    in.smallVarint(),
                    in.list(item -> new TenantRange(item.smallVarint(), CountedLookups.Range.read(item))));
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).list(ranges, (of, out) -> of.range.writeTo(out.varint(of.tenant)));
        }
    }

    record TenantRange(int tenant, CountedLookups.Range range) {}

    /** Level 2's report. The ID is random, and lets the leader count a repeated report once. */
    record ReportLookups(int shard, long id, List<TenantLookups> counts) {
        static ReportLookups read(ByteReader in) {
            var report = new ReportLookups(in.smallVarint(), in.i64(), new ArrayList<>());
            while (in.hasMore()) {
                report.counts.add(new TenantLookups(in.smallVarint(), in.smallVarint()));
            }
            return report;
        }

        ByteWriter encode() {
            var out = new ByteWriter().varint(shard).i64(id);
            counts.forEach(count -> out.varint(count.tenant).varint(count.lookups));
            return out;
        }
    }

    record TenantLookups(int tenant, long lookups) {}
}
