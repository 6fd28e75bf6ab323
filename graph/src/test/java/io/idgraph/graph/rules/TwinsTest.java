package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Op;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.ProfileExport;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.slice.SliceContent;
import io.idgraph.graph.slice.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What twins save, and how they look from outside. {@link RulesAgainstModelTest} checks their answers. */
class TwinsTest {
    private static final int HALF = Profile.GIANT_ABOVE + 100;

    @AutoClose
    private final LocalTenant tenant = new LocalTenant();

    TwinsTest() {
        tenant.home.changePolicy(LocalTenant.maxProfileSize(10 * HALF));
        tenant.home.giantLine().moveTo(Profile.GIANT_ABOVE);
        star("a", HALF);
        star("b", HALF);
        tenant.apply(link(1, "cookie:a0", "cookie:b0"));
    }

    @Test
    void aCutAndAJoinChangeNoIndexEntry() {
        var before = index();

        cut();
        assertThat(tenant.export()).extracting(ProfileView::size).containsExactly(HALF, HALF);
        assertThat(index()).isEqualTo(before);

        tenant.apply(link(2, "cookie:a0", "cookie:b0"));
        assertThat(tenant.export()).extracting(ProfileView::size).containsExactly(2 * HALF);
        assertThat(index()).isEqualTo(before);
    }

    @Test
    void separatingThemChangesNothingThatUsersSee() {
        cut();
        List<ProfileView> before = tenant.export();

        Decided idle = tenant.apply(event(Op.UNLINK, "idle", 1, "cookie:a1", "cookie:b1"));

        assertThat(tenant.home.giants().size(Table.PROFILES)).isEqualTo(2);
        assertThat(idle.changes()).isEmpty();
        assertThat(tenant.export()).containsExactlyInAnyOrderElementsOf(before);
    }

    @Test
    void anOpenExportKeepsBothWhileOneIsMergedIntoALargerProfile() {
        cut();
        star("c", 2 * HALF);
        List<ProfileView> before = tenant.export();
        var export = new ProfileExport(tenant.home);

        tenant.apply(link(2, "cookie:b1", "cookie:c1"));

        List<ProfileView> exported = new ArrayList<>();
        LocalTenant.drain(export, page -> exported.addAll(ProfileExport.decode(page)));
        assertThat(exported).containsExactlyInAnyOrderElementsOf(before);
        assertThat(tenant.export()).extracting(ProfileView::size).containsExactlyInAnyOrder(HALF, 3 * HALF);
    }

    private void star(String name, int members) {
        for (int i = 1; i < members; i++) {
            tenant.apply(link(1, "cookie:" + name + 0, "cookie:" + name + i));
        }
    }

    private void cut() {
        tenant.apply(event(Op.UNLINK, "cut", 1, "cookie:a0", "cookie:b0"));
    }

    private SortedMap<SliceContent.Place, String> index() {
        var content = SliceContent.of(tenant.slice);
        content.keySet().removeIf(place -> place.table() != Table.INDEX);
        return content;
    }
}
