/** The simulated cluster: its nodes, their logs, and what is observed of them. */
package io.idgraph.simulator.run;
