/** The control group's state machine, and what its leader does with heartbeats and requests. */
package io.idgraph.control.leader;
