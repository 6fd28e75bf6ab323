package io.idgraph.graph.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What a tenant's horizons do not say: a sweep raises them when it begins, may be called off, and raises none below an
 * earlier one. It is kept since the sixth edition. This is a stored format.
 *
 * @param finished for each type, the highest time to which a sweep has gone through the whole tenant
 * @param unrecorded the horizons at the upgrade, whose sweeps may or may not have been finished
 * @param upgradedAt the position of that upgrade, if there were any
 * @param policyAt the position since which the policy has had its days
 */
public record SweepHistory(Horizons finished, Horizons unrecorded, long upgradedAt, long policyAt) {
    static final SweepHistory NONE = new SweepHistory(Horizons.NONE, Horizons.NONE, 0, 0);

    SweepHistory withFinished(String type, long ts) {
        return new SweepHistory(finished.raised(type, ts), unrecorded, upgradedAt, policyAt);
    }

    SweepHistory withPolicyAt(long position) {
        return new SweepHistory(finished, unrecorded, upgradedAt, position);
    }

    static SweepHistory read(ByteReader in) {
        return new SweepHistory(Horizons.read(in), Horizons.read(in), in.varint(), in.varint());
    }

    void writeTo(ByteWriter out) {
        out.add(finished::writeTo).add(unrecorded::writeTo).varint(upgradedAt).varint(policyAt);
    }
}
