package io.idgraph.simulated;

import io.idgraph.platform.Network.Lane;

/** A message on its way between two machines. */
public record Message(String from, String to, Lane lane, byte[] bytes) {}
