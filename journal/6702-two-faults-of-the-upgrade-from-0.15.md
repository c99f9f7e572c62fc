# Two faults of the upgrade from 0.15

An independent test of the operator's tools, run by a model, found both on 0.16.0. Neither is fixed. Their [tests](../tests/known_issues/test_from_0_15.py) are expected to fail.

## A redone rollout repeats its attempt

The script is `admin-upgrade-repeats-attempt`. A score of 0.15 is a sent row, which a redo drops. The leader then finds no row, and runs attempt 0 again. No score is affected, but a transcript that is named by its attempt is overwritten.

Two cures were thought through, and neither was built.

- A denied row in place of the dropped one would do for single rollouts, but not for whole reports. It would also change the digest of a job that 0.16 had sealed after a redo, when its log is replayed.
- A first number for each job's fresh draws, above any of 0.15's, would do for both. All that takes draw 0 for a first draw must then be checked. This is the one to try.

## The SDK of 0.15 cannot read a budget's close or a bare rate

The script is `admin-old-sdk-cannot-read-budget-or-rate`. The SDKs of 0.15 and 0.16 send no word of their release, and need different answers. That of 0.16 is promised `closed_by: "budget"`, which stored results have already.
Its `limits` command finds a bare rate by the null that 0.15 cannot read. So any answer breaks one of the two.
