package io.idgraph.connectors.file;

import io.idgraph.client.Event;
import io.idgraph.client.Profile;
import io.idgraph.connectors.file.GroupedRows.Placed;
import io.idgraph.connectors.file.OldProfile.Member;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.Standing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The links that bring in old profiles, each as a star around its anchor. A row says when one identifier was last seen, and
 * not when any pair was. So no pair may undo an erasure or a retraction, or be tried again, as by a newer sighting.
 *
 * <p>Apart from additions, a group gives as many rows whatever its tenant answers, since {@link Importer} may read them twice.
 */
public final class GroupLinks implements Table {
    /** A search for retractions reads all that the tenant has, so it should serve many groups. */
    private static final int IDENTIFIERS_AT_ONCE = 10_000;

    private static final int CALLS_AT_ONCE = 8;

    private final GroupedRows groups;
    private final Function<String, Destination> tenants;
    private final boolean isConfirmed;
    private final boolean areAnchors;
    private final Queue<Placed> rows = new ArrayDeque<>();
    private String part = "";
    private boolean wasAddition;

    private GroupLinks(
            GroupedRows groups, Function<String, Destination> tenants, boolean isConfirmed, boolean areAnchors) {
        this.groups = groups;
        this.tenants = tenants;
        this.isConfirmed = isConfirmed;
        this.areAnchors = areAnchors;
    }

    /**
     * Each must have been saved before the next is read. The anchors of groups with times go first and alone, so that the tenant can be asked
     * whether it took them.
     *
     * @param tenants by {@link Row#tenant}
     */
    public static List<Table> inStages(GroupedRows groups, Function<String, Destination> tenants, boolean isConfirmed) {
        var pairs = new GroupLinks(groups, tenants, isConfirmed, false);
        return groups.isDated() ? List.of(new GroupLinks(groups, tenants, isConfirmed, true), pairs) : List.of(pairs);
    }

    @Override
    public void rewind() {
        groups.rewind();
        rows.clear();
    }

    @Override
    public String partName() {
        return part;
    }

    @Override
    public boolean wasAddition() {
        return wasAddition;
    }

    @Override
    public double fractionRead() {
        return groups.fractionRead();
    }

    @Override
    public @Nullable Row next() {
        Placed next = areAnchors ? null : groups.nextRefused();
        next = next != null ? next : rows.poll();
        while (next == null) {
            List<OldProfile> some = groups.nextGroups(IDENTIFIERS_AT_ONCE);
            if (some.isEmpty()) {
                return null;
            }
            add(some);
            next = rows.poll();
        }
        part = next.part();
        wasAddition = next.isAddition();
        return next.row();
    }

    private void add(List<OldProfile> some) {
        List<OldProfile> sound = new ArrayList<>();
        for (OldProfile group : some) {
            Row refusal = group.refusal();
            if (refusal == null) {
                sound.add(group);
            } else if (!areAnchors && group.size() > 0) {
                rows.add(new Placed(group.first.part(), refusal));
            }
        }
        if (areAnchors) {
            for (OldProfile group : sound) {
                if (group.members().stream().anyMatch(member -> member.ts() > 0)) {
                    addSighting(group, group.members().getFirst());
                }
            }
        } else if (!sound.isEmpty()) {
            addStars(sound, tenants.apply(sound.getFirst().tenant));
        }
    }

    private void addStars(List<OldProfile> some, Destination tenant) {
        List<List<String>> asked = some.stream()
                .map(group -> tenant.wasEmpty() ? anchorIfOutlived(group) : groups.identifiersOf(group))
                .toList();
        Map<String, Profile> profiles =
                tenant.profilesOf(asked.stream().flatMap(List::stream).toList(), false);
        var partings = new Partings(asked, profiles, tenant);
        Map<String, List<String>> held = some.stream()
                .filter(group -> mayTryAgain(group, profiles))
                .map(group -> group.members().getFirst().text())
                .distinct()
                .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, anchor -> Map.entry(anchor, tenant.heldWith(anchor))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        for (OldProfile group : some) {
            new Star(
                            group,
                            profiles,
                            partings,
                            held.getOrDefault(group.members().getFirst().text(), List.of()))
                    .addAll();
        }
    }

