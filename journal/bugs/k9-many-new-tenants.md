# Thousands of tenants made at once did not hang the control leader

- **Found by** the developers, on 1,000 machines, before 0.3.0 batched these calls.
- **Tried again** on three real nodes, twice: 990 clients made 7,920 tenants in 17 and 21 seconds. Every call got 200 within 3 seconds, every tenant was listed, and no node stopped. The three looks at the status meanwhile showed a leader and all nodes up.
- **Not tried:** a large cluster, where the first hang was seen. Nothing was changed.
