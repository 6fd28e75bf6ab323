package io.idgraph.connectors.file;

import io.idgraph.graph.profile.Standing;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares each of a tenant's groups with all the others. A catch-all stands out by the form of its name or by its size,
 * and under a wrong column, such as the country, most rows lie in groups that are no one person.
 */
final class GroupSurvey {
    /** Groups that are alike in some way are a kind of their own once there are more than this. */
    private static final int FEW = 10;

    /** A table with more forms of names has no usual one. */
    private static final int FORMS_MAX = 1_000;

    /** This many browsers are hardly one visitor's, unless a login or an email ties them together. */
    private static final int CROWD_MIN = 20;

    /** The same under a name without a digit. */
    private static final int CROWD_OF_A_WORD_MIN = 5;

    /** Fewer identifiers are common, whatever the other groups have. */
    private static final int LARGE_MIN = 4;

    /** People's sizes have a long tail, but hardly ever a step of this factor. */
    private static final int GAP = 10;

    private static final Pattern NUMBER =
            Pattern.compile("\\p{XDigit}{4,}|\\p{XDigit}*\\d\\p{XDigit}*|(?<!\\p{L})\\p{XDigit}+$");

    /** The form of all addresses and random IDs. */
    private static final String UNFORMED = "";

    private record Large(long size, boolean isCrowd, boolean isBelieved) {}

    private final CatchAllNames names = new CatchAllNames();
    private final Map<String, Long> byForm = new HashMap<>();
    private final Map<Integer, Long> randomByLength = new HashMap<>();
    private final Long2LongAVLTreeMap bySize = new Long2LongAVLTreeMap();

    /** The largest first. */
    private final List<Large> largest = new ArrayList<>();

    private long groups;
    private long identifiers;
    private long inCrowds;
    private String crowd = "";
    private long crowdSize;

    private long oddlyNamed;
    private boolean hasOneForm;
    private long usualSizeMax;
    private long outsizedFrom = Long.MAX_VALUE;

    /** For each row, before any group is noted. */
    void noteName(String name) {
        names.note(name);
    }

    void note(OldProfile group) {
        long size = group.size();
        if (size == 0 || names.include(group.name)) {
            return;
        }
        groups++;
        identifiers += size;
        bySize.addTo(size, 1);
        if (byForm.size() < FORMS_MAX) {
            String form = formOf(group.name);
            byForm.merge(form, 1L, Long::sum);
            if (form.equals(UNFORMED) && !group.name.contains("@")) {
                randomByLength.merge(group.name.length(), 1L, Long::sum);
            }
        }
        boolean hasExcess = group.excess() != null;
        boolean isCrowd = hasExcess
                || (size >= (CatchAllNames.hasDigit(group.name) ? CROWD_MIN : CROWD_OF_A_WORD_MIN)
                        && group.members().stream()
                                .noneMatch(member -> group.standingOf(member).isAbove(Standing.WEAK)));
        if (isCrowd) {
            inCrowds += size;
            crowd = size > crowdSize ? group.name : crowd;
            crowdSize = Math.max(size, crowdSize);
        }
        if (largest.size() <= FEW || size > largest.getLast().size) {
            largest.add(new Large(size, isCrowd, group.hasLogin() && !hasExcess));
            largest.sort(Comparator.comparingLong(Large::size).reversed());
            largest.subList(Math.min(FEW + 1, largest.size()), largest.size()).clear();
        }
    }

    /** Once all groups have been noted. */
    void finish() {
        oddlyNamed = byForm.size() == FORMS_MAX
                ? groups
                : byForm.values().stream()
                        .mapToLong(count -> count <= FEW ? count : 0)
                        .sum();
        hasOneForm = oddlyNamed <= FEW
                && byForm.entrySet().stream()
                        .anyMatch(form -> form.getKey().contains("0") && form.getValue() + oddlyNamed == groups);
        long smaller = 0;
        for (var sized : bySize.long2LongEntrySet()) {
            if (FEW * smaller < (FEW - 1) * groups) {
                usualSizeMax = sized.getLongKey();
                smaller += sized.getLongValue();
            }
        }
        for (int i = 1; i < largest.size() && groups - i >= FEW; i++) {
            if (largest.get(i - 1).size >= Math.max(CROWD_MIN, GAP * largest.get(i).size)) {
                outsizedFrom = largest.get(i - 1).size;
            }
        }
        // These are left out one by one, and say nothing about the column.
        for (Large group : largest) {
            if (group.size >= outsizedFrom && !group.isBelieved) {
                identifiers -= group.size;
                inCrowds -= group.isCrowd ? group.size : 0;
            }
        }
    }

    @Nullable
    String signOfCatchAll(OldProfile group) {
        if (names.include(group.name) || isOddlyNamed(group)) {
            return "is named like a catch-all for strangers (if that is a true ID, import such groups by themselves, if need be with a prefix such as p1-)";
        }
        return group.size() >= outsizedFrom && !group.hasLogin()
                ? "is far larger than the others, like a catch-all for strangers (if it is one person, import it by itself)"
                : null;
    }

    Optional<String> objectionTo(String column) {
        if (inCrowds < 2 * CROWD_MIN || 2 * inCrowds <= identifiers) {
            return Optional.empty();
        }
        return Optional.of(
                ("The column \"%1$s\" does not seem to name people: most identifiers lie in groups too large for"
                                + " one, such as \"%2$s\" with %3$d. Group by another column, or add --accept '%1$s' if it is right.")
                        .formatted(column, crowd, crowdSize));
    }

    /** A rare form may be a second kind of ID, unless its group is large, or it lacks the number that all others have. */
    private boolean isOddlyNamed(OldProfile group) {
        if (oddlyNamed == 0 || FEW * oddlyNamed > groups) {
            return false;
        }
        // Some of many random IDs look like words by chance.
        if (randomByLength.getOrDefault(group.name.length(), 0L) > FEW) {
            return false;
        }
        boolean isSuspect = (group.size() >= LARGE_MIN && group.size() > usualSizeMax)
                || (hasOneForm && !CatchAllNames.hasDigit(group.name));
        String form = isSuspect ? formOf(group.name) : UNFORMED;
        return !form.equals(UNFORMED) && byForm.getOrDefault(form, 0L) <= FEW;
    }

    /** The name with a zero for each number, as in {@code CUST-0}. */
    private static String formOf(String name) {
        return CatchAllNames.isAddressOrRandom(name)
                ? UNFORMED
                : NUMBER.matcher(name).replaceAll("0");
    }
}
