# A live run was carried on with other pictures or answers

**Found by** an independent test of files and connectors, run by a model: `files3-inspect-resume-other-images`.

**How it showed.** A classification task was resumed in another order, so ten pictures counted twice: 1.00 for 0.5.

**Cause.** The fingerprint of the samples had only their texts and choices.

**Fix.** A second one has the right choices, and the media where the texts repeat. A path counts by its last part, since workers keep files in different places. Older jobs lack it, and go on.

**Test:** `tests/formats/test_inspect_live.py`.
