package io.idgraph.server.api;

import io.idgraph.control.api.NodeHealth;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.OptionalLong;

/** A node with nothing wrong, unless a test says so. */
final class Healthy implements NodeHealth {
    volatile boolean isClockInDoubt;
    volatile boolean isClockUnconfirmed;
    volatile boolean isRecovering;
    volatile boolean isStarved;
    volatile boolean knowsCluster = true;

    @Override
    public String whyNotReady() {
        return null;
    }

    @Override
    public boolean isRecovering() {
        return isRecovering;
    }

    @Override
    public boolean isStarved() {
        return isStarved;
    }

    @Override
    public boolean knowsCluster() {
        return knowsCluster;
    }

    @Override
    public boolean isCutOff() {
        return false;
    }

    @Override
    public long nowMillis() {
        if (isClockInDoubt) {
            throw new ServiceException(Failure.UNAVAILABLE, "no clocks agree");
        }
        return System.currentTimeMillis();
    }

    @Override
    public long roughMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public OptionalLong sureMillis() {
        return isClockInDoubt || isClockUnconfirmed ? OptionalLong.empty() : OptionalLong.of(nowMillis());
    }
}
