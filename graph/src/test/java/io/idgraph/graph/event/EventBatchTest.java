package io.idgraph.graph.event;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventBatchTest {
    private static final Identifier LOGIN = Identifier.of("login:ada");
    private static final Identifier COOKIE = Identifier.of("cookie:C1");
    private static final List<Event> EVENTS = List.of(
            new Event(Op.LINK, null, -5, List.of(LOGIN, COOKIE)),
            new Event(Op.UNLINK, "\u00e9-1", 1_767_225_600_000L, List.of(LOGIN, COOKIE)),
            new Event(Op.UNBLOCK, "b", 0, cookies(16), Flags.RECEIVED));

    @Test
    void readsBackInPlaceAmongOtherBytes() {
        ByteWriter out = new ByteWriter().u8(7);
        EventBatch.of(EVENTS).writeTo(out);
        ByteReader in = new ByteReader(out.u8(9).toBytes());
        in.u8();

        EventBatch batch = EventBatch.of(in);

        assertThat(batch.events()).isEqualTo(EVENTS);
        assertThat(batch.count()).isEqualTo(3);
        assertThat(batch.hasLinks()).isTrue();
        assertThat(in.u8()).isEqualTo(9);
    }

    @Test
    void onlyAnEventWithFlagsPaysForThem() {
        Event plain = EVENTS.getFirst();
        Event confirmed = new Event(Op.LINK, null, plain.ts(), plain.identifiers(), Flags.CONFIRMED);
        EventBatch batch = EventBatch.of(List.of(confirmed, plain));

        batch.check();
        assertThat(batch.events()).containsExactly(confirmed, plain);
        int identifierBytes = LOGIN.packed().length + COOKIE.packed().length;
        assertThat(batch.slice(1, 2).byteSize()).isEqualTo(6 + identifierBytes);
        assertThat(batch.slice(0, 1).byteSize()).isEqualTo(8 + identifierBytes);
    }

    @Test
    void refusesFlagsOfALaterRelease() {
        EventBatch batch = EventBatch.of(List.of(new Event(Op.LINK, null, 1, List.of(LOGIN), 1 << 3)));

        assertThatThrownBy(batch::check).isInstanceOf(MalformedException.class);
    }

    @Test
    void sortsIdentifiersAndCountsRepeatsOnce() {
        EventBatch batch = new EventBatch.Builder()
                .add(Op.LINK, null, -5, List.of(COOKIE, LOGIN, COOKIE))
                .build();
        assertThat(batch.events()).containsExactly(EVENTS.getFirst());
    }

    @Test
    void aSliceKnowsWhetherItHasLinks() {
        EventBatch slice = EventBatch.of(EVENTS).slice(1, 3);
        assertThat(slice.events()).isEqualTo(EVENTS.subList(1, 3));
        assertThat(slice.hasLinks()).isFalse();
    }

    @Test
    void believesNoCountBeyondItsBytes() {
        var claim = new ByteWriter().varint(Integer.BYTES).i32(1 << 28);
        assertThatThrownBy(() -> EventBatch.of(claim.reader())).isInstanceOf(MalformedException.class);
    }

    @Test
    void takesNoInvalidEvent() {
        EventBatch.Builder builder = new EventBatch.Builder();
        assertThatIllegalArgumentException().isThrownBy(() -> builder.add(Op.LINK, null, 1, cookies(17)));
        assertThatIllegalArgumentException().isThrownBy(() -> builder.add(Op.UNLINK, "u", 1, List.of(LOGIN, LOGIN)));
        assertThatIllegalArgumentException().isThrownBy(() -> builder.add(Op.BLOCK, null, 1, List.of(LOGIN)));
        assertThat(builder.build().events()).isEmpty();
    }

    private static List<Identifier> cookies(int count) {
        return IntStream.range(10, 10 + count)
                .mapToObj(i -> Identifier.of("cookie:" + i))
                .toList();
    }
}
