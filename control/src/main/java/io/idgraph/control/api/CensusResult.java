package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * All that a census has decided.
 *
 * @param givenUp the stand-ins that must be built again
 * @param hasAppliedRevocations whether the directory now has those of the archive
 * @param era the one that a restored cluster has claimed in its archive, or 0
 */
public record CensusResult(
        int number, List<Finding> findings, List<Integer> givenUp, boolean hasAppliedRevocations, int era) {
    /**
     * A tenant's verdict, and where it lies. One that has no name of its own in the directory is listed as lost.
     *
     * @param nextHome where its home is moving to, or else {@code home}
     */
    public record Finding(
            int tenant, long seed, int home, int nextHome, int homeMoves, List<Integer> slices, Verdict verdict) {
        static Finding read(ByteReader in) {
            return new Finding(
                    in.smallVarint(),
                    in.i64(),
                    in.smallVarint(),
                    in.smallVarint(),
                    in.smallVarint(),
                    in.list(ByteReader::smallVarint),
                    Verdict.read(in));
        }

        void writeTo(ByteWriter out) {
            out.varint(tenant).i64(seed).varint(home).varint(nextHome).varint(homeMoves);
            out.list(slices, (shard, item) -> item.varint(shard)).add(verdict::writeTo);
        }
    }

    public static CensusResult read(ByteReader in) {
        return new CensusResult(
                in.smallVarint(),
                in.list(Finding::read),
                in.list(ByteReader::smallVarint),
                in.bool(),
                in.smallVarint());
    }

    public void writeTo(ByteWriter out) {
        out.varint(number).list(findings, Finding::writeTo);
        out.list(givenUp, (standIn, item) -> item.varint(standIn))
                .bool(hasAppliedRevocations)
                .varint(era);
    }
}
