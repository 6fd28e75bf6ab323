# The brief at full size: where the time goes

**The question,** written before the machines were taken. With 3 billion identifiers in 2,400 tenants and TLS, how long does the backfill take beside the least that the hardware needs, and
where does the rest go? Do the machines then take 1.5 million events and 200,000 lookups a second within the waits, and lose nothing when the largest tenant's leader is destroyed?
One machine cannot say, since three copies of that data are over 800 GB. Disk decides the size: a machine has 24 GB free, so it takes 96. A few machines first try the scripts, and about 20
rehearse the largest tenant, whose one thread should set the backfill's time.
