package io.idgraph.testkit.model;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A live view of one connected component. It is valid until the model takes its next event. */
public final class Profile {
    final List<Member> all = new ArrayList<>(2);
    long id;
    long version;
    int linkedPairs;
    int aliases;
    Member owner;

    /** Its owner before the event under way, or null if that event made it. */
    @Nullable
    Member heir;

    @Nullable
    Member oldestLogin;

    @Nullable
    Member oldestEmail;

    private final Map<String, Integer> countsByType = new HashMap<>(4);

    /** It may also have pairs that are no longer cut. */
    private final List<Claim> cuts = new ArrayList<>();

    Profile(long id, Member owner, long version) {
        this.id = id;
        this.owner = owner;
        this.version = version;
    }

    /** The model's own number for the profile. The system's IDs match these up to a renaming. */
    public long id() {
        return id;
    }

    public long version() {
        return version;
    }

    /** In no particular order. */
    public List<String> members() {
        return new AbstractList<>() {
            @Override
            public String get(int index) {
                return all.get(index).name;
            }

            @Override
            public int size() {
                return all.size();
            }
        };
    }

    /** A hash counts as an email or a phone too. */
    int count(String type) {
        boolean hashesCount = type.equals("email") || type.equals("phone");
        return countsByType.getOrDefault(type, 0) + (hashesCount ? countsByType.getOrDefault(type + "_sha256", 0) : 0);
    }

    /** The oldest login, or else the oldest email. */
    @Nullable
    Member person() {
        return oldestLogin != null ? oldestLogin : oldestEmail;
    }

    Optional<Member> oldestPhone() {
        return count("phone") == 0
                ? Optional.empty()
                : all.stream().filter(member -> member.is("phone")).min(Member.OLDEST_FIRST);
    }

    Stream<String> types() {
        return countsByType.keySet().stream();
    }

    List<Claim> cuts() {
        cuts.removeIf(claim -> !claim.cut);
        return cuts;
    }

    void add(Member member) {
        all.add(member);
        member.profile = this;
        if (member.isAlias) {
            aliases++;
        } else {
            countsByType.merge(Identifiers.typeOf(member.key).intern(), 1, Integer::sum);
        }
        if (Member.OWNER_FIRST.compare(member, owner) < 0) {
            owner = member;
        }
        if (member.is("login") && (oldestLogin == null || member.birth < oldestLogin.birth)) {
            oldestLogin = member;
        }
        if (member.is("email") && (oldestEmail == null || member.birth < oldestEmail.birth)) {
            oldestEmail = member;
        }
        for (Claim claim : member.claims.values()) {
            if (claim.cut) {
                cuts.add(claim);
            }
        }
    }
}
