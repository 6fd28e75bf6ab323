package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.BackupSetting;
import io.idgraph.rpc.TimeLimit;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Attempts at {@code backup set} that overlap, as when a client repeats one. */
class BackupSettingTest extends BackupFixture {
    @Test
    void oneThatLandsLateDoesNotMakeTheClusterItsOwnRival() {
        cluster.put("t", 1);
        String leader = controlLeader().name();
        String slow = LossFixture.others(leader).getLast();
        CompletableFuture<BackupSetting> first = setThrough(slow, OptionalLong.empty());
        assertThat(cluster.world.runUntil(() -> !store.names().isEmpty(), 1_000))
                .isTrue();
        cluster.world.machine(slow).pause();
        BackupSetting second = await(setThrough(leader, OptionalLong.empty()));
        cluster.world.runFor(1_500);
        cluster.world.machine(slow).resume();
        cluster.world.runFor(30_000);

        assertThat(registers().find("t", 0)).hasSize(1);
        assertThat(await(first)).isEqualTo(second).isEqualTo(status().setting());
    }

    @Test
    void bothShareOneFolderAndNeitherIsLost() {
        cluster.put("t", 1);
        CompletableFuture<BackupSetting> plain = setThrough("n1", OptionalLong.empty());
        CompletableFuture<BackupSetting> withKeep = setThrough("n2", OptionalLong.of(60_000));

        assertThat(await(plain).cluster()).isEqualTo(await(withKeep).cluster());
        assertThat(status().setting()).isEqualTo(await(withKeep));
    }

    private CompletableFuture<BackupSetting> setThrough(String node, OptionalLong keepMillis) {
        return cluster.node(node).backups().set(URL, keepMillis, TimeLimit.NONE);
    }
}
