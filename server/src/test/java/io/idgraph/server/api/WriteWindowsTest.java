package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.server.http.HttpError;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteWindowsTest {
    private static final int BODY_BYTES = 512 << 10;

    private long millis;
    private final WriteWindows windows = new WriteWindows(() -> millis);
    private final Deque<WriteWindows.Place> underWay = new ArrayDeque<>();

    @Test
    void refusalsThatComeTogetherShrinkTheWindowOnceAndSavedWritesWidenIt() {
        assertThat(fill("t")).isEqualTo(16);

        for (int i = 0; i < 10; i++) {
            windows.leave(underWay.remove(), false, "full");
        }
        assertThat(fill("t")).isEqualTo(11);

        for (int i = 0; i < 200; i++) {
            windows.leave(underWay.remove(), false, null);
            fill("t");
        }
        assertThat(underWay).hasSize(16);
    }

    @Test
    void aFullWindowHoldsUpOnlyItsTenantAndIsWideAgainOnceEmpty() {
        fill("t");
        windows.requireRoom("other");

        while (!underWay.isEmpty()) {
            windows.leave(underWay.remove(), false, "full");
        }
        millis += 4;
        assertThat(fill("t")).isEqualTo(16);
    }

    @Test
    void loneWritesThatKeepBeingRefusedShutTheWindowForLongerEachTime() {
        for (long pause : new long[] {4, 8, 16, 32, 64, 128, 256, 512, 1000, 1000}) {
            windows.leave(windows.enter("t", 1, false, () -> true), false, "out of memory");
            millis += pause - 1;
            assertThatThrownBy(() -> windows.requireRoom("t")).hasMessage("out of memory");
            millis++;
            windows.requireRoom("t");
        }
        for (int i = 0; i < 20; i++) {
            windows.leave(windows.enter("t", 1, false, () -> true), false, null);
        }
        windows.leave(windows.enter("t", 1, false, () -> true), false, "full");
        millis += 4;
        windows.requireRoom("t");
    }

    @Test
    void lateWritesNarrowTheWindowToAnEqualShareOfItsLeast() {
        for (int i = 0; i < 200; i++) {
            fill("t");
            windows.leave(underWay.remove(), true, null);
        }
        assertThat(fill("t")).isEqualTo(4);

        windows.enter("part", 1, true, () -> false);
        windows.enter("other", 1, false, () -> false);
        for (int i = 0; i < 200; i++) {
            fill("t");
            windows.leave(underWay.remove(), true, null);
        }
        assertThat(fill("t")).isEqualTo(2);
    }

    @Test
    void someWritesWaitInOrderAndTheRestAreRefused() {
        fill("t");
        List<WriteWindows.Place> waiting =
                Stream.generate(() -> enter("t")).limit(8).toList();
        assertThatThrownBy(() -> windows.requireRoom("t")).isInstanceOf(HttpError.class);
        assertThatThrownBy(() -> enter("t")).isInstanceOf(HttpError.class);

        windows.stopWaiting(waiting.get(0));
        windows.leave(underWay.remove(), false, null);
        windows.stopWaiting(waiting.get(1));

        assertThat(waiting.get(0).turn()).isCompletedExceptionally();
        assertThat(waiting.get(1).turn()).isCompleted();
        assertThat(waiting.get(2).turn()).isNotDone();
        assertThatThrownBy(() -> windows.enter("t", 1, true, () -> false)).isInstanceOf(HttpError.class);
    }

    @Test
    void writesThatStepAsideMakeRoomUpToALimit() {
        fill("t");
        underWay.forEach(place -> windows.stepAside(place, false));

        assertThat(fill("t")).isEqualTo(24);
    }

    @Test
    void aTenantWithAStalledPartTakesNoMoreUntilThatEnds() {
        WriteWindows.Place stalled = windows.enter("t", 1, true, () -> false);
        millis += 1_500;
        windows.enter("t", 1, true, () -> false);
        millis += 1_000;

        assertThatThrownBy(() -> windows.enter("t", 1, true, () -> false)).isInstanceOf(HttpError.class);
        windows.leave(stalled, true, null);
        assertThat(windows.enter("t", 1, true, () -> false).turn()).isNull();
    }

    @Test
    void thoseThatWaitAreRefusedWhenTheWindowShuts() {
        WriteWindows.Place whole = windows.enter("t", 8 << 20, false, () -> false);
        WriteWindows.Place waiting = enter("t");

        windows.leave(whole, false, "out of memory");

        assertThat(waiting.turn()).isCompletedExceptionally();
    }

    private WriteWindows.Place enter(String tenant) {
        return windows.enter(tenant, BODY_BYTES, false, () -> false);
    }

    /** Returns how many writes are under way once the next has to wait. */
    private int fill(String tenant) {
        WriteWindows.Place place = enter(tenant);
        for (; place.turn() == null; place = enter(tenant)) {
            underWay.add(place);
        }
        windows.stopWaiting(place);
        return underWay.size();
    }
}
