# A package that compiled code imported earned a declared score

**Found** by an independent test of the last fixes, run by a model: `final-import-through-compiled-code-scores-zero`.

**How it showed.** A worker lacked pandas, which pyarrow imported. Under `score_on_error` the job was final at 0, for a true 1.

**Cause.** Since [4303](4303-a-missing-package-scored-zero.md), a failed import is the worker's fault only if each frame is an old file. Frames of Cython and of a zipped module are no files.

**Fix.** Cython's frames count as installed, and a zipped module is as old as its archive.

**Test.** `tests/harnesses/test_inspect_imports.py`.
