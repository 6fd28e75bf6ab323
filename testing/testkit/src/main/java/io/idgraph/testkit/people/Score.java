package io.idgraph.testkit.people;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How well profiles match a shop's customers, in percent of those who have given a login or an email.
 *
 * @param merged who share a profile with somebody else's login or email
 * @param split whose own logins and emails lie in several profiles
 * @param wrongPhone who share a profile with somebody else's phone
 */
public record Score(double merged, double split, double wrongPhone) {
    /** Scores all of a tenant's profiles, each given by its members. */
    public static Score of(ShopYear shop, List<List<String>> profiles) {
        var known = new BitSet();
        var merged = new BitSet();
        var split = new BitSet();
        var wrongPhone = new BitSet();
        for (List<String> members : profiles) {
            List<Integer> owners = peopleOf(members, shop::ownerOf);
            List<Integer> callers = peopleOf(members, shop::ownerOfPhone);
            for (int owner : owners) {
                if (owner < shop.people()) {
                    merged.set(owner, merged.get(owner) || owners.size() > 1);
                    split.set(owner, known.get(owner));
                    wrongPhone.set(
                            owner, wrongPhone.get(owner) || callers.stream().anyMatch(other -> other != owner));
                    known.set(owner);
                }
            }
        }
        double percent = 100.0 / known.cardinality();
        return new Score(
                percent * merged.cardinality(), percent * split.cardinality(), percent * wrongPhone.cardinality());
    }

    private static List<Integer> peopleOf(List<String> members, Function<String, @Nullable Integer> ownerOf) {
        return members.stream().map(ownerOf).filter(Objects::nonNull).distinct().toList();
    }
}
