package io.idgraph.backup.archive;

import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names of an archive's objects. None is ever overwritten. A number has 16 hex digits, so names sort as numbers do.
 *
 * <pre>
 * eras/ERA                                   claimed by a restore before it serves
 * eras/forks/CLUSTER-OBJECTS-ERA             the tenants that it made from a folder with that many log objects
 * CLUSTER/claim                              written by `backup set`
 * CLUSTER/closed                             the cluster went on without this archive
 * CLUSTER/succeeded                          so did one that was restored from it. A running cluster deletes this
 *     ...-CLUSTER                            the folder of that one in its own archive, if it had one at the restore
 * CLUSTER/next                               the setting that followed, once it was committed. A running cluster deletes this
 * CLUSTER/damage                             what a check found
 * CLUSTER/drafts/, CLUSTER/.draft-*          a bucket's or a directory's uploads that have not ended
 * CLUSTER/extents/OBJECTS-MILLIS-NONCE       each shard's count of log objects, and a bound on pruning. Each replaces the one before
 * CLUSTER/extents/kept                       there has been one, so there must be one, and its bound holds
 * CLUSTER/rivals/CLUSTER                     one that began while this one, or a forebear, was still writing
 * CLUSTER/registers/VERSION-COPY             tenants' names, keys and revocations, at a version of the catalog
 * CLUSTER/removals/LINEAGE/POSITION-KIND-NONCE  a tenant's horizons, and the floors that changed up to a position
 *     ...-AFTER-INDEX                        from the second level: since which position, and after how many parts
 * CLUSTER/tenants/LINEAGE/SNAPSHOT/PART      a snapshot's parts
 * CLUSTER/tenants/LINEAGE/SNAPSHOT.POSITION  its manifest, written last
 * CLUSTER/log/SHARD/...                      committed log records
 * </pre>
 */
public final class ArchivePaths {
    public static final String ERAS = "eras/";
    static final String FORKS = ERAS + "forks/";

    private static final Pattern NUMBER = Pattern.compile("[0-9a-f]{16}/?");
    private static final Pattern PART = Pattern.compile("([0-9a-f]{16})/tenants/([0-9a-f]{16})/([^/]+)/.+");

    private ArchivePaths() {}

    public static String era(long era) {
        return ERAS + number(era);
    }

    static String folder(long cluster) {
        return number(cluster) + "/";
    }

    public static String claim(long cluster) {
        return number(cluster) + "/claim";
    }

    static boolean isClaim(String name) {
        return clusterOf(name).stream().anyMatch(cluster -> name.equals(claim(cluster)));
    }

    /** In whose folder an object or a folder lies. */
    static OptionalLong clusterOf(String name) {
        return numbersAmong(List.of(name.substring(0, name.indexOf('/') + 1))).stream()
                .mapToLong(Long::longValue)
                .findFirst();
    }

    public static String closed(long cluster) {
        return number(cluster) + "/closed";
    }

    public static String next(long cluster) {
        return number(cluster) + "/next";
    }

    public static String succeeded(long cluster) {
        return number(cluster) + "/succeeded";
    }

    /** Signed, so that its heir knows it for its own. */
    public static String succeeded(long cluster, long heir) {
        return succeeded(cluster) + "-" + number(heir);
    }

    static String extents(long cluster) {
        return number(cluster) + "/extents/";
    }

    public static String damage(long cluster) {
        return number(cluster) + "/damage";
    }

    public static String registers(long cluster) {
        return number(cluster) + "/registers/";
    }

    public static String register(long cluster, long version, long copy) {
        return registers(cluster) + number(version) + "-" + number(copy);
    }

    static boolean isRegister(String child) {
        return child.matches("[0-9a-f]{16}-[0-9a-f]{16}");
    }

    public static String rivals(long cluster) {
        return number(cluster) + "/rivals/";
    }

    public static String removals(long cluster) {
        return number(cluster) + "/removals/";
    }

    public static String removals(long cluster, long lineage) {
        return removals(cluster) + number(lineage) + "/";
    }

    public static String tenants(long cluster) {
        return number(cluster) + "/tenants/";
    }

    public static String tenant(long cluster, long lineage) {
        return tenants(cluster) + number(lineage) + "/";
    }

    public static String parts(SnapshotId snapshot) {
        return tenant(snapshot.cluster(), snapshot.lineage()) + snapshot.name() + "/";
    }

    /** Empty for any other name. */
    public static Optional<SnapshotId> snapshotOfPart(String name) {
        Matcher parts = PART.matcher(name);
        return parts.matches()
                ? SnapshotId.parse(
                        HexFormat.fromHexDigitsToLong(parts.group(1)),
                        HexFormat.fromHexDigitsToLong(parts.group(2)),
                        parts.group(3))
                : Optional.empty();
    }

    public static String manifest(SavedSnapshot snapshot) {
        SnapshotId id = snapshot.id();
        return tenant(id.cluster(), id.lineage()) + id.name() + "." + number(snapshot.position());
    }

    public static String logs(long cluster) {
        return number(cluster) + "/log/";
    }

    public static String log(long cluster, int shard) {
        return logs(cluster) + number(shard) + "/";
    }

    public static String number(long number) {
        return HexFormat.of().toHexDigits(number);
    }

    /** Those of a folder's children that are named by a number. Others may have put files there too. */
    public static List<Long> numbersAmong(List<String> children) {
        return children.stream()
                .filter(NUMBER.asMatchPredicate())
                .map(child -> HexFormat.fromHexDigitsToLong(child, 0, 16))
                .toList();
    }
}
