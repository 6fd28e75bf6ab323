package io.idgraph.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
    @Test
    void aNewcomerGetsInThoughBusyConnectionsWithoutAKeyAreTheMost() {
        var connections = new Connections(8);
        for (int i = 0; i < 7; i++) {
            connections.seat(new EmbeddedChannel()).setBusy(true);
        }
        var idle = new EmbeddedChannel();
        connections.seat(idle).claimFor("tenant");

        var newcomer = new EmbeddedChannel();
        connections.seat(newcomer);

        assertThat(newcomer.isOpen()).isTrue();
        assertThat(idle.isOpen()).isFalse();
    }
}
