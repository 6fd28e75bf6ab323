package io.idgraph.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LargeClusterTest {
    @Test
    void afterAPowerLossOnlyTheShardsOfAMissingNodeWait() {
        Simulation.Report report = Simulation.large(1, 40, 2_000, _ -> {});

        assertThat(report.failure()).doesNotThrowAnyException();
        assertThat(report.counts()).containsEntry("tenants checked", 2_000L);
    }
}
