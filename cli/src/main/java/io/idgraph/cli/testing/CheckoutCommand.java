package io.idgraph.cli.testing;

import java.util.concurrent.Callable;

/** A command for developers. It is found as a service, since the release archive leaves out its jar. */
public interface CheckoutCommand extends Callable<Integer> {}
