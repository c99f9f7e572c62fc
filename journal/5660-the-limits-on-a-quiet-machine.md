# The limits, on a quiet machine

## The questions

The whole lab needs 30 cores to itself, and no smaller run has shown its stalls ([5362](5362-a-conviction-stalled-the-lab.md)). One borrowed machine of 32 cores is the least that answers these:

1. Why does the lab fall from 24,000 to 18,000 draws a second after its zone is lost, and what do its leader and its replicas spend their time on?
2. Does it hold for ten minutes and drain, and what do its slowest jobs wait for?
3. What is the highest rate that 12 cores carry?

Two more need separate machines:

4. Does the lab hold for ten minutes and drain on three machines of four cores, with TLS, when its leader's machine is lost? Its load needs four of eight cores.
5. Does the main job keep its time when its 600 workers are on many small machines, zones are 2 ms apart, and the leader loses power at the peak? 24 machines of two cores are the fewest that hold those workers.
