# A suspended machine scored zero

Found by an independent test of the workers, run by a model: `clients-paused-worker-scores-zero`.

**How it showed.** A worker and its children stood still for 10 s, under a limit of 8 s. Every running rollout got `score_on_timeout`, though each passes after 3 s of work.

**Cause.** Time limits went by the clock, and a worker that saw its own pause waited only a quarter of a second more.

**Fix.** While a limit runs, a worker looks at its clock each second, and moves the limits on by any gap of over 2 s.
The scheduler's own limits go by a draw's age, which includes the pause. So a draw that it stops gets no declared score if its worker had fallen silent meanwhile.

**Cost.** Under a learnt limit, a draw that truly hangs while its worker is cut off is listed as lost, and runs again.

**Tests.** `test_a_long_pause_uses_up_no_time_limit` and `test_a_draw_whose_worker_fell_silent_may_have_been_paused_and_gets_no_declared_score`.
