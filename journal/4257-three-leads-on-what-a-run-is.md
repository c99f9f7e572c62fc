# Three leads on what a run is

An independent test of the connectors, run by a model, named these and had no scripts for them. Each test here failed on 0.14.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An lm-eval job with a lenient filter was compared with a file's strict one | An evaluation forgot its filter | It keeps it, and two filters are refused, as two reducers are | `test_scores_of_two_filters_are_never_compared` |
| After a shuffle, two logs paired other samples if those differed only in metadata | Their texts were all alike | Metadata then tells them apart. A solver may write there, so ids give way only if most samples match | `test_logs_whose_samples_differ_only_in_metadata_pair_by_it_unless_a_solver_wrote_it` |
| A run was resumed with ten times the `tool_timeout` | A task's arguments were sifted as a model's are, for which a time-out changes no answer | They have a fingerprint of their own, which a job of 0.14 lacks and is not asked for | `test_a_run_is_not_resumed_with_another_time_out_for_its_tools` |

A task's `device` is still taken to change no score.
