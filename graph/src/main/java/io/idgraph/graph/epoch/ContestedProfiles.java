package io.idgraph.graph.epoch;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/** The profiles in which a repeat cannot stay settled: those that recent epochs reshaped, and those that drafts read. */
public final class ContestedProfiles {

    private final List<WriteSetIndex> written;
    private final List<LongSet> read;
    private final KeyFilter filter;

    /** The sets are those of {@link EpochPlan#profilesRead}. */
    public ContestedProfiles(List<WriteSetIndex> written, List<LongSet> read) {
        this.written = written;
        this.read = read;
        int keys = written.stream().mapToInt(epoch -> epoch.replaced.size()).sum()
                + read.stream().mapToInt(LongSet::size).sum();
        filter = new KeyFilter(keys);
        written.forEach(epoch -> epoch.replaced.forEach(filter::add));
        read.forEach(profiles -> profiles.forEach(filter::add));
    }

    boolean contains(long profileKey) {
        return filter.mayContain(profileKey) && isListed(profileKey);
    }

    private boolean isListed(long profileKey) {
        for (WriteSetIndex epoch : written) {
            if (epoch.reshapes(profileKey)) {
                return true;
            }
        }
        for (LongSet profiles : read) {
            if (profiles.contains(profileKey)) {
                return true;
            }
        }
        return false;
    }
}
