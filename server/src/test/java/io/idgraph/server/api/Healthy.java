package io.idgraph.server.api;

import io.idgraph.control.api.NodeHealth;

/** A node with nothing wrong. */
final class Healthy implements NodeHealth {
    volatile boolean isStarting;

    @Override
    public boolean isStarting() {
        return isStarting;
    }

    @Override
    public String whyNotReady() {
        return null;
    }

    @Override
    public boolean isCutOff() {
        return false;
    }

    @Override
    public long nowMillis() {
        return System.currentTimeMillis();
    }
}
