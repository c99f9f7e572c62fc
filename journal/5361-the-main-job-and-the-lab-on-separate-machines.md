# The main job and the lab on separate machines

## The question

One machine of 32 cores has run the main job's full rate on real workers, and its full size only on stand-ins: 600 workers are 1,200 processes.
It also hides TLS, a real network, and disks that are not shared. So:

1. Do three machines of four cores carry the main job at full size, on real workers, through a loss of power at the leader? Where does the time go?
2. Do they carry the whole lab through its lost zone, with every gate?

The smallest cluster for the first is three nodes of four cores and five machines of eight for the workers, as in [5000](5000-where-the-time-went-in-0-15.md). The second needs one of those five.

The first lab showed stalls, and its load was short of cores. So a third question went to one machine of 32 cores, which is how the targets are stated (three nodes on 12 cores):

3. With those stalls fixed, what holds back the whole lab's latency, and what do its nodes spend their time on?
