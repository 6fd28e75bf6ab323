package io.idgraph.testkit.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The members and the components of their linked pairs, with owners, IDs, redirects and versions. It judges nothing. */
final class Profiles {
    private final Map<String, Member> membersByKey = new HashMap<>();
    private final Map<Long, Profile> live = new HashMap<>();
    private final Map<Long, Member> ownersOfRetiredIds = new HashMap<>();
    private long nextId = 1;
    private long births;
    private Policy policy = Policy.DEFAULT;

    private long position;
    private NetEffect effect = new NetEffect();

    /** Another member may own a profile from now on, under the same ID. */
    void follow(Policy next) {
        boolean ranksAnew = !next.weakTypes().equals(policy.weakTypes());
        policy = next;
        for (Profile profile : ranksAnew ? live.values() : List.<Profile>of()) {
            profile.all.forEach(member -> member.follow(policy));
            profile.owner = Collections.min(profile.all, Member.OWNER_FIRST);
            profile.heir = profile.owner;
        }
    }

    void beginEvent(long eventPosition) {
        position = eventPosition;
        effect = new NetEffect();
    }

    /** An ID follows its owner, so a new owner gets a new one. Only a browser passes its ID on. */
    void settleIds(List<Member> named) {
        for (Member member : named) {
            Profile profile = member.profile;
            Member heir = profile.heir;
            if (heir != null && !heir.equals(profile.owner) && !heir.isBrowser()) {
                retire(profile);
                profile.id = nextId++;
                live.put(profile.id, profile);
            }
            profile.heir = profile.owner;
        }
    }

    List<Change<Long>> changesOfEvent() {
        return effect.changes(position);
    }

    @Nullable
    Member find(String key) {
        return membersByKey.get(key);
    }

    @Nullable
    Profile findById(long id) {
        Member owner = ownersOfRetiredIds.get(id);
        if (owner == null) {
            return live.get(id);
        }
        return owner.removed ? null : owner.profile;
    }

    Collection<Profile> all() {
        return live.values();
    }

    int identifierCount() {
        return membersByKey.size();
    }

    /** Creates the member, or gives one that was known by its hash its address. */
    Member see(String key, String name, boolean isAlias) {
        Member member = membersByKey.get(key);
        if (member == null) {
            member = new Member(key, name, isAlias, births++, nextId++, position);
            member.follow(policy);
            member.profile.add(member);
            membersByKey.put(key, member);
            live.put(member.profile.id, member.profile);
            effect.created(member);
        } else if (!member.name.equals(name)) {
            effect.respelt(member);
            member.name = name;
            member.profile.version = position;
        }
        return member;
    }

    void connect(Claim claim) {
        Profile a = claim.first.profile;
        Profile b = claim.second.profile;
        claim.linked = true;
        a.linkedPairs++;
        if (a.id == b.id) {
            return;
        }
        boolean aSurvives =
                (a.heir == null || b.heir == null) ? b.heir == null : Member.OWNER_FIRST.compare(a.heir, b.heir) < 0;
        merge(aSurvives ? a : b, aSurvives ? b : a);
    }

    /**
     * Takes the links away, then works out from nothing what is left of each profile that lost one. Returns the members
     * of those that split, if more than aliases left, but for the aliases that are now alone.
     */
    List<Member> disconnect(Collection<Claim> links) {
        var damaged = new LinkedHashSet<Profile>();
        for (Claim link : links) {
            link.linked = false;
            damaged.add(link.first.profile);
        }
        var split = new ArrayList<Member>();
        for (Profile old : damaged) {
            rebuild(old);
            List<Member> rest = old.all.stream()
                    .filter(member -> member.profile.all.size() > member.profile.aliases)
                    .toList();
            if (old.owner.profile.all.size() < rest.size()) {
                split.addAll(rest);
            }
        }
        return split;
    }

    /** Their pairs must have been deleted. */
    void remove(Collection<Member> leaving) {
        for (Member member : leaving) {
            member.removed = true;
            membersByKey.remove(member.key);
        }
        for (Profile old :
                leaving.stream().map(member -> member.profile).distinct().toList()) {
            live.remove(old.id);
            List<Member> rest = old.all.stream()
                    .filter(member -> !member.removed)
                    .sorted(Member.OWNER_FIRST)
                    .toList();
            for (Member member : rest) {
                if (Objects.equals(member.profile, old)) {
                    boolean inherits = member.equals(rest.getFirst()) && member.ownerClass() == old.owner.ownerClass();
                    install(inherits ? old.id : nextId++, reachableFrom(member).keySet(), position);
                }
            }
            effect.lostMembers(old);
        }
    }

    /** Flood fill: everything that linked pairs lead to, with its distance in pairs. */
    static Map<Member, Integer> reachableFrom(Member start) {
        var distances = new LinkedHashMap<Member, Integer>();
        distances.put(start, 0);
        var frontier = new ArrayDeque<>(List.of(start));
        for (Member next = frontier.poll(); next != null; next = frontier.poll()) {
            int distance = distances.getOrDefault(next, 0) + 1;
            next.claims.forEach((neighbour, claim) -> {
                if (claim.linked && distances.putIfAbsent(neighbour, distance) == null) {
                    frontier.add(neighbour);
                }
            });
        }
        return distances;
    }

    private void merge(Profile survivor, Profile absorbed) {
        boolean wasMatched = hasLoginAndEmail(survivor);
        retire(absorbed);
        absorbed.all.forEach(survivor::add);
        survivor.linkedPairs += absorbed.linkedPairs;
        survivor.version = position;
        if (hasLoginAndEmail(survivor)) {
            for (Member member : wasMatched ? absorbed.all : survivor.all) {
                if (member.match == null && member.isLoginOrEmail()) {
                    member.match = member.is("login") ? survivor.oldestEmail : survivor.oldestLogin;
                }
            }
        }
    }

    private static boolean hasLoginAndEmail(Profile profile) {
        return profile.oldestLogin != null && profile.oldestEmail != null;
    }

    private void retire(Profile profile) {
        live.remove(profile.id);
        // Nobody can have seen the ID of a profile that lasted less than one event.
        if (profile.heir != null) {
            ownersOfRetiredIds.put(profile.id, profile.heir);
            effect.leave(profile.all, profile.id);
        }
    }

    private void rebuild(Profile old) {
        Set<Member> kept = reachableFrom(old.owner).keySet();
        install(old.id, kept, kept.size() == old.all.size() ? old.version : position);
        for (Member member : old.all) {
            if (Objects.equals(member.profile, old)) {
                Set<Member> piece = reachableFrom(member).keySet();
                install(nextId++, piece, position);
                effect.splitOff(piece, old.id);
            }
        }
    }

    private void install(long id, Set<Member> members, long version) {
        var profile = new Profile(id, Collections.min(members, Member.OWNER_FIRST), version);
        members.forEach(profile::add);
        profile.heir = profile.owner;
        profile.linkedPairs =
                members.stream().mapToInt(member -> member.links().size()).sum() / 2;
        live.put(id, profile);
    }
}
