/** One profile: its members, linked pairs and holds, as packed bytes and as an object that can be changed. */
package io.idgraph.graph.profile;
