# The brief at full size, on 0.6.0

**The question,** written before the machines were taken. [The first full-size run](full-size.md) gave up 14% of the peak's events, and did not recover from its fault.
With 3 billion identifiers in 2,400 tenants and TLS, does 0.6.0 take 1.5 million events and 200,000 lookups a second for 15 minutes within the waits? If not, which rate does it keep them at, and
where does the time go? When the largest tenant's leader is destroyed, do writes resume within 2 s, with nothing given up or lost? One machine cannot say, since three copies of that data are over 800 GB.
The smallest cluster that holds them has about 96 machines of 4 cores. [One cell](rehearsal.md#the-second-rehearsal) is tried first, to choose the settings.
