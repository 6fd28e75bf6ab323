package io.idgraph.backup.schedule;

import static io.idgraph.backup.schedule.Retention.DAY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionTest {
    @Test
    void aSnapshotFromSlowClocksReplacesNoneInsideTheWindow() {
        List<SavedSnapshot> saved = List.of(snapshot(300, 1), snapshot(100, 2));

        assertThat(weekUpTo(306, true).expiredAmong(saved)).isZero();
        assertThat(weekUpTo(308, true).expiredAmong(saved)).isOne();
    }

    @Test
    void oneWithoutASureDateReplacesNoneAndGoesWithTheOneBefore() {
        SavedSnapshot undated = snapshot(300, 2);

        assertThat(weekUpTo(320, true).expiredAmong(List.of(snapshot(300, 1), undated)))
                .isZero();
        assertThat(weekUpTo(320, true).expiredAmong(List.of(snapshot(300, 1), undated, snapshot(310, 3))))
                .isEqualTo(2);
    }

    @Test
    void soAnIdleTenantGetsADatedOneOnceTheTimeIsKnown() {
        List<SavedSnapshot> saved = List.of(snapshot(300, 1), snapshot(300, 2));

        assertThat(weekUpTo(301, false).isStale(saved, 2)).isFalse();
        assertThat(weekUpTo(301, true).isStale(saved, 2)).isTrue();
        assertThat(weekUpTo(301, true).isStale(List.of(snapshot(299, 1), snapshot(300, 2)), 2))
                .isFalse();
    }

    @Test
    void onlyMostClocksCanSayThatASnapshotIsFromTheFuture() {
        assertThat(weekUpTo(100, false).isStale(List.of(snapshot(300, 1)), 2)).isFalse();
        assertThat(weekUpTo(100, true).isStale(List.of(snapshot(300, 1)), 2)).isTrue();
    }

    private static Retention weekUpTo(int day, boolean isSure) {
        return new Retention(day * DAY_MILLIS, 7 * DAY_MILLIS, isSure);
    }

    private static SavedSnapshot snapshot(int day, long position) {
        return new SavedSnapshot(new SnapshotId(1, 1, day * DAY_MILLIS, SnapshotId.RELEASE, 0), position);
    }
}
