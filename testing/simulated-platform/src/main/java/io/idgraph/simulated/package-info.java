/** A platform that runs on one seed and can fail: machines, drives, clocks and a network. */
package io.idgraph.simulated;
