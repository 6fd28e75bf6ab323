package io.idgraph.graph.query;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.graph.answer.BlockedPage;
import io.idgraph.graph.answer.Explanation;
import io.idgraph.graph.answer.Hotspots;
import io.idgraph.graph.answer.Link;
import io.idgraph.graph.answer.ProfileAnswer;
import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadPlannerTest {
    private final LocalTenant tenant = new LocalTenant();

    @Test
    void explainGivesEachLinksNewestTime() {
        tenant.apply(
                link(5, "login:a", "device:d"),
                link(7, "login:a", "device:d"),
                event(Op.RELEASE, "r", 9, "device:d", "cookie:c"));

        Explanation why = tenant.read(reads -> reads.explain(Identifier.of("cookie:c"), Identifier.of("login:a")));

        assertThat(why.path()).map(Identifier::toString).containsExactly("cookie:c", "device:d", "login:a");
        assertThat(why.links()).extracting(Link::ts).containsExactly(9L, 7L);
    }

    @Test
    void textThatIsNoIdOfThisTenantIsUnknown() {
        tenant.apply(link(1, "login:a"));

        for (String id :
                List.of("", "p1", "p0123456789abcdef", tenant.resolve("login:a").id() + "0")) {
            ProfileAnswer answer = tenant.read(reads -> reads.profile(id, false));
            assertThat(answer).isEqualTo(new ProfileAnswer(1, null, null));
        }
    }

    @Test
    void blockedIdentifiersComeInPagesAndABadCursorIsRefused() {
        tenant.apply(
                event(Op.BLOCK, "b", 0, "cookie:a", "cookie:b", "cookie:c", "cookie:d"),
                event(Op.UNBLOCK, "u", 0, "cookie:b"));

        BlockedPage first = tenant.read(reads -> reads.blocked(null, 2));
        BlockedPage last = tenant.read(reads -> reads.blocked(first.cursor(), 2));

        assertThat(first.blocked()).map(Identifier::toString).containsExactly("cookie:a", "cookie:c");
        assertThat(last).isEqualTo(new BlockedPage(tenant.home.position(), List.of(Identifier.of("cookie:d")), null));
        assertThatIllegalArgumentException().isThrownBy(() -> tenant.read(reads -> reads.blocked("ffffffffff", 2)));
        assertThatIllegalArgumentException().isThrownBy(() -> tenant.read(reads -> reads.held(null, "-1", 2)));
    }

    @Test
    void theLargestProfilesFollowMergesAndSplits() {
        IntStream.range(2, 100).forEach(size -> buildChain("c" + size, size));
        tenant.apply(
                link(1, "cookie:c60-0", "cookie:c70-0"), event(Op.UNLINK, "u", 0, "cookie:c99-9", "cookie:c99-10"));

        List<Hotspots.LargeProfile> largest = tenant.read(ReadPlanner::hotspots).largestProfiles();

        assertThat(largest).extracting(Hotspots.LargeProfile::size).startsWith(130, 98, 97);
        assertThat(largest.getFirst().id())
                .isEqualTo(tenant.resolve("cookie:c70-5").id());
    }

    @Test
    void aGiantThatChangesWhileItIsExportedInPiecesIsShownAsItWas() {
        int size = 150_000;
        tenant.home.changePolicy(LocalTenant.maxProfileSize(size + 1));
        buildChain("a", size);
        var begun = new ProfileExport(tenant.home);
        var notBegun = new ProfileExport(tenant.home);
        var cramped = new ProfileExport(tenant.home.giants(), bytes -> bytes < 1 << 19);
        List<Identifier> members =
                new ArrayList<>(ProfileExport.decode(begun.next()).getFirst().members());
        assertThat(members).hasSizeLessThan(size / 2);
        cramped.next();

        tenant.apply(EventBatch.of(List.of(link(1, "cookie:a-0", "cookie:new"))));

        LocalTenant.drain(
                begun,
                page -> members.addAll(ProfileExport.decode(page).getFirst().members()));
        assertThat(Set.copyOf(members)).hasSize(size).hasSameSizeAs(members);
        List<Identifier> again = new ArrayList<>();
        LocalTenant.drain(
                notBegun,
                page -> again.addAll(ProfileExport.decode(page).getFirst().members()));
        assertThat(again).isEqualTo(members);
        assertThatThrownBy(cramped::next).hasMessageContaining("too slowly");
    }

    @Test
    void aFewMembersOfAGiantAreListedThoughAllAreTooLong() {
        String name = "~".repeat(450);
        int size = ProfileResponder.BYTES_LISTED_MAX / name.length();
        tenant.home.changePolicy(LocalTenant.maxProfileSize(size));
        buildChain(name, size);
        List<Identifier> asked = List.of(Identifier.of("cookie:" + name + "-0"));

        Resolution found = tenant.read(reads -> reads.resolve(asked, new MemberFilter(List.of("cookie"), 1)));

        assertThat(found.profiles().getFirst().members()).hasSize(1);
        assertThatThrownBy(() ->
                        tenant.read(reads -> reads.resolve(asked, MemberFilter.of(true, List.of("cookie"), 0))))
                .isInstanceOf(AnswerTooLargeException.class);
    }

    @Test
    void answersAboutGiantsAreBounded() {
        int size = ProfileResponder.MEMBERS_LISTED_MAX / 2 + 1;
        tenant.home.changePolicy(LocalTenant.maxProfileSize(size));
        buildChain("a", size);
        buildChain("b", size);
        List<Identifier> inOneGiant = IntStream.range(0, 1000)
                .mapToObj(i -> Identifier.of("cookie:a-" + i))
                .toList();
        List<Identifier> inBoth = List.of(Identifier.of("cookie:a-0"), Identifier.of("cookie:b-0"));

        ByteWriter sent = new ByteWriter();
        tenant.read(reads -> reads.resolve(inOneGiant, true)).writeTo(sent);
        ProfileLinks links = tenant.read(reads -> reads.links(inBoth.getFirst()));

        assertThat(sent.size()).isLessThan(20 * size);
        assertThat(Resolution.read(new ByteReader(sent.toBytes()))
                        .profiles()
                        .getLast()
                        .size())
                .isEqualTo(size);
        assertThat(links.links()).hasSize(ProfileLinks.LINKS_MAX);
        assertThat(links.truncated()).isTrue();
        assertThatThrownBy(() -> tenant.read(reads -> reads.resolve(inBoth, true)))
                .isInstanceOf(AnswerTooLargeException.class);
    }

    @Test
    void anExportShowsTheMomentItWasOpened() {
        IntStream.range(0, 5000).forEach(i -> buildChain("c" + i, i % 500 == 0 ? 100 : 3));
        List<ProfileView> expected = tenant.export();
        Random random = new Random(1);

        List<ProfileView> exported = new ArrayList<>();
        LocalTenant.drain(new ProfileExport(tenant.slice), page -> {
            exported.addAll(ProfileExport.decode(page));
            for (int i = 0; i < 300; i++) {
                String chain = "cookie:c" + random.nextInt(100) * 50;
                tenant.apply(
                        link(2, chain + "-0", "cookie:c" + random.nextInt(6000) + "-0"),
                        event(Op.UNLINK, "u", 0, chain + "-1", chain + "-2"));
            }
        });

        assertThat(exported).hasSameSizeAs(expected);
        assertThat(new HashSet<>(exported)).isEqualTo(new HashSet<>(expected));
    }

    @Test
    void anExportThatFallsTooFarBehindFailsButRepeatsCostItNothing() {
        IntStream.range(0, 100).forEach(i -> buildChain("c" + i, 2));
        ProfileExport underRepeats = new ProfileExport(tenant.slice, bytes -> bytes <= 1000);
        IntStream.range(0, 100).forEach(i -> tenant.apply(link(2, "cookie:c" + i + "-0", "cookie:c" + i + "-1")));
        assertThat(ProfileExport.decode(underRepeats.next())).hasSize(100);

        ProfileExport underGrowth = new ProfileExport(tenant.slice, bytes -> bytes <= 1000);
        IntStream.range(0, 100).forEach(i -> buildChain("c" + i, 3));

        assertThatIllegalStateException().isThrownBy(underGrowth::next).withMessageContaining("too slowly");
    }

    private void buildChain(String name, int size) {
        tenant.apply(EventBatch.of(IntStream.range(1, size)
                .mapToObj(i -> link(1, "cookie:" + name + "-" + (i - 1), "cookie:" + name + "-" + i))
                .toList()));
    }
}
