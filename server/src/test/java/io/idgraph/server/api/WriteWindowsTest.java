package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.server.http.HttpError;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

class WriteWindowsTest {
    private static final int BODY_BYTES = 1 << 20;

    private long millis;
    private final WriteWindows windows = new WriteWindows(() -> millis);
    private final Deque<WriteWindows.Place> underWay = new ArrayDeque<>();

    @Test
    void refusalsThatComeTogetherShrinkTheWindowOnceAndSavedWritesWidenIt() {
        assertThat(fill("t")).isEqualTo(16);

        for (int i = 0; i < 10; i++) {
            windows.leave(underWay.remove(), "full");
        }
        assertThat(fill("t")).isEqualTo(11);

        for (int i = 0; i < 200; i++) {
            windows.leave(underWay.remove(), null);
            fill("t");
        }
        assertThat(underWay).hasSize(16);
    }

    @Test
    void aFullWindowHoldsUpOnlyItsTenantAndIsWideAgainOnceEmpty() {
        fill("t");
        windows.requireRoom("other");

        while (!underWay.isEmpty()) {
            windows.leave(underWay.remove(), "full");
        }
        millis += 4;
        assertThat(fill("t")).isEqualTo(16);
    }

    @Test
    void loneWritesThatKeepBeingRefusedShutTheWindowForLongerEachTime() {
        for (long pause : new long[] {4, 8, 16, 32, 64, 128, 256, 512, 1000, 1000}) {
            windows.leave(windows.enter("t", 1, () -> true), "out of memory");
            millis += pause - 1;
            assertThatThrownBy(() -> windows.requireRoom("t")).hasMessage("out of memory");
            millis++;
            windows.requireRoom("t");
        }
        for (int i = 0; i < 20; i++) {
            windows.leave(windows.enter("t", 1, () -> true), null);
        }
        windows.leave(windows.enter("t", 1, () -> true), "full");
        millis += 4;
        windows.requireRoom("t");
    }

    /** Returns how many writes are under way once the next is refused. */
    private int fill(String tenant) {
        try {
            while (true) {
                windows.requireRoom(tenant);
                underWay.add(windows.enter(tenant, BODY_BYTES, () -> true));
            }
        } catch (HttpError refusal) {
            return underWay.size();
        }
    }
}
