/** A tenant at one position, in an archive: taking it while writes go on, and loading it into a stand-in. */
package io.idgraph.backup.snapshot;
