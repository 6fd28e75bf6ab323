package io.idgraph.replication.replica;

import io.idgraph.replication.model.Fitness;
import io.idgraph.replication.model.Message.ProbeAck;
import io.idgraph.replication.model.Message.Stamp;

/** What a leader has heard from one follower. */
final class Follower {
    final LagWatch lag = new LagWatch();

    long heardAtMillis;
    long round;
    long appliedIndex;
    long matchIndex;
    long keptUpAtMillis;
    boolean isReady;
    boolean isBehind;
    Fitness fitness = Fitness.UNKNOWN;

    /** It has said that it forgot something, and has not caught up since. */
    boolean isRecovering;

    /** Its newest stamp. */
    Stamp stamp = Stamp.NONE;

    /** An earlier stamp, and the commit index that is proven for it. */
    Stamp freshAt = Stamp.NONE;

    long freshIndex;

    Follower(long nowMillis) {
        keptUpAtMillis = nowMillis;
        heardAtMillis = nowMillis;
    }

    void heard(ProbeAck ack, long nowMillis) {
        heardAtMillis = nowMillis;
        if (ack.round() >= round) {
            round = ack.round();
            stamp = ack.now();
            appliedIndex = ack.appliedIndex();
            isReady = ack.isReady();
            isBehind = isReady && ack.isBehind();
            fitness = ack.fitness();
            isRecovering &= !isReady;
        }
    }
}
