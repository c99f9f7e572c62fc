# A spool that had missed reports was called whole

**Found by** an independent test of workers and clients, run by a model: `fleet-spool-full-once-says-kept`.

**How it showed.** After a disk was full for a moment in an outage, `close` said that 300 reports were kept, and many were not.

**Cause.** Only the latest write's outcome was remembered, and nothing wrote the missed reports later. The default spool did the same at exit, also after a cleaner had removed its file.

**Fix.** Each spool remembers a gap. A named one gets all that is unsettled at the next `flush` that times out, and either kind at the end. The error says that they are kept only if there is no gap.

**Test:** `tests/client/test_all_accounted.py`.
