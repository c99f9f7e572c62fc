# A far client's redos got 503 beside a near one's

**Found by** an independent test of the core, run by a model: `core5-far-redo-starves`.

**How it showed.** With 100 redos a second on one job, 48 of 60 from a client 60 ms away got 503.

**Cause.** A redo lapses if a later one is decided first, and is then asked again. Since [1453](1453-a-named-call-ahead-of-its-hang-up.md) each asking began with a round trip, during which it lapsed again.

**Fix.** After the first round trip, a caller that was heard within 0.1 s needs no other. That is the rule of [streams](1459-a-stream-after-a-pause.md). A hang-up that has arrived still ends the call.

**Rejected.** Taking the stamp after the round trip would let a node that is paused just then act at any later time.

**Test:** `test_a_brief_look_needs_no_second_round_trip_just_after_the_first` in `tests/reducer/test_presence.py`.
