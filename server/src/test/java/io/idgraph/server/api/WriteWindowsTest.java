package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.http.HttpError;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

class WriteWindowsTest {
    private static final int BODY_BYTES = 1 << 20;

    private final WriteWindows windows = new WriteWindows();
    private final Deque<WriteWindows.Place> underWay = new ArrayDeque<>();

    @Test
    void refusalsThatComeTogetherShrinkTheWindowOnceAndSavedWritesWidenIt() {
        assertThat(fill("t")).isEqualTo(16);

        for (int i = 0; i < 10; i++) {
            windows.leave(underWay.remove(), true);
        }
        assertThat(fill("t")).isEqualTo(11);

        for (int i = 0; i < 200; i++) {
            windows.leave(underWay.remove(), false);
            fill("t");
        }
        assertThat(underWay).hasSize(16);
    }

    @Test
    void aFullWindowHoldsUpOnlyItsTenantAndIsForgottenOnceEmpty() {
        fill("t");
        windows.requireRoom("other");

        while (!underWay.isEmpty()) {
            windows.leave(underWay.remove(), true);
        }
        assertThat(fill("t")).isEqualTo(16);
    }

    /** Returns how many writes are under way once the next is refused. */
    private int fill(String tenant) {
        try {
            while (true) {
                windows.requireRoom(tenant);
                underWay.add(windows.enter(tenant, BODY_BYTES));
            }
        } catch (HttpError refusal) {
            return underWay.size();
        }
    }
}