    /** Only a horizon can make the earliest time of a pair later than its mark. */
    private static boolean mayTryAgain(OldProfile group, Map<String, Profile> profiles) {
        Member anchor = group.members().getFirst();
        Profile own = profiles.get(anchor.text());
        return own != null
                && group.members().stream().anyMatch(member -> {
                    Profile its = profiles.get(member.text());
                    return its != null
                            && !its.profileId().equals(own.profileId())
                            && Math.max(group.cutOffOf(member), group.cutOffOf(anchor)) > 0;
                });
    }

    private static List<String> anchorIfOutlived(OldProfile group) {
        Member anchor = group.members().getFirst();
        return group.members().stream().anyMatch(member -> member.ts() > anchor.ts())
                ? List.of(anchor.text())
                : List.of();
    }

    private final class Star {
        private final OldProfile group;
        private final Member anchor;
        private final Map<String, Profile> profiles;
        private final Partings partings;
        private final List<String> heldWithAnchor;
        private final @Nullable Profile own;

        /** The IDs of the tenant's profiles that the star may merge. */
        private final Set<String> joined = new HashSet<>();

        Star(OldProfile group, Map<String, Profile> profiles, Partings partings, List<String> heldWithAnchor) {
            this.heldWithAnchor = heldWithAnchor;
            this.group = group;
            this.profiles = profiles;
            this.partings = partings;
            anchor = group.members().getFirst();
            own = profiles.get(anchor.text());
            if (own != null) {
                joined.add(own.profileId());
            }
        }

        void addAll() {
            String alias = groups.aliasOf(group);
            if (alias != null) {
                addAlias(alias);
            } else if (anchor.ts() <= 0 && group.members().size() == 1) {
                addSighting(group, anchor);
            }
            group.members().subList(1, group.members().size()).forEach(this::add);
            // The cluster says why it leaves these out.
            group.unusable().forEach(member -> addPair(member, member.text(), anchor.ts()));
        }

        private void addAlias(String alias) {
            Profile its = profiles.get(alias);
            if (its != null && (isOwn(its) || partings.part(its.profileId(), joined))) {
                addSighting(group, anchor);
            } else {
                long cutOff = group.terms.cutOffs().getOrDefault(Person.typeOf(alias), 0L);
                addPair(anchor, alias, earliest(anchor, cutOff));
            }
        }

        private void add(Member member) {
            Profile its = profiles.get(member.text());
            if (its != null && !joined.contains(its.profileId()) && partings.part(its.profileId(), joined)) {
                addSighting(group, member);
                return;
            }
            if (its == null || isVouchedFor(member)) {
                // An anchor that the tenant lacks may be erased, and only a later time than its own could bring it
                // back.
                addPair(member, member.text(), own != null ? member.ts() : Math.min(member.ts(), anchor.ts()));
            } else if (isOwn(its) || heldWithAnchor.contains(member.text())) {
                addSighting(group, member);
            } else {
                addPair(member, member.text(), earliest(member, group.cutOffOf(member)));
                if (member.ts() > 0) {
                    addLink(group, member, Event.link(member.ts(), member.text()), true);
                }
            }
            if (its != null) {
                joined.add(its.profileId());
            }
        }

        private boolean isOwn(Profile profile) {
            return own != null && own.profileId().equals(profile.profileId());
        }

        private boolean isVouchedFor(Member member) {
            Identifier identifier = Objects.requireNonNull(member.identifier());
            return isConfirmed && (identifier.countsAs() == Kind.EMAIL || identifier.countsAs() == Kind.PHONE);
        }

        /** Such a time links a new pair, but is no news to one that has been judged. */
        private long earliest(Member source, long cutOff) {
            long latest = own != null ? source.ts() : Math.min(source.ts(), anchor.ts());
            return Math.min(latest, Math.max(cutOff, group.cutOffOf(anchor)));
        }

        private void addPair(Member source, String other, long ts) {
            // A first confirmation is news at any time, and the user has vouched for no browser or alias.
            boolean confirms = isConfirmed
                    && !source.equals(anchor)
                    && source.identifier() != null
                    && group.standingOf(source).isAbove(Standing.BROWSER);
            var link = new Event("link", null, ts, List.of(anchor.text(), other), confirms ? Boolean.TRUE : null);
            addLink(group, source, ts > 0 ? link.asUnsure() : link, false);
        }
    }

    private void addSighting(OldProfile group, Member member) {
        addLink(group, member, Event.link(member.ts(), member.text()), false);
    }

    private void addLink(OldProfile group, Member source, Event link, boolean isAddition) {
        rows.add(new Placed(source.part(), new Row.Link(source.line(), group.tenant, link), isAddition));
    }
}
