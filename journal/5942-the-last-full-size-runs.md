# The last full-size runs of 0.16

## The questions

These need 32 cores that run nothing else, so one borrowed machine of that size:

1. Does the highest rate hold for 300 s with flat memory? It has been held only for 20.
2. What do the changes to a takeover gain in the whole lab, and after a restart of all nodes?

These need separate machines, as [before](5660-the-limits-on-a-quiet-machine.md):

3. What is the lab's latency now on three machines of four cores, with TLS, when its leader's machine is lost?
4. Where does the main job's time go now, with 600 real workers on 24 machines and a lost leader?
5. That lab came out worse than the one before. Is that the code, the machines, or the closer faults? Two clusters of three run the old and the new code side by side, and then swap.
