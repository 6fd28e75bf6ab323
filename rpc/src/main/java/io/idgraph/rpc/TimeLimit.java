package io.idgraph.rpc;

import io.idgraph.platform.Loop;

/** When a client's request is given up. All of its steps share the one limit, and none is sent after it. */
public interface TimeLimit {
    TimeLimit NONE = () -> Long.MAX_VALUE;

    /** Rounded down, and negative once the time is over. Any thread. */
    long millisLeft();

    /** How much longer the client waits. A write may go on after that, so that its fate becomes known. */
    default long millisAwaited() {
        return millisLeft();
    }

    /** The same limit, whose client waits only as long as the other lasts. */
    default TimeLimit awaitedFor(TimeLimit shorter) {
        TimeLimit whole = this;
        return new TimeLimit() {
            @Override
            public long millisLeft() {
                return whole.millisLeft();
            }

            @Override
            public long millisAwaited() {
                return shorter.millisLeft();
            }

            @Override
            public long ageMillis() {
                return whole.ageMillis();
            }

            @Override
            public boolean isDated() {
                return whole.isDated();
            }
        };
    }

    /** How long ago the client sent the request, as far as is known. */
    default long ageMillis() {
        return 0;
    }

    /** Whether its client has said when it sent the request. */
    default boolean isDated() {
        return false;
    }

    /** The deadline, in {@link Loop#millis}, of a step that starts now and may take this long at most. */
    default long deadline(Loop loop, long stepMillisMax) {
        return loop.millis() + Math.min(millisLeft(), stepMillisMax);
    }
}
