package io.idgraph.checks.faults;

import java.io.IOException;
import java.util.Locale;

/** What the fault runner can do to a cluster. Those from {@link #GROW} on leave it with more than three nodes. */
public enum Fault {
    KILL,
    KILL_ALL,
    RESTART_WITH_ONE_AWAY,
    PAUSE,
    CUT_OFF,
    CUT_ONE_WAY,
    CUT_ONE_LINK,
    NARROW_LINKS,
    STARVE,
    EMPTY_DISK,
    DAMAGED_DISK,
    OLD_DISK,
    EMPTY_DISK_MEETS_LAGGARD,
    OLD_DISK_MEETS_LAGGARD,
    SNAPSHOT_MEETS_LAGGARD,
    SPREAD_TENANTS,
    GROW,
    CONTROL_DOWN,
    REBUILD,
    DECOMMISSION;

    void inflict(Stage stage) throws IOException {
        switch (this) {
            case KILL -> Outages.kill(stage);
            case KILL_ALL -> Outages.killAll(stage);
            case RESTART_WITH_ONE_AWAY -> Outages.restartWithOneAway(stage);
            case PAUSE -> Outages.pause(stage);
            case CUT_OFF -> Outages.cutOff(stage);
            case CUT_ONE_WAY -> Outages.cutOneWay(stage);
            case CUT_ONE_LINK -> Outages.cutOneLink(stage);
            case NARROW_LINKS -> Outages.narrowLinks(stage);
            case STARVE -> Outages.starve(stage);
            case EMPTY_DISK -> Outages.emptyDisk(stage);
            case DAMAGED_DISK -> Outages.damagedDisk(stage);
            case OLD_DISK -> Outages.oldDisk(stage);
            case EMPTY_DISK_MEETS_LAGGARD -> Outages.emptyDiskMeetsLaggard(stage);
            case OLD_DISK_MEETS_LAGGARD -> Outages.oldDiskMeetsLaggard(stage);
            case SNAPSHOT_MEETS_LAGGARD -> Outages.snapshotMeetsLaggard(stage);
            case SPREAD_TENANTS -> Reshapes.spreadTenants(stage);
            case GROW -> Reshapes.grow(stage);
            case CONTROL_DOWN -> Reshapes.controlDown(stage);
            case REBUILD -> Reshapes.rebuild(stage);
            case DECOMMISSION -> Reshapes.decommission(stage);
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
