# A replace waited for reports that no node had

**Script:** `server6-replace-hangs-after-old-expiry`. **Found by** an independent test of the fix in [1244](1244-expired-reports-held-up-a-replace.md), run by a model.

**How it showed.** Counted reports had expired under an earlier release, or before a backup, and `keep_reports_s` now reached them. The `replace` of a dead node waited for `recover --without`.

**Cause.** Nothing said that they had expired, so the dead node might have had the last copy. Yet it had said that it had none, at every sweep while it lived.

**Fix.** A replica remembers the jobs whose reports every holder lacked, and tells a newcomer that asks for them. They are still asked for, but no silent holder is awaited. That covers reports that were really lost too.

**Rejected unbuilt.** Taking a gap in the segments' numbers for expiry. A move leaves one too, and a wrong guess could let a leaver drop the last copy.

**Limit.** It is kept in memory. If no reducer that still runs has heard from the dead node since the reports came within reach, the wait stays. That node may then really have them.

**Tests:** `tests/reducer/test_expired_reports.py`.
