package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PathCheckTest {
    private final PathCheck path = new PathCheck(PeerTimeouts.DEFAULT);

    @Test
    void aNewConnectionIsSoundOnlyOnceItHasEchoed() {
        assertThat(path.tick()).isTrue();
        assertThat(path.isSound()).isFalse();

        path.echoed();

        assertThat(path.isSound()).isTrue();
    }

    @Test
    void itIsAskedAgainAfterTwoSecondsAndUnsoundAfterTwoMoreWithoutAnEcho() {
        path.tick();
        path.echoed();

        assertThat(ticks(4)).containsExactly(false, false, false, true);
        assertThat(ticks(3)).containsOnly(false);
        assertThat(path.isSound()).isTrue();
        path.tick();
        assertThat(path.isSound()).isFalse();

        path.echoed();
        assertThat(path.isSound()).isTrue();
    }

    private List<Boolean> ticks(int count) {
        return Stream.generate(path::tick).limit(count).toList();
    }
}
