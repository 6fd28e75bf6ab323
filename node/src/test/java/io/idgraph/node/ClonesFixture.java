package io.idgraph.node;

import io.idgraph.control.api.Levels;
import io.idgraph.simulated.Drive;
import java.util.List;

/** Runs unmarked clones of the cluster on other machines. */
abstract class ClonesFixture extends ColdRestoreFixture {
    final TestCluster clones;

    ClonesFixture(Levels levels) {
        super(levels);
        clones = clusterOf(() -> levels);
    }

    /** The clones have a world of their own, so these folders are carried over. They delete the registers that they stem from. */
    void runClones(List<String> folders, Runnable use) {
        cluster.world.runFor(10_000);
        List<Drive.Image> volumes = backUp();
        var theirs = clones.world.store(ARCHIVE);
        archive.store().copyTo(theirs);
        for (int i = 0; i < volumes.size(); i++) {
            clones.nodeMachines().get(i).losePower();
            clones.nodeMachines().get(i).drive().restore(volumes.get(i), true);
        }
        clones.startStopped();
        clones.world.runFor(10_000);
        use.run();
        clones.world.runFor(10_000);
        theirs.names().stream()
                .filter(name -> folders.stream().noneMatch(name::contains))
                .forEach(theirs::lose);
        archive.store().names().stream()
                .filter(name -> name.contains("/registers/"))
                .forEach(archive.store()::lose);
        theirs.copyTo(archive.store());
    }
}
