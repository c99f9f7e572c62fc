# Draws that never began had ages

**Found** by an independent test of the promises, run by a model (`record-undelivered-draws-get-ages`).

**How it showed.** A cut link lost some assignments, and a wave took their workers 4 s later. Each listed a `preempted` draw of 3 to 4 s, ten times as long as any real one. One estimate was off by 3.6 standard errors.

**Cause.** A draw was aged for as long as its worker lived, up to 2.5 s past its last news, or further if the worker told of its other attempts. So was a draw that had ended, if its news was lost.

**Fix.** A worker's life counts only until the attempt's news was due. If the worker was heard after that, the draw is aged until the worker last told the job of anything, and has no age if the attempt was never heard of. An earlier host's attempt that its worker never names keeps the age to which that host watched it.

That alone did not pass the script: a host could outlive the cut, and move only after the wave. So its watch now names the attempts that seem never to have arrived, for a later host or a `from_job`. That includes an earlier host's attempts, since a job moves back when the cut heals.

**Left.** If a host with quiet attempts is lost with an assignment, its worker's other news still ages that attempt, since a quiet one is named only when its worker is asked. Entry 4340 mends that.

**Test.** `tests/scheduler/test_ages.py`.
