package io.idgraph.cluster.write.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
    private static final RequestId FIRST = new RequestId(1, 1, 0, 0);

    private final Receipts receipts = new Receipts(new RecentResults());
    private long position = 1;

    @Test
    void aPartMustStartWhereItsRequestStands() {
        save(FIRST, 0, 2);

        receipts.requireUnsaved(List.of(new RequestPart(FIRST, 2, 1), new RequestPart(FIRST, 3, 1)));
        assertVoid(new RequestPart(FIRST, 0, 2));
        assertVoid(new RequestPart(FIRST, 3, 1));
        assertVoid(new RequestPart(FIRST, 2, 1), new RequestPart(FIRST, 2, 1));
    }

    @Test
    void aRequestThatItsGatewayGaveUpIsClosed() {
        save(new RequestId(1, 1, 1, 1), 0, 1);

        assertThat(receipts.savedEvents(FIRST)).isEqualTo(RequestLedger.CLOSED);
        assertVoid(new RequestPart(FIRST, 0, 1));
    }

    @Test
    void outcomesOfSeveralPartsTravelWithTheHome() {
        save(FIRST, 0, 2);
        save(new RequestId(2, 2, 0, 0), 0, 5);
        save(FIRST, 2, 1);

        var moved = new Receipts(new RecentResults());
        moved.restore(new ByteWriter().add(receipts::writeTo).reader());

        Outcomes outcomes = moved.outcomes(FIRST);
        assertThat(moved.savedEvents(FIRST)).isEqualTo(3);
        assertThat(List.of(outcomes.position(0), outcomes.position(1), outcomes.position(2)))
                .containsExactly(1L, 2L, 8L);
    }

    @Test
    void aReplicaThatMissedSomeOutcomesOffersNone() {
        receipts.file(List.of(new RequestPart(FIRST, 0, 5)), List.of(applied(2)));
        save(FIRST, 5, 1);

        assertThat(receipts.savedEvents(FIRST)).isEqualTo(6);
        assertThat(receipts.outcomes(FIRST)).isNull();
    }

    @Test
    void oldOutcomesGiveWayButTheirReceiptStays() {
        save(FIRST, 0, 1);
        for (int number = 1; number <= 1_300; number++) {
            save(new RequestId(1, 1, number, 0), 0, 10_000);
        }

        assertThat(receipts.savedEvents(FIRST)).isOne();
        assertThat(receipts.outcomes(FIRST)).isNull();
        for (int number = 700; number <= 1_300; number += 100) {
            assertThat(receipts.outcomes(new RequestId(1, 1, number, 0)).position(0))
                    .isEqualTo(2 + (number - 1) * 10_000L);
        }
    }

    @Test
    void aRequestThatNeverEndsDoesNotKeepReceiptsForEver() {
        for (int number = 1; number <= 50_000; number++) {
            save(new RequestId(1, 1, number, 0), 0, 1);
        }

        assertVoid(new RequestPart(FIRST, 0, 1));
        assertThat(receipts.savedEvents(new RequestId(1, 1, 1, 0))).isEqualTo(RequestLedger.CLOSED);
        assertThat(receipts.savedEvents(new RequestId(1, 1, 40_000, 0))).isOne();
    }

    @Test
    void aNodeThatKeepsRestartingPushesOutOnlyItsOwnOldLives() {
        save(FIRST, 0, 1);
        for (int life = 2; life <= 10_000; life++) {
            save(new RequestId(2, life, 0, 0), 0, 1);
        }

        assertThat(receipts.savedEvents(FIRST)).isOne();
        assertThat(receipts.savedEvents(new RequestId(2, 9_997, 0, 0))).isOne();
        assertThat(receipts.savedEvents(new RequestId(2, 9_996, 0, 0))).isZero();
    }

    private void save(RequestId id, int firstEvent, int count) {
        List<RequestPart> parts = List.of(new RequestPart(id, firstEvent, count));
        receipts.requireUnsaved(parts);
        receipts.file(parts, List.of(applied(count)));
    }

    private void assertVoid(RequestPart... parts) {
        assertThatThrownBy(() -> receipts.requireUnsaved(List.of(parts))).isInstanceOf(ServiceException.class);
    }

    private Outcomes applied(int count) {
        byte[] run =
                new ByteWriter().varint(position).raw(new byte[count]).u8(0xFF).toBytes();
        position += count;
        return Outcomes.read(new ByteWriter().varint(count).blob(run).reader());
    }
}
