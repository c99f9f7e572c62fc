# More epochs skipped the smaller clusters

Found by an independent test of the connectors, run by a model: `clients-more-epochs-skip-small-clusters`.

**How it showed.** A job went from one epoch to four with `from_job`. Only the largest clusters got more, so a true 0.60 became 0.86.

**Cause.** A smaller cluster is saved as a whole report, which the new job took for complete.

**Fix.** `run` leaves such shards out of what it takes over, and runs them afresh. It cannot add to them, since a whole report does not list its rollouts.

**Cost.** Their earlier epochs are paid for again.

**Test.** `test_more_epochs_reach_the_clusters_of_every_size`.
