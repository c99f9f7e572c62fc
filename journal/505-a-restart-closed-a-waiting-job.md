# A restart closed a job that waited for reruns

Script: `review-restart-closes-redone-job`. Found by an independent test of the code by reading, run by a model.

**How it showed.** After a rolling restart, an `auto` job closed before its first rerun. With one node restarted, it was sealed twice a second for ever.

**Cause.** A live replica left out the reports that it held when a map phase began. A recovered one counted them as arrivals.

**Fix.** The decision that begins a phase stores how many reports it begins with (`RedoDecision.kept`, `Entry.taken_over`), and every replica counts from
there. For older decisions the rows' generations and stamps tell. Counting only reports of the new generation was rejected: a job whose bad worker is
redone and never rerun would wait for its deadline. A replica that others overrule also waits twice as long each time.

**Test.** `tests/reducer/test_generations.py`.
