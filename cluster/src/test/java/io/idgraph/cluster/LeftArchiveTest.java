package io.idgraph.cluster;

import static io.idgraph.cluster.ArchiveScenes.ALL;
import static io.idgraph.cluster.ArchiveScenes.backups;
import static io.idgraph.cluster.ArchiveScenes.createKey;
import static io.idgraph.cluster.ArchiveScenes.revoke;
import static io.idgraph.cluster.ArchiveScenes.settle;
import static io.idgraph.cluster.ArchiveScenes.works;
import static io.idgraph.cluster.RestoreFixture.URL;
import static io.idgraph.cluster.api.RestoreRequest.END;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.rpc.TimeLimit;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A key that is revoked after its cluster has left an archive does not come back from there unasked. */
class LeftArchiveTest {
    private final RestoreFixture source = new RestoreFixture();

    @BeforeEach
    void archive() {
        source.tenant("shop", 1);
        source.archive();
        createKey(source, "leaked");
    }

    @Test
    void anArchiveThatCannotBeToldIsNotLeftUnasked() {
        source.store().setMounted(false);

        assertThatThrownBy(() -> backups(source, service -> service.turnOff(TimeLimit.NONE)))
                .hasMessageContaining("--abandon");
        assertThatThrownBy(() -> moveArchive(source)).hasMessageContaining("--abandon");

        source.store().setMounted(true);
        revoke(source, "leaked");
        RestoreFixture heir = source.elsewhere();
        heir.restore(ALL);
        assertThat(works(heir, "leaked")).isFalse();
    }

    @Test
    void oneThatIsAbandonedIsMarkedOnceItIsBack() {
        source.store().setUnreachable(true);
        backups(source, service -> service.turnOff(true, TimeLimit.NONE));
        revoke(source, "leaked");
        source.store().setUnreachable(false);
        settle(source);

        assertThat(source.elsewhere().failureOf(ALL)).contains("--keep-keys");
    }

    @Test
    void anHeirThatBacksUpElsewhereLeavesItToo() {
        RestoreFixture heir = source.elsewhere();
        heir.restore(ALL);
        moveArchive(heir);
        revoke(heir, "leaked");

        assertThat(heir.elsewhere().failureOf(ALL)).contains("--keep-keys");
        heir.restore(ALL);
        assertThat(works(heir, "leaked")).isFalse();
    }

    @Test
    void aDrillThatDoesSoLeavesNoTraceWhileProductionRuns() {
        RestoreFixture drill = source.elsewhere();
        drill.restore(ALL);
        moveArchive(drill);
        drill.store().copyTo(source.store());
        settle(source);

        RestoreFixture heir = source.elsewhere();
        heir.restore(ALL);
        assertThat(works(heir, "leaked")).isTrue();
    }

    @Test
    void aLaterFolderThatWasLeftCastsDoubtOnAnEarlierOnesKeys() {
        long folder = backups(source, service -> service.status(TimeLimit.NONE))
                .setting()
                .cluster();
        RestoreFixture heir = source.elsewhere();
        heir.restore(ALL);
        heir.archive();
        moveArchive(heir);
        revoke(heir, "leaked");

        assertThat(heir.elsewhere().failureOf(new RestoreRequest(URL, null, END, END, null, 0, folder, false, false)))
                .contains("--keep-keys");
    }

    private static void moveArchive(RestoreFixture at) {
        backups(at, service -> service.set("/other", OptionalLong.empty(), TimeLimit.NONE));
    }
}
