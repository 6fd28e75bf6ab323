package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.RepairQueue;
import io.idgraph.graph.state.RepairQueue.Piece;
import io.idgraph.graph.state.RepairQueue.Sweep;
import io.idgraph.graph.state.TopList;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * The head of what a home has waiting for automatic repair.
 *
 * @param blockedHubs the busiest blocked identifiers. Their pairs may be most of all held pairs, and cannot link
 * @param lifted identifiers whose blocks were lifted. A pair that a block cut can link only if one is among its ends
 */
public record RepairBacklog(
        Policy policy,
        List<Identifier> suspects,
        long piecesDone,
        List<Piece> pieces,
        Sweep sweep,
        List<Identifier> blockedHubs,
        List<Identifier> lifted) {

    private static final int LIFTED_LISTED_MAX = 256;
    private static final int SUSPECTS_PER_STEP = 64;
    static final int PIECES_PER_STEP = 256;

    static RepairBacklog of(Home home) {
        RepairQueue queue = home.repairs();
        boolean hadEarlierEdition =
                home.edition() != Edition.CURRENT || home.policy().editionSince() != 0;
        return new RepairBacklog(
                home.policy(),
                home.blocklist().suspects(SUSPECTS_PER_STEP),
                queue.piecesDone(),
                queue.pieces(PIECES_PER_STEP),
                queue.sweep(),
                home.busiestHubs().highest().stream()
                        .map(TopList.Entry::identifier)
                        .filter(home.blocklist()::isBlocked)
                        .toList(),
                home.blocklist().lifted(LIFTED_LISTED_MAX + 1, hadEarlierEdition));
    }

    public boolean listsAllLifted() {
        return lifted.size() <= LIFTED_LISTED_MAX;
    }

    public static RepairBacklog read(ByteReader in) {
        return new RepairBacklog(
                Policy.read(in),
                in.list(Identifier::read),
                in.varint(),
                in.list(Piece::read),
                Sweep.read(in),
                in.list(Identifier::read),
                in.list(Identifier::read));
    }

    void writeTo(ByteWriter out) {
        policy.writeTo(out);
        out.list(suspects, Identifier::writeTo).varint(piecesDone).list(pieces, Piece::writeTo);
        sweep.writeTo(out);
        out.list(blockedHubs, Identifier::writeTo).list(lifted, Identifier::writeTo);
    }
}
