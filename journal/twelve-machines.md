# The brief's peak on twelve machines

**The question.** Do twelve machines of 8 cores take 1.5 million events and 200,000 lookups a second, with TLS, on 500 million identifiers, and go on when one is destroyed?
One machine cannot say. Three copies of that data need over 130 GB, and the nodes alone have three times its cores. Three nodes of 8 cores saved 985,000 events a second there,
but each held every shard, so no request was split twelve ways, and nothing could be rebuilt.
